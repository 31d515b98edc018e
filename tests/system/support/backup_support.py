"""Runs the backup commands of the manual as they are printed."""

import re
import subprocess
from pathlib import Path

from harness import BINARY

MANUAL_PATH = Path(__file__).parents[3] / "docs/operations.md"


def run_documented_backup(program, mount, target):
    """Backs `mount` up to `target` with `program`, tar or rsync, and returns its CompletedProcess."""
    section = MANUAL_PATH.read_text().partition("\n## Backup\n")[2].partition("\n## ")[0]
    lines = re.findall("^sudo (.*)", section, re.MULTILINE)
    [create, delete] = (line for line in lines if line.startswith("gyrefs "))
    [copy] = (line for line in lines if line.startswith(f"{program} "))
    values = {"gyrefs": BINARY, "MOUNT": mount, "ARCHIVE": target, "TARGET": target}

    def run_line(line, check):
        words = [re.sub("|".join(values), lambda match: str(values[match[0]]), word) for word in line.split()]
        return subprocess.run(words, capture_output=True, text=True, check=check)

    run_line(create, check=True)
    result = run_line(copy, check=False)
    run_line(delete, check=True)
    return result

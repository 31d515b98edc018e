#!/usr/bin/env python3
"""Time repeated stat calls and scans of a tree that another node has created, and print one JSON line.

WRITER and READER are the same directory through two mounts.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

DIRECTORY_COUNT = 16
FILES_PER_DIRECTORY = 100
STAT_SECONDS = 2
CONTENTS = b"contents"


def count_requests(directory: Path) -> int:
    return int(json.loads(os.getxattr(directory, "system.gyrefs.statistics"))["metadata_latency"]["count"])


def measure_calls(directory: Path, run_calls: Callable[[], int]) -> dict[str, float]:
    """run_calls returns the number of its calls or files."""
    old_request_count = count_requests(directory)
    start_time = time.monotonic()
    call_count = run_calls()
    seconds = time.monotonic() - start_time
    return {"microseconds": round(seconds / call_count * 1e6, 2),
            "request_count": round((count_requests(directory) - old_request_count) / call_count, 3)}


def repeat_stat(path: str) -> int:
    call_count = 0
    deadline = time.monotonic() + STAT_SECONDS
    while time.monotonic() < deadline:
        for _ in range(100):
            if os.stat(path).st_size != len(CONTENTS):
                raise SystemExit(f"{path} has a wrong size")
        call_count += 100
    return call_count


def scan_tree(root: Path) -> int:
    sizes = subprocess.check_output(["find", root, "-type", "f", "-printf", r"%s\n"]).split()
    if list(map(int, sizes)) != [len(CONTENTS)] * DIRECTORY_COUNT * FILES_PER_DIRECTORY:
        raise SystemExit(f"the scan of {root} has a wrong result")
    return len(sizes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("writer", type=Path, metavar="WRITER")
    parser.add_argument("reader", type=Path, metavar="READER")
    options = parser.parse_args()
    for directory_index in range(DIRECTORY_COUNT):
        directory = options.writer / f"tree/{directory_index}"
        directory.mkdir(parents=True)
        for file_index in range(FILES_PER_DIRECTORY):
            (directory / str(file_index)).write_bytes(CONTENTS)
    root = options.reader / "tree"
    try:
        # A node caches only what has not changed lately.
        time.sleep(1)
        print(json.dumps({"first_scan": measure_calls(root, lambda: scan_tree(root)),
                          "second_scan": measure_calls(root, lambda: scan_tree(root)),
                          "repeated_stat": measure_calls(root, lambda: repeat_stat(f"{root}/0/0"))}))
    finally:
        shutil.rmtree(options.writer / "tree")


if __name__ == "__main__":
    main()

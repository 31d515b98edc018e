"""Runs a Python script as a client process."""

import contextlib
import subprocess
import sys


@contextlib.contextmanager
def start_script(script, *arguments):
    with subprocess.Popen([sys.executable, "-c", script, *arguments]) as process:
        try:
            yield process
        finally:
            process.kill()

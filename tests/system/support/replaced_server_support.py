"""Helpers that test_replaced_server.py shares with other test modules."""

import contextlib
import subprocess

from harness import make_command


@contextlib.contextmanager
def run_in_background(*arguments):
    with subprocess.Popen(make_command(*arguments)) as process:
        try:
            yield
        finally:
            process.kill()

"""Processes that read a file through the kernel's page cache."""

import select
import signal
import subprocess
import sys
from pathlib import Path

from harness import wait_until
from process_control import get_system_call


class PageReader:
    """A process that runs programs/page_reader.py."""

    def __init__(self, path):
        command = [sys.executable, Path(__file__).parents[1] / "programs/page_reader.py", path]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self.get_result() == "ready"

    def start(self, operation, offset):
        """Returns when the operation has finished, or waits for the file system."""
        self.wait_for_input()
        idle_call = get_system_call(self.process.pid)[:2]
        self.process.stdin.write(f"{operation} {offset}\n".encode())
        wait_until(lambda: self.has_result() or (call := get_system_call(self.process.pid)[:2]) != idle_call
                   and call != ["running"])

    def wait_for_input(self):
        wait_until(lambda: get_system_call(self.process.pid)[1:2] == ["0x0"])

    def has_result(self, timeout=0):
        return bool(select.select([self.process.stdout], [], [], timeout)[0])

    def get_result(self):
        assert self.has_result(timeout=60)
        return self.process.stdout.readline().decode().strip() or signal.Signals(-self.process.wait()).name

    def run(self, operation, offset):
        self.process.stdin.write(f"{operation} {offset}\n".encode())
        return self.get_result()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

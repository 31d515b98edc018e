"""Adds and removes block servers while the other faults continue."""

import os
import random
import subprocess
import time
from typing import Any

from audit_history import Fault

MAXIMUM_ADDED_DISK_COUNT = 2
CHANGE_TIMEOUT = 120


class DiskChanger:
    """Makes one change at a time, and records it in `faults`. No change permits an error on any node."""

    def __init__(self, cluster: Any, generator: random.Random, faults: list[Fault]) -> None:
        self.draining_name: str | None = None
        self._cluster = cluster
        self._initial_disk_count = len(cluster.get_names("block-server"))
        self._random = generator
        self._faults = faults
        self._command: subprocess.Popen[bytes] | None = None

    def advance_change(self, protected_names: list[str]) -> None:
        """Continues the current removal, or starts the next change. Call it while no fault is active."""
        if self.draining_name:
            self._poll_removal(self.draining_name)
        if self.draining_name:
            return
        names = self._cluster.get_names("block-server")
        if len(names) < self._initial_disk_count + self._random.randint(1, MAXIMUM_ADDED_DISK_COUNT):
            self._add_disk()
        else:
            name = self._random.choice([name for name in names if name not in protected_names])
            self.draining_name = name
            self._faults.append(Fault(f"remove_disk {name}", time.monotonic()))
            self._poll_removal(name)

    def finish_change(self) -> None:
        deadline = time.monotonic() + CHANGE_TIMEOUT
        while self.draining_name:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self.draining_name} still runs {CHANGE_TIMEOUT} s after the last fault")
            self._poll_removal(self.draining_name)
            time.sleep(0.5)

    def stop_command(self) -> None:
        if self._command:
            self._command.kill()
            self._command.wait()
            self._command = None

    def _add_disk(self) -> None:
        name = self._cluster.prepare_added_block_server()
        self._faults.append(Fault(f"add_disk {name}", time.monotonic()))
        deadline = time.monotonic() + CHANGE_TIMEOUT
        while self._start_command("add", name, "--no-wait").wait() != 0:
            if time.monotonic() > deadline:
                raise RuntimeError(f"`gyrefs disk add {name}` fails {CHANGE_TIMEOUT} s after the last fault")
            time.sleep(0.5)
        self._cluster.start(name)

    def _poll_removal(self, name: str) -> None:
        """The block server exits at the end. A command that a fault has failed is repeated."""
        if os.waitid(os.P_PID, self._cluster.pids[name], os.WEXITED | os.WNOHANG | os.WNOWAIT):
            self.stop_command()
            self._cluster.delete_removed_block_server(name)
            self.draining_name = None
        elif self._command is None or self._command.poll() is not None:
            self._command = self._start_command("remove", name)

    def _start_command(self, subcommand: str, *arguments: str) -> subprocess.Popen[bytes]:
        command = self._cluster.make_administration_command(f"disk {subcommand}", *arguments)
        with (self._cluster.directory / "disk-commands.log").open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

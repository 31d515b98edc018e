"""Faults that each machine applies to its own daemons, at scheduled times of a step."""

import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from scale.machine import Machine
from scale.records import Record
from scale.sampler import Sampler

# The holder of a role is determined this long before its fault, so its successor does not fail too.
ROLE_LOOKUP_SECONDS = 4
FAULT_SYNTAX = re.compile(r"(\d+):([1-9]\d*|metanode|leader):(kill|stop|pause=([1-9]\d*))")


@dataclass
class Fault:
    start_seconds: int
    # The index of a machine, `metanode` or `leader`.
    target: str
    # `kill` and `stop` signal all daemons of the machine, and `pause=SECONDS` its mount daemon.
    action: str
    pause_seconds: int


def parse_fault(text: str) -> Fault:
    """`text` is SECONDS:TARGET:ACTION."""
    if not (match := FAULT_SYNTAX.fullmatch(text)):
        raise ValueError(text)
    return Fault(int(match[1]), match[2], match[3], int(match[4] or 0))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class FaultInjector:
    def __init__(self, machine: Machine, sampler: Sampler, record: Record, checkpoint_path: Path) -> None:
        self.machine = machine
        self.sampler = sampler
        self.record = record
        self.checkpoint_path = checkpoint_path
        self.has_ended = threading.Event()

    @contextlib.contextmanager
    def schedule_faults(self, faults: list[Fault]) -> Iterator[None]:
        """A node omits the faults that are due after the end of the context."""
        with ThreadPoolExecutor(len(faults) + 1) as executor:
            futures = [executor.submit(self.inject_fault, fault) for fault in faults]
            try:
                yield
            finally:
                # A machine without a node runs no benchmark, so its context ends at once.
                if self.machine.host in self.machine.node_hosts:
                    self.has_ended.set()
        for future in futures:
            future.result()

    def inject_fault(self, fault: Fault) -> None:
        start_time = self.record.start_time + fault.start_seconds
        has_ended = self.has_ended.wait(start_time - ROLE_LOOKUP_SECONDS - time.time())
        if has_ended or not self.is_target(fault.target):
            return
        sleep_until(start_time)
        if self.machine.index == 0:
            self.record_event(f"no fault: the {fault.target} is the first machine")
        elif fault.pause_seconds:
            process_id = self.machine.get_process_id("node")
            self.record_event(f"pause for {fault.pause_seconds} s")
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(fault.pause_seconds)
            self.record_event(f"resume after {fault.pause_seconds} s")
            os.kill(process_id, signal.SIGCONT)
        elif fault.action == "stop":
            # As after the loss of a machine, the peers get neither a reply nor a reset.
            self.record_event(f"stop {fault.target}")
            for process_id in self.machine.find_daemons().values():
                os.kill(process_id, signal.SIGSTOP)
        else:
            self.record_event(f"kill {fault.target}")
            self.machine.kill_daemons()

    def record_event(self, description: str) -> None:
        self.record.events.append((round(time.time() - self.record.start_time, 2), description))

    def is_target(self, target: str) -> bool:
        samples = self.sampler.samples
        if target == "leader":
            return bool(samples[-1].get("manager.leader"))
        if target != "metanode":
            return int(target) == self.machine.index
        # Only the few nodes that have just served requests as a metanode ask for the role.
        if len({sample.get("node.metanode_latency_seconds_count") for sample in samples[-2:]}) < 2:
            return False
        try:
            output = subprocess.check_output([self.machine.binary, "inspect", "--json", self.checkpoint_path],
                                             timeout=ROLE_LOOKUP_SECONDS, stderr=subprocess.DEVNULL)
        except subprocess.SubprocessError as error:
            self.record.log_lines.append(f"cannot determine the metanode: {error}")
            return False
        return bool(json.loads(output)["metanode"] == self.machine.host)

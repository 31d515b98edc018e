"""Keeps the machines of a series at the same step, and continues without those that do not answer."""

import json
import time
from dataclasses import asdict, dataclass

from scale.machine import RENDEZVOUS_PORT, Machine
from scale.rendezvous import RendezvousClient, RendezvousServer


@dataclass
class Agreement:
    """What every machine knows after a barrier. Its times are those of the first machine."""
    unix_time: float
    # Since the start of the series.
    elapsed_seconds: float
    # Of the machines that have missed this barrier or an earlier one.
    excluded_indices: list[int]
    # Empty unless a machine has reported an error at this barrier.
    error: str


class Lockstep:
    """The first machine must not fail."""

    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        self.start_time = time.monotonic()
        self.sequence = 0
        self.follower_indices = set(range(1, len(machine.hosts)))
        address = machine.hosts[0], RENDEZVOUS_PORT
        if machine.index == 0:
            self.server = RendezvousServer(address, len(machine.hosts), machine.directory)
        else:
            self.client = RendezvousClient(address, machine.index)

    def wait_for_machines(self, timeout_seconds: float, error: str = "") -> Agreement:
        """The timeout starts when the first machine arrives. A machine that misses it exits."""
        machine = self.machine
        self.sequence += 1
        if machine.index == 0:
            agreement = self.collect_errors(timeout_seconds, error)
            self.server.send_reply(self.sequence, json.dumps(asdict(agreement)))
        else:
            agreement = Agreement(**json.loads(self.client.exchange_line(self.sequence, json.dumps(error))))
        if machine.index in agreement.excluded_indices:
            raise SystemExit(f"machine {machine.index} has missed a barrier, and is excluded from the series")
        return agreement

    def collect_errors(self, timeout_seconds: float, own_error: str) -> Agreement:
        hosts = self.machine.hosts
        lines = self.server.collect_lines(self.sequence, self.follower_indices, timeout_seconds)
        for index in sorted(self.follower_indices - lines.keys()):
            print(f"{hosts[index]} is excluded: no answer within {timeout_seconds:.0f} s", flush=True)
        self.follower_indices = set(lines)
        errors = {0: own_error} | {index: json.loads(line) for index, line in sorted(lines.items())}
        messages = [f"{hosts[index]}: {error}" for index, error in errors.items() if error]
        return Agreement(time.time(), time.monotonic() - self.start_time,
                         [index for index in range(len(hosts)) if index not in errors],
                         f"on {len(messages)} machines, first on {messages[0]}" if messages else "")

"""Samples the resources of one machine and the waits of its daemons while a step of a series runs."""

import contextlib
import os
import re
import threading
import time
from collections import Counter
from pathlib import Path

from commands import Metrics

from scale.counters import TICKS_PER_SECOND, read_kernel_counters, scrape_daemons
from scale.machine import Machine

INTERVAL_SECONDS = 2
# A paused daemon must not delay the next sample.
SCRAPE_TIMEOUT_SECONDS = 0.8
KERNEL_THREAD_PARENT = 2
# Every other uninterruptible sleep of a rank is a wait for a lock, which has the name of its caller.
FUSE_REPLY_WAIT_CHANNEL = "request_wait_answer"
SAMPLED_METRIC = re.compile(
    r"^gyrefs_(\w+_seconds_sum|(?:metanode|write|read)_latency_seconds_count|served_\w+_bytes_total|leader"
    r'|metanode_queue_length|lapsed_members|\w*(?:expulsion|lapse)_total)\{.*role="([^"]*)".*\} (\S+)$',
    re.MULTILINE)


class Sampler:
    """A context in which a thread appends to `samples`. Values are cumulative, except for the gauges."""

    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        self.samples: list[Metrics] = []
        # Of the benchmark or the probe.
        self.program_process_id = -1
        # The group and the CPU seconds of each process, also after its exit.
        self.processes: dict[int, tuple[str, float]] = {}
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.sample_periodically, daemon=True)

    def __enter__(self) -> "Sampler":
        self.append_sample()
        self.thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.is_stopped.set()
        self.thread.join()
        self.append_sample()

    def sample_periodically(self) -> None:
        while not self.is_stopped.wait(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS):
            self.append_sample()

    def append_sample(self) -> None:
        """A daemon that does not answer keeps its previous values."""
        sample = {"unix_seconds": time.time()} | read_kernel_counters() | self.read_process_counters()
        for page in scrape_daemons(self.machine, SCRAPE_TIMEOUT_SECONDS):
            sample |= {"manager.leader": 0} if 'role="manager"' in page else {}
            sample |= {f"{role}.{name}": float(value) for name, role, value in SAMPLED_METRIC.findall(page)}
        self.samples.append((self.samples[-1] if self.samples else {}) | sample)

    def read_process_counters(self) -> Metrics:
        """A child belongs to the group of its parent, so `node` includes the supervisor and the agent."""
        groups = {KERNEL_THREAD_PARENT: "kernel", self.program_process_id: "ranks"}
        groups |= {process_id: name for name, process_id in self.machine.find_daemons().items()}
        counters: Counter[str] = Counter({"ranks.kernel_lock_waiters": 0})
        for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError), open(f"/proc/{process_id}/stat", "rb") as file:
                state, parent_id, *fields = file.read().rpartition(b")")[2].split()
                default_group = "sampler" if process_id == os.getpid() else "other"
                group = groups.get(process_id, groups.get(int(parent_id), default_group))
                self.processes[process_id] = group, (int(fields[9]) + int(fields[10])) / TICKS_PER_SECOND
                if group == "ranks" and state == b"D":
                    wait_channel = Path(f"/proc/{process_id}/wchan").read_text()
                    counters["ranks.kernel_lock_waiters"] += wait_channel != FUSE_REPLY_WAIT_CHANNEL
        result: Metrics = dict(counters)
        for group, seconds in self.processes.values():
            result[f"process.{group}_seconds"] = result.get(f"process.{group}_seconds", 0) + seconds
        return result

#!/usr/bin/python3
"""Measures the rebuild of a dead disk: its rate on an idle cluster, and its cost to a checkpoint.

It writes and reads a file, kills one block server, and times the rebuild. Then it kills a second one, and
writes a checkpoint that starts before that rebuild and should outlast it. At the end it verifies both files.
The cluster needs at least eight failure groups.

  rebuild.py [OPTIONS] local DIRECTORY      starts and removes a cluster on this machine
  rebuild.py [OPTIONS] machines ...         on each machine, after `scale_out.py up` with the same arguments

Each measurement is one line of JSON, which machine 3 prints. Rates are in MB/s. A rebuild at 4 + 2 reads four
bytes for each that it writes, so compare four times its rate with the read rate.
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from commands import GYREFS_BINARY, BenchmarkError, run_command
from scale.machine import MANAGER_COUNT, Machine
from scale.procedure import Procedure

# The leader starts a rebuild this long after a block server has died.
REBUILD_DELAY_SECONDS = 63
IDLE_POLL_SECONDS = 0.1
CHECKPOINT_POLL_SECONDS = 0.5
STORED_FILE_SEED, CHECKPOINT_SEED = 1, 2
# After this fraction of a checkpoint, the first ranks may have finished.
STEADY_FRACTION = 0.8


class Deployment(Protocol):
    config_file: Path
    mount: Path
    is_first_machine: bool
    # Polling `status` costs CPU time, so it runs on the machine whose block server has been killed.
    is_rebuild_observer: bool

    def get_benchmark_arguments(self) -> list[str]: ...
    def kill_block_server(self, index: int) -> None: ...
    def wait_at_barrier(self, name: str) -> None: ...


class LocalCluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.config_file: Path = arguments.directory / "cluster.toml"
        self.mount: Path = arguments.directory / "mnt/0"
        self.is_first_machine = True
        self.is_rebuild_observer = True

    def get_benchmark_arguments(self) -> list[str]:
        return [str(self.arguments.directory / "mnt" / str(index)) for index in range(self.arguments.nodes)]

    def kill_block_server(self, index: int) -> None:
        report = json.loads(run_command(self.arguments.binary, "cluster", "status", self.arguments.directory,
                                        "--json", allows_failure=True))
        process_ids = {process["name"]: process["pid"] for process in report["processes"]}
        os.kill(process_ids[f"block-server-{index}"], signal.SIGKILL)

    def wait_at_barrier(self, name: str) -> None:
        pass


class SeparateMachines:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.machine = Machine(arguments)
        self.procedure = Procedure(self.machine)
        self.config_file = self.machine.config_file
        self.mount = self.machine.mount
        self.is_first_machine = self.machine.index == 0
        self.is_rebuild_observer = self.machine.index == MANAGER_COUNT

    def get_benchmark_arguments(self) -> list[str]:
        return self.machine.get_benchmark_arguments()

    def kill_block_server(self, index: int) -> None:
        if self.machine.index == index:
            os.kill(self.machine.get_process_id("block-server"), signal.SIGKILL)

    def wait_at_barrier(self, name: str) -> None:
        self.procedure.wait_at_barrier(name)


@dataclass
class Rebuild:
    """The observed part of a rebuild. Times are of the wall clock."""
    start_time: float
    end_time: float
    size: int
    remaining_regions: int

    def get_values(self) -> dict[str, float]:
        seconds = self.end_time - self.start_time
        return {"rate": self.size / seconds / 1e6, "seconds": seconds,
                "remaining_regions": self.remaining_regions}


def compute_checkpoint_rates(timeline: list[tuple[float, int]], rebuild: Rebuild) -> dict[str, float]:
    """`timeline` has the written bytes for each second. Returns the rates while all ranks write."""
    intervals: dict[str, list[tuple[float, int]]] = {}
    for (start_time, first_bytes), (end_time, last_bytes) in itertools.pairwise(timeline):
        if last_bytes <= STEADY_FRACTION * timeline[-1][1]:
            is_rebuilding = rebuild.start_time <= (start_time + end_time) / 2 <= rebuild.end_time
            name = "checkpoint_rate_with_rebuild" if is_rebuilding else "checkpoint_rate_without_rebuild"
            intervals.setdefault(name, []).append((end_time - start_time, last_bytes - first_bytes))
    return {name: sum(size for _, size in parts) / sum(seconds for seconds, _ in parts) / 1e6
            for name, parts in intervals.items()}


class Measurement:
    def __init__(self, arguments: argparse.Namespace, deployment: Deployment) -> None:
        self.arguments = arguments
        self.deployment = deployment

    def run(self) -> None:
        if result := self.run_forecast(STORED_FILE_SEED, "checkpoint,verify"):
            print_result("stored_data", write_rate=result["checkpoint_mb_per_second"],
                         read_rate=result["verify_mb_per_second"])
        self.deployment.kill_block_server(MANAGER_COUNT)
        if self.deployment.is_rebuild_observer:
            time.sleep(REBUILD_DELAY_SECONDS / 2)
            rebuild = self.observe_rebuild(IDLE_POLL_SECONDS, threading.Event())
            print_result("idle_rebuild", **rebuild.get_values())
        self.deployment.wait_at_barrier("rebuilt")

        seeds = [STORED_FILE_SEED]
        if self.arguments.checkpoint_size != "0":
            self.measure_checkpoint()
            seeds.append(CHECKPOINT_SEED)
        for seed in seeds:
            if result := self.run_forecast(seed, "verify"):
                print_result("verification", read_rate=result["verify_mb_per_second"])

    def measure_checkpoint(self) -> None:
        self.deployment.kill_block_server(MANAGER_COUNT + 1)
        time.sleep(REBUILD_DELAY_SECONDS - self.arguments.lead_seconds)
        if not self.deployment.is_rebuild_observer:
            self.run_forecast(CHECKPOINT_SEED, "checkpoint")
            return
        checkpoint_finished = threading.Event()
        with ThreadPoolExecutor() as executor:
            observation = executor.submit(self.observe_rebuild, CHECKPOINT_POLL_SECONDS, checkpoint_finished)
            try:
                result = self.run_forecast(CHECKPOINT_SEED, "checkpoint")
            finally:
                checkpoint_finished.set()
        rebuild = observation.result()
        print_result("rebuild_under_checkpoint", **rebuild.get_values(),
                     **compute_checkpoint_rates(result["checkpoint_timeline"], rebuild))

    def observe_rebuild(self, poll_seconds: float, cancellation: threading.Event) -> Rebuild:
        """Waits for the next rebuild, and then until its end, the time limit or `cancellation`."""
        first_bytes = self.get_repair_status()["repaired_bytes"]
        start_time = time.time()
        while (status := self.get_repair_status())["repaired_bytes"] == first_bytes:
            start_time = time.time()
            if cancellation.wait(poll_seconds):
                raise BenchmarkError("the checkpoint ended before the rebuild: raise --checkpoint-size")
        deadline = start_time + self.arguments.time_limit
        while status["degraded_region_count"] > 0 and time.time() < deadline:
            if cancellation.wait(poll_seconds):
                break
            status = self.get_repair_status()
        return Rebuild(start_time, time.time(), status["repaired_bytes"] - first_bytes,
                       status["degraded_region_count"])

    def run_forecast(self, seed: int, phases: str) -> dict[str, Any]:
        """Returns the result on the observer's machine, and an empty one elsewhere."""
        size = self.arguments.size if seed == STORED_FILE_SEED else self.arguments.checkpoint_size
        self.deployment.wait_at_barrier(f"starting_{phases}_{seed}")
        output = run_command(self.arguments.binary, "bench", "forecast",
                             *self.deployment.get_benchmark_arguments(), f"--size={size}",
                             f"--seed={seed}", f"--phases={phases}", "--json")
        result_path = self.deployment.mount / "result.json"
        if self.deployment.is_first_machine:
            result_path.write_text(output)
        self.deployment.wait_at_barrier(f"finished_{phases}_{seed}")
        return dict(json.loads(result_path.read_text())) if self.deployment.is_rebuild_observer else {}

    def get_repair_status(self) -> dict[str, int]:
        while True:
            output = run_command(self.arguments.binary, "status", self.deployment.config_file, "--json",
                                 allows_failure=True)
            if status := json.loads(output)["repair"]:
                return dict(status)


def print_result(name: str, **values: float) -> None:
    rounded_values = {key: round(value, 1) for key, value in values.items()}
    print(json.dumps({"measurement": name, **rounded_values}), flush=True)


@contextlib.contextmanager
def start_local_cluster(arguments: argparse.Namespace) -> Iterator[Deployment]:
    arguments.directory.mkdir()
    try:
        run_command(arguments.binary, "cluster", "up", arguments.directory, f"--nodes={arguments.nodes}",
                    f"--block-servers={arguments.block_servers}", f"--disk-size={arguments.disk_size}")
        yield LocalCluster(arguments)
    finally:
        run_command(arguments.binary, "cluster", "down", arguments.directory)
        shutil.rmtree(arguments.directory)


@contextlib.contextmanager
def connect_machines(arguments: argparse.Namespace) -> Iterator[Deployment]:
    machines = SeparateMachines(arguments)
    yield machines
    machines.procedure.disconnect()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", default=str(GYREFS_BINARY))
    parser.add_argument("--size", default="8GiB", help="of the stored file")
    parser.add_argument("--checkpoint-size", default="16GiB", help="0 skips the second rebuild")
    parser.add_argument("--lead-seconds", type=float, default=5,
                        help="from the start of the checkpoint to the second rebuild")
    parser.add_argument("--time-limit", type=float, default=120, help="seconds for each rebuild")
    modes = parser.add_subparsers(required=True)
    local = modes.add_parser("local")
    local.set_defaults(deploy=start_local_cluster)
    local.add_argument("directory", type=Path, help="must not exist")
    local.add_argument("--block-servers", type=int, default=16)
    local.add_argument("--nodes", type=int, default=4)
    local.add_argument("--disk-size", default="4GiB")
    machines = modes.add_parser("machines")
    machines.set_defaults(deploy=connect_machines, ranks_per_mount=1, separate_server_count=0,
                          separate_managers=False)
    machines.add_argument("--prefix", required=True)
    machines.add_argument("--count", type=int, required=True)
    machines.add_argument("--index", type=int, required=True, help="of this machine")
    machines.add_argument("--directory", type=Path, required=True)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with arguments.deploy(arguments) as deployment:
        Measurement(arguments, deployment).run()


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Measures the rebuild of a dead disk: its rate on an idle cluster, and its cost to checkpoints.

It writes and reads a file, kills one block server, and times the rebuild. Then it kills a second one, and
writes checkpoints from shortly before that rebuild starts. At the end it verifies every file. The cluster
needs at least eight failure groups.

  rebuild.py [OPTIONS] local DIRECTORY      starts and removes a cluster on this machine
  rebuild.py [OPTIONS] machines ...         on each machine, after `scale_out.py up` with the same arguments

Each measurement is one line of JSON. Machine 3 prints that of the idle rebuild, and the first machine the
others. Rates are in MB/s. A rebuild at 4 + 2 reads four bytes for each that it writes, so compare four times
its rate with the read rate.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

from commands import GYREFS_BINARY, run_command
from scale.machine import MANAGER_COUNT, Machine
from scale.procedure import Procedure

# The leader starts a rebuild this long after a block server has died.
REBUILD_DELAY_SECONDS = 63
POLL_SECONDS = 0.1
STORED_FILE_SEED = 1


class Deployment(Protocol):
    config_file: Path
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
        self.is_first_machine = self.machine.index == 0
        self.is_rebuild_observer = self.machine.index == MANAGER_COUNT

    def get_benchmark_arguments(self) -> list[str]:
        return self.machine.get_benchmark_arguments()

    def kill_block_server(self, index: int) -> None:
        if self.machine.index == index:
            os.kill(self.machine.get_process_id("block-server"), signal.SIGKILL)

    def wait_at_barrier(self, name: str) -> None:
        self.procedure.wait_at_barrier(name)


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
            self.measure_idle_rebuild()
        self.deployment.wait_at_barrier("rebuilt")

        checkpoint_seeds = range(STORED_FILE_SEED + 1, STORED_FILE_SEED + 1 + self.arguments.checkpoints)
        if checkpoint_seeds:
            self.deployment.kill_block_server(MANAGER_COUNT + 1)
            time.sleep(REBUILD_DELAY_SECONDS - self.arguments.lead_seconds)
        for seed in checkpoint_seeds:
            self.measure_checkpoint(seed)
        for seed in [*checkpoint_seeds, STORED_FILE_SEED]:
            if result := self.run_forecast(seed, "verify"):
                print_result("verification", seed=seed, read_rate=result["verify_mb_per_second"])

    def measure_idle_rebuild(self) -> None:
        time.sleep(REBUILD_DELAY_SECONDS / 2)
        first_bytes = self.get_repair_status()["repaired_bytes"]
        start_time = time.monotonic()
        while (status := self.get_repair_status())["repaired_bytes"] == first_bytes:
            start_time = time.monotonic()
            time.sleep(POLL_SECONDS)
        deadline = start_time + self.arguments.time_limit
        while status["degraded_region_count"] > 0 and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
            status = self.get_repair_status()
        size, seconds = status["repaired_bytes"] - first_bytes, time.monotonic() - start_time
        print_result("idle_rebuild", rate=size / seconds / 1e6, seconds=seconds,
                     remaining_regions=status["degraded_region_count"])

    def measure_checkpoint(self, seed: int) -> None:
        first_bytes = self.get_repair_status()["repaired_bytes"] if self.deployment.is_first_machine else 0
        start_time = time.monotonic()
        result = self.run_forecast(seed, "checkpoint")
        if self.deployment.is_first_machine:
            status = self.get_repair_status()
            size, seconds = status["repaired_bytes"] - first_bytes, time.monotonic() - start_time
            print_result("checkpoint", rate=result["checkpoint_mb_per_second"],
                         rebuild_rate=size / seconds / 1e6, remaining_regions=status["degraded_region_count"])

    def run_forecast(self, seed: int, phases: str) -> dict[str, Any]:
        """Returns the result on the first machine, and an empty one elsewhere."""
        size = self.arguments.size if seed == STORED_FILE_SEED else self.arguments.checkpoint_size
        self.deployment.wait_at_barrier(f"{phases}_{seed}")
        output = run_command(self.arguments.binary, "bench", "forecast",
                             *self.deployment.get_benchmark_arguments(), f"--size={size}",
                             f"--seed={seed}", f"--phases={phases}", "--json")
        return dict(json.loads(output)) if self.deployment.is_first_machine else {}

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
    parser.add_argument("--checkpoint-size", default="2GiB")
    parser.add_argument("--checkpoints", type=int, default=8)
    parser.add_argument("--lead-seconds", type=float, default=8,
                        help="from the first checkpoint to the second rebuild")
    parser.add_argument("--time-limit", type=float, default=120, help="seconds for the first rebuild")
    modes = parser.add_subparsers(required=True)
    local = modes.add_parser("local")
    local.set_defaults(deploy=start_local_cluster)
    local.add_argument("directory", type=Path, help="must not exist")
    local.add_argument("--block-servers", type=int, default=16)
    local.add_argument("--nodes", type=int, default=4)
    local.add_argument("--disk-size", default="4GiB")
    machines = modes.add_parser("machines")
    machines.set_defaults(deploy=connect_machines, ranks_per_mount=1)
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

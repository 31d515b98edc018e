#!/usr/bin/python3
"""Records POSIX calls on a real cluster under seeded faults, and checks them against promises.md."""

import argparse
import contextlib
import errno
import itertools
import multiprocessing
import os
import re
import subprocess
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from statistics import median
from typing import Any

import audit_counters
from audit_checker import STALL_LIMIT, check_history, check_lapses, list_node_faults
from audit_client import Schedule
from audit_faults import FAULT_TOLERANCE, MIXES, FaultInjector
from audit_history import Call, Fault, load_calls, load_faults, save_faults
from audit_kernel_client import KernelClient
from audit_scenarios import SCENARIOS
from audit_system import harness, namespace_cluster, old_kernel

PRINTED_VIOLATION_COUNT = 5
# A stripe of 4 + 2 shards needs this many.
MINIMUM_BLOCK_SERVER_COUNT = 6
# Open regions of the nodes count as used space.
LEAK_LIMIT = 64 << 20
# A whole number of rows with 4, 8 and 16 data shards, so these writes need no padding.
FILL_WRITE_SIZE = 1020 << 10
LOST_FILE_SIZE = 16 << 20
INVALID_ROWS = re.compile(r"region \d+, rows \[(\d+), (\d+)\): shard \d+ on disk (\d+) has a wrong checksum")
# The faults damage single sectors at random. A longer range shows writes that the disk has missed.
MAXIMUM_INVALID_ROW_COUNT = 4


def start_clients(cluster: Any, arguments: argparse.Namespace, schedule: Schedule, first_index: int,
                  functions: list[Callable[[KernelClient], None]]) -> list[multiprocessing.Process]:
    """Calls each of `functions` on each mount, each in its own process."""
    processes, client_type = [], SCENARIOS[arguments.scenario].client_type
    mounts = zip(cluster.get_names("node"), cluster.mounts)
    for index, ((node, mount), function) in enumerate(itertools.product(mounts, functions), first_index):
        client = client_type(index, node, mount / "audit", arguments.output_directory, schedule)
        processes.append(multiprocessing.Process(target=function, args=[client], daemon=True))
        processes[-1].start()
    return processes


def join_clients(processes: list[multiprocessing.Process]) -> None:
    deadline = time.monotonic() + 2 * STALL_LIMIT
    for process in processes:
        process.join(max(0, deadline - time.monotonic()))
    exit_codes = [process.exitcode for process in processes]
    if set(exit_codes) != {0}:
        raise RuntimeError(f"a client failed or is blocked; the exit codes are {exit_codes}")


def get_used_size(mount: Path) -> int:
    statistics = os.statvfs(mount)
    return (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize


def check_capacity(mount: Path) -> Iterator[str]:
    """Fills the empty file system, which finds space that stays pinned although df counts it as free."""
    statistics, size = os.statvfs(mount), 0
    with open(mount / "filler", "wb", buffering=0) as output:
        try:
            while True:
                size += output.write(bytes(FILL_WRITE_SIZE))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    (mount / "filler").unlink()
    if size + FILL_WRITE_SIZE <= statistics.f_bavail * statistics.f_frsize:
        yield f"A10 ENOSPC after {size} of {statistics.f_bavail * statistics.f_frsize} free bytes"


def check_fsck(cluster: Any) -> Iterator[str]:
    result = cluster.fsck()
    if result.returncode != 0:
        yield f"A7 fsck failed: {result.stdout}{result.stderr}"


def check_fsck_and_scrub(cluster: Any, faults: list[Fault]) -> Iterator[str]:
    """A restart verifies only recent data, so the sectors that `faults` have damaged may need a scrub."""
    damaged_disks = {fault.description.rsplit("-", 1)[1] for fault in faults
                     if fault.description.split()[0] in ("corrupt", "unreadable_sectors")}
    result = cluster.fsck()
    if result.returncode == 0:
        return
    matches = [INVALID_ROWS.match(line) for line in result.stdout.splitlines()[:-1]]
    if not matches or not all(match and match[3] in damaged_disks
                              and int(match[2]) - int(match[1]) <= MAXIMUM_INVALID_ROW_COUNT
                              for match in matches):
        yield f"A7 fsck failed before a scrub: {result.stdout}{result.stderr}"
    subprocess.run(cluster.make_administration_command("scrub"), check=True, capture_output=True,
                   timeout=2 * STALL_LIMIT)
    yield from check_fsck(cluster)


def check_data_loss(cluster: Any, injector: FaultInjector) -> Iterator[str]:
    """Damages a file beyond the fault tolerance, and repairs the file system."""
    injector.end_faults()
    contents = os.urandom(LOST_FILE_SIZE)
    (cluster.mounts[0] / "lost").write_bytes(contents)
    cluster.terminate("node-0")
    yield from injector.check_loss_report()
    cluster.fsck()
    result = subprocess.run(cluster.make_administration_command("fsck", "--repair"), capture_output=True,
                            text=True)
    if result.returncode != 0 or "/lost: lost bytes" not in result.stdout:
        yield f"C7 fsck --repair exited with {result.returncode}: {result.stdout}{result.stderr}"
    yield from check_fsck(cluster)
    injector.end_faults()
    try:
        if (cluster.mounts[1] / "lost").read_bytes() != contents:
            yield "C7 the file with lost rows has wrong contents after the repair"
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    (cluster.mounts[0] / "lost").write_bytes(contents)
    if (cluster.mounts[1] / "lost").read_bytes() != contents:
        yield "C7 the file with lost rows has wrong contents after it was written again"
    injector.wait_for_repair()


@contextlib.contextmanager
def collect_counters(cluster: Any, output_path: Path) -> Iterator[None]:
    with subprocess.Popen(cluster.make_switch_command(sys.executable, audit_counters.__file__,
                                                      cluster.directory / "log", output_path)) as process:
        try:
            yield
        finally:
            process.kill()


def record_history(cluster: Any, injector: FaultInjector, arguments: argparse.Namespace) -> list[str]:
    """Returns the violations that the history does not show."""
    scenario = SCENARIOS[arguments.scenario]
    directory = cluster.mounts[0] / "audit"
    schedule = Schedule(arguments.seed, 0, arguments.duration, len(cluster.mounts),
                        scenario.single_request_size)
    if arguments.buffered:
        harness.run_gyrefs("policy", "set", cluster.mounts[0], "write_mode=buffered")
    setup_client = scenario.client_type(0, "node-0", directory, arguments.output_directory, schedule)
    setup_client.create_files()
    schedule.start = time.monotonic()
    try:
        clients = start_clients(cluster, arguments, schedule, 0,
                                [partial(KernelClient.run_workload, workload=workload)
                                 for workload in scenario.workloads])
        while time.monotonic() < schedule.start + schedule.duration:
            injector.run_round(schedule.start + schedule.duration)
        join_clients(clients)
        injector.restart_all_processes()
        join_clients(start_clients(cluster, arguments, schedule, len(clients),
                                   [scenario.client_type.read_all_files]))
    finally:
        save_faults(arguments.output_directory, injector.faults)

    injector.wait_for_repair()
    violations = list(check_fsck_and_scrub(cluster, injector.faults))
    injector.end_faults()
    setup_client.remove_files()
    deadline = time.monotonic() + STALL_LIMIT
    while (used_size := get_used_size(cluster.mounts[0])) > LEAK_LIMIT and time.monotonic() < deadline:
        time.sleep(0.5)
    if used_size > LEAK_LIMIT:
        violations.append(f"A7 {used_size} bytes are in use after the removal of all files")
    violations += [*check_capacity(cluster.mounts[0]), *check_fsck(cluster)]
    return violations


def run_cluster(arguments: argparse.Namespace) -> list[str]:
    arguments.output_directory.mkdir(parents=True)
    cluster = namespace_cluster.NamespaceCluster(arguments.output_directory / "cluster")
    scenario = SCENARIOS[arguments.scenario]
    violations = []
    if not scenario.disks_have_io_uring:
        library_path = old_kernel.compile_library(arguments.output_directory / "old_kernel.so")
        cluster.command_prefixes["block-server"] = ["env", f"LD_PRELOAD={library_path}"]
    try:
        cluster.up(nodes=scenario.node_count, block_servers=arguments.block_servers,
                   disk_size=arguments.disk_size or scenario.disk_size, fault_tolerance=FAULT_TOLERANCE,
                   metrics_port=audit_counters.METRICS_PORT,
                   write_buffer_size="16MiB" if arguments.buffered else None,
                   **scenario.settings | dict.fromkeys(arguments.enable, True))
        injector = FaultInjector(cluster, arguments.mix, arguments.seed, arguments.time_scale)
        with (collect_counters(cluster, arguments.output_directory / "counters.json"),
              injector.attach_devices()):
            violations = record_history(cluster, injector, arguments)
        if arguments.lose_data:
            violations += check_data_loss(cluster, injector)
    except (AssertionError, OSError, RuntimeError, subprocess.SubprocessError):
        violations.append(f"A8 the run did not finish: {traceback.format_exc()}")
    finally:
        cluster.down()
        for disk in cluster.directory.glob("block-server-*"):
            disk.unlink()
    return violations + [f"A8 {description}" for description in cluster.unexpected_exits]


def print_summary(calls: list[Call], faults: list[Fault]) -> None:
    print(f"{len(faults)} faults, {len(calls)} calls, "
          f"{sum(call.verified_size for call in calls)} bytes read and verified")
    print("Calls:", dict(Counter(f"{call.kind} {call.method}".strip() for call in calls
                                 if call.is_acknowledged)))
    print("Errors:", dict(Counter(call.error for call in calls if call.error)))
    if free_sizes := [call.value for call in calls if call.kind == "free_space" and call.is_acknowledged]:
        print(f"Free bytes after ENOSPC: median {median(free_sizes)}, maximum {max(free_sizes)}")
    stalls = [call for call in calls if call.end - call.start > 1 and not list_node_faults(call, faults)]
    print(f"{'start':>9} {'duration':>8} {'stall':>6}  fault (stall: the longest on nodes without a fault)")
    for fault in faults:
        stall = max((call.end - call.start for call in stalls if call.kind != "lock"
                     and call.start < fault.end and call.end > fault.start), default=0)
        print(f"{fault.start:9.1f} {fault.end - fault.start:8.1f} {stall:6.1f}  {fault.description}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve(),
                        help="receives the disks, the logs, the counters and the history; must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="seconds under load")
    parser.add_argument("--mix", choices=MIXES, default="all")
    parser.add_argument("--time-scale", type=float, default=1,
                        help="multiplies the duration of the faults and of the intervals between them")
    parser.add_argument("--scenario", choices=SCENARIOS, default="default")
    parser.add_argument("--block-servers", type=int, default=MINIMUM_BLOCK_SERVER_COUNT,
                        help="the initial number of block servers, each of which is a failure group")
    parser.add_argument("--disk-size", help="replaces the disk size of the scenario, for example 128MiB")
    parser.add_argument("--buffered", action="store_true",
                        help="use buffered files; needs a mix in which no node fails, such as servers")
    parser.add_argument("--enable", action="append", default=[], metavar="KEY",
                        help="set this Boolean key of the configuration file to true")
    parser.add_argument("--lose-data", action="store_true",
                        help="finally exceed the fault tolerance, and check the loss report and its repair")
    parser.add_argument("--check-only", action="store_true", help="check the history of an earlier run")
    arguments = parser.parse_args()
    if arguments.block_servers < MINIMUM_BLOCK_SERVER_COUNT:
        parser.error(f"--block-servers must be at least {MINIMUM_BLOCK_SERVER_COUNT}")
    if arguments.lose_data and arguments.block_servers != MINIMUM_BLOCK_SERVER_COUNT:
        parser.error(f"--lose-data needs {MINIMUM_BLOCK_SERVER_COUNT} block servers, which every stripe uses")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    violations = [] if arguments.check_only else run_cluster(arguments)
    calls, faults = load_calls(arguments.output_directory), load_faults(arguments.output_directory)
    scenario = SCENARIOS[arguments.scenario]
    violations += check_history(calls, faults, scenario.enospc_kinds)
    if "expulsion_timeout" in scenario.settings:
        violations += check_lapses(calls, faults)
    (arguments.output_directory / "violations.txt").write_text("".join(f"{text}\n" for text in violations))
    print_summary(calls, faults)
    for promise, group in itertools.groupby(sorted(violations), key=lambda text: text.split()[0]):
        lines = list(group)
        print(f"{len(lines)} violations of {promise}:", *lines[:PRINTED_VIOLATION_COUNT], sep="\n")
    print("FAILED" if violations else "PASSED")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())

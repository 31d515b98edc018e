#!/usr/bin/python3
"""Injects each fault into a checkpoint at full load, and compares the result with its target. Needs root.

Each process has its own network namespace, and the disks are in memory. Each fault gets a new checkpoint of
`gyrefs bench forecast`, whose acknowledged bytes are then verified from other mounts. The exit code is 1 if a
fault misses its target. All processes, mounts and namespaces end with this script.

  metanode, leader, rack   Power loss. `+` joins several, as in leader+metanode or rack+rack. A rack is one
                           failure group of block servers and an equal share of the nodes.
  partition                A third of the nodes cannot reach the other nodes.
  cut-one, cut-all         One node, or every node, has no link for 25 s.
  slow-link                The link of one node has 1 MB/s.
  slow-cpu                 The processes of one node run for 20 ms in every 200 ms.
  flap-short, flap-long    The link of one node is down and up for 1 s, or 5 s, in turn.
  flap-metanode            As flap-short, on the metanode of the checkpoint.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from commands import COMMAND_TIMEOUT_SECONDS, GYREFS_BINARY, BenchmarkError, run_command, wait_until
from scale.records import Call, parse_timeline
from scale.routed_cluster import RoutedCluster
from scale.shaping import raise_session_priority

# The baseline rate is that of the second half of the warm-up.
WARM_UP_SECONDS = 4
# The checkpoint continues for this long after the end of a fault.
COOL_DOWN_SECONDS = 1
CUT_SECONDS = 25
MIN_RATE_SHARE = 0.8
POWER_LOSS_ROLES = ("metanode", "leader", "rack")


class FaultInjector:
    """Each fault lasts for `duration_seconds`, and returns the processes that it has affected."""

    def __init__(self, cluster: RoutedCluster, checkpoint_path: Path, duration_seconds: float) -> None:
        self.cluster = cluster
        self.checkpoint_path = checkpoint_path
        self.duration_seconds = duration_seconds
        # The last node runs the monitor, whose failure would end the benchmark.
        self.candidates = random.sample(cluster.nodes[:-1], len(cluster.nodes) - 1)
        self.writer = self.candidates[0]
        self.leader = cluster.find_leader()
        self.start_time = 0.0

    def find_metanode(self) -> str:
        cluster = self.cluster
        path = cluster.get_mount(cluster.nodes[-1]) / self.checkpoint_path
        # The offset omits the block map.
        command = [cluster.binary, "inspect", "--json", f"--offset={2**60}", path]
        while (name := json.loads(run_command(*command))["metanode"]) not in self.candidates:
            # chmod moves the metanode role to the caller's node.
            (cluster.get_mount(self.candidates[0]) / self.checkpoint_path).chmod(0o600)
        return str(name)

    def repeat_steps(self, *steps: tuple[Callable[[], None], float]) -> None:
        """Calls each function and sleeps for its seconds, in turn, until the end of the fault."""
        self.start_time = time.time()
        while time.time() < self.start_time + self.duration_seconds:
            for function, seconds in steps:
                function()
                time.sleep(seconds)

    def apply_fault(self, function: Callable[[], None]) -> None:
        self.repeat_steps((function, self.duration_seconds))

    def cut_power(self, roles: list[str]) -> list[str]:
        cluster, names = self.cluster, set()
        for index, role in enumerate(roles):
            if role == "rack":
                names |= {*cluster.racks[index], *self.candidates[index::len(cluster.racks)]}
            else:
                names.add(self.leader if role == "leader" else self.find_metanode())
        self.apply_fault(partial(cluster.power_off, list(names)))
        return list(names)

    def partition_nodes(self) -> list[str]:
        names = self.candidates[:len(self.cluster.nodes) // 3]
        self.cluster.add_to_set("right", [name for name in self.cluster.nodes if name not in names])
        self.apply_fault(partial(self.cluster.add_to_set, "left", names))
        return names

    def cut_links(self, cuts_all_nodes: bool) -> list[str]:
        names = self.cluster.nodes if cuts_all_nodes else [self.writer]
        self.apply_fault(partial(self.cluster.add_to_set, "offline", names))
        return names

    def limit_link(self) -> list[str]:
        name = self.writer
        self.apply_fault(partial(self.cluster.set_link_rate, name, 1))
        self.cluster.set_link_rate(name, None)
        return [name]

    def limit_cpu(self) -> list[str]:
        name = self.writer
        self.repeat_steps((partial(self.cluster.send_signal, name, signal.SIGSTOP), 0.18),
                          (partial(self.cluster.send_signal, name, signal.SIGCONT), 0.02))
        return [name]

    def flap_link(self, seconds: float, name: str) -> list[str]:
        self.repeat_steps((partial(self.cluster.add_to_set, "offline", [name]), seconds),
                          (self.cluster.restore_links, seconds))
        return [name]


@dataclass
class Fault:
    name: str
    inject: Callable[[FaultInjector], list[str]]
    duration_seconds: float
    # The targets for the nodes that the fault does not affect. No call of theirs may fail.
    max_call_seconds: float = 60
    min_rate_share: float = 0
    allows_errors_on_affected_nodes: bool = False


def parse_fault(name: str) -> Fault:
    roles = name.split("+")
    if all(role in POWER_LOSS_ROLES for role in roles):
        limit = 5 if len(roles) == 1 else 8
        return Fault(name, lambda injector: injector.cut_power(roles), limit + 2, max_call_seconds=limit,
                     allows_errors_on_affected_nodes=True)
    make_slow_fault = partial(Fault, name, min_rate_share=MIN_RATE_SHARE)
    faults = {
        "partition": Fault(name, FaultInjector.partition_nodes, 15, max_call_seconds=10,
                           allows_errors_on_affected_nodes=True),
        "cut-one": Fault(name, lambda injector: injector.cut_links(False), CUT_SECONDS),
        "cut-all": Fault(name, lambda injector: injector.cut_links(True), CUT_SECONDS),
        "slow-link": make_slow_fault(FaultInjector.limit_link, 20),
        "slow-cpu": make_slow_fault(FaultInjector.limit_cpu, 20),
        "flap-short": make_slow_fault(lambda injector: injector.flap_link(1, injector.writer), 20),
        "flap-metanode": make_slow_fault(
            lambda injector: injector.flap_link(1, injector.find_metanode()), 30),
        "flap-long": make_slow_fault(lambda injector: injector.flap_link(5, injector.writer), 30)}
    if name not in faults:
        raise argparse.ArgumentTypeError(f"unknown fault {name}")
    return faults[name]


def compute_write_rate(calls: list[Call], begin_seconds: float, end_seconds: float) -> float:
    """Returns the MB/s of the writes that returned in the interval, which is relative to the fault."""
    return sum(call.byte_count for call in calls if call.operation == "write" and not call.error_number
               and begin_seconds <= (call.start_us + call.latency_us) / 1e6 < end_seconds
               ) / (end_seconds - begin_seconds) / 1e6


def report_fault(fault: Fault, calls: list[Call], affected_ranks: set[int]) -> bool:
    """Prints one row. Returns true if the fault meets its targets."""
    other_calls = [call for call in calls if call.rank not in affected_ranks]
    # The calls of the affected nodes count only if there is no other node.
    longest_call = max(other_calls or calls, key=lambda call: call.latency_us)
    error_count = sum(call.error_number != 0
                      for call in (other_calls if fault.allows_errors_on_affected_nodes else calls))
    # On a fast machine, the first rank can finish its share of the space during the fault.
    end_us = min(call.start_us for call in other_calls or calls if call.operation == "fsync")
    measured_seconds = min(fault.duration_seconds, end_us / 1e6)
    if measured_seconds <= (fault.duration_seconds / 2 if fault.min_rate_share else 0):
        raise BenchmarkError(f"the checkpoint ended too early for {fault.name}; raise --disk-size")
    rates = [compute_write_rate(other_calls or calls, *interval)
             for interval in ((-WARM_UP_SECONDS / 2, 0), (0, measured_seconds))]
    rate_share = rates[1] / max(rates[0], 1e-6)
    meets_targets = (longest_call.latency_us <= fault.max_call_seconds * 1e6 and error_count == 0
                     and rate_share >= fault.min_rate_share)
    timeline = " ".join(f"{compute_write_rate(other_calls or calls, second, second + 1):.0f}"
                        for second in range(int(measured_seconds)))
    print(f"| {fault.name} | {longest_call.latency_us / 1e6:.2f} ({longest_call.operation} at "
          f"{longest_call.start_us / 1e6:.1f} s) | {error_count} | {rates[0]:.0f} | {rate_share:.2f} "
          f"| {'met' if meets_targets else 'MISSED'} | {timeline} |", flush=True)
    return meets_targets


def run_fault(cluster: RoutedCluster, fault: Fault, options: argparse.Namespace) -> bool:
    seed = random.getrandbits(32)
    timeline_path, outcome_directory = (cluster.directory / f"{seed}.{name}" for name in ("csv", "outcomes"))
    outcome_directory.mkdir()
    timeline_path.touch()
    status = os.statvfs(cluster.get_mount(cluster.nodes[0]))
    command = [str(cluster.binary), "bench", "forecast", f"--seed={seed}", "--terrain-size=0", "--json",
               f"--size={status.f_blocks * status.f_frsize // 2}", f"--outcome-directory={outcome_directory}",
               f"--min-region-size={options.min_region_size}", f"--max-region-size={options.max_region_size}",
               f"--ranks-per-mount={options.ranks_per_mount}",
               *(str(cluster.get_mount(name)) for name in cluster.nodes)]
    time_limit = WARM_UP_SECONDS + fault.duration_seconds + COOL_DOWN_SECONDS
    injector = FaultInjector(cluster, Path(f"forecast-{seed}/checkpoint"), fault.duration_seconds)
    benchmark = subprocess.Popen(
        [*command, "--phases=checkpoint", f"--timeline={timeline_path}", f"--time-limit={time_limit}s"],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: timeline_path.stat().st_size > 0, "the first call of the checkpoint")
    time.sleep(WARM_UP_SECONDS)
    affected_names = fault.inject(injector)
    if not fault.allows_errors_on_affected_nodes:
        cluster.restore_links()
    # A power loss or a partition outlasts the calls of the other nodes, unless they miss their target.
    time.sleep(COOL_DOWN_SECONDS)
    cluster.restore_links()
    output, error_output = benchmark.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    if benchmark.returncode != 0:
        raise BenchmarkError(f"the checkpoint of {fault.name} failed: {output[-1000:]}{error_output[-1000:]}")
    timeline = timeline_path.read_text()
    (cluster.log_directory / f"{fault.name}.{injector.start_time:.3f}.csv").write_text(
        f"# affected: {' '.join(affected_names)}\n{timeline}")
    # The monitor has the rank after the last one.
    nodes_by_rank = [name for name in cluster.nodes for _ in range(options.ranks_per_mount)]
    nodes_by_rank.append(cluster.nodes[-1])
    affected_ranks = {rank for rank, name in enumerate(nodes_by_rank) if name in affected_names}
    meets_targets = report_fault(fault, parse_timeline(timeline, injector.start_time), affected_ranks)
    cluster.start_stopped_processes()
    if not json.loads(run_command(*command, "--phases=verify,cleanup"))["verified"]:
        raise BenchmarkError(f"the checkpoint of {fault.name} was not verified")
    wait_until(lambda: not cluster.get_status()["problems"], "a healthy cluster", COMMAND_TIMEOUT_SECONDS)
    return meets_targets


def run_faults(options: argparse.Namespace, directory: Path) -> int:
    raise_session_priority()
    run_command("mount", "-t", "tmpfs", "-o", "size=100%", "tmpfs", directory)
    cluster = RoutedCluster(options.binary, directory, options.nodes, options.racks, options.servers_per_rack)
    if options.log_directory:
        shutil.rmtree(options.log_directory / "log", ignore_errors=True)
        cluster.log_directory = options.log_directory / "log"
    cluster.create_network()
    cluster.format_disks(options.disk_size, options.set)
    cluster.start_stopped_processes()
    print("| Fault | Longest call, s | Failed calls | MB/s before | Share of that during the fault | Target "
          "| MB/s in each second |\n|---|---|---|---|---|---|---|", flush=True)
    return not all([run_fault(cluster, fault, options) for fault in options.faults])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("faults", nargs="+", type=parse_fault, help="run in this order on one cluster")
    parser.add_argument("--binary", type=lambda text: Path(text).resolve(), default=GYREFS_BINARY)
    parser.add_argument("--nodes", type=int, default=256)
    parser.add_argument("--ranks-per-mount", type=int, default=1)
    parser.add_argument("--racks", type=int, default=8)
    parser.add_argument("--servers-per-rack", type=int, default=2)
    parser.add_argument("--disk-size", type=int, default=4096, help="MiB; a checkpoint can fill half")
    parser.add_argument("--min-region-size", default="64KiB")
    parser.add_argument("--max-region-size", default="512KiB",
                        help="the default gives steps as short as those of separate machines with 8 MiB")
    parser.add_argument("--set", action="append", default=[], metavar="TOML_LINE", help="a tuning key")
    parser.add_argument("--log-directory", type=lambda text: Path(text).resolve(),
                        help="its subdirectory `log` is replaced by the daemons' logs and the ranks' calls")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if os.getpid() == 1:
        return run_faults(options, Path(os.environ["TMPDIR"]))
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="checkpoint-faults-") as directory:
        return subprocess.call(["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable,
                                *sys.argv], env={**os.environ, "TMPDIR": directory})


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Measures the stalls on the surviving nodes after the loss of each role, with the default settings.

Needs root. $GYREFS_BINARY names the binary, and $TMPDIR holds the clusters.
"""

import argparse
import contextlib
import ctypes
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system/support"))

from fault_support import Recording, get_clients_by_node, get_leader  # type: ignore  # noqa: E402
from harness import Cluster  # type: ignore  # noqa: E402

PR_SET_CHILD_SUBREAPER = 36
# node-0 creates the shared files, so it is their metanode.
ROLES = {
    "metanode": ["node-0"],
    "writer": ["node-1"],
    "leader": ["leader"],
    "other-manager": ["follower"],
    "block-server": ["block-server-0"],
    "leader+metanode": ["leader", "node-0"],
}
WARM_UP_SECONDS = 2


@dataclass
class Trial:
    # The longest call on any surviving node: on the shared files, and on a file that only that node uses.
    shared_stall: float
    private_stall: float
    error_count: int
    mb_per_second: float


def get_stall_limit(role: str, fault: str) -> int:
    """Returns the longest acceptable call, in seconds."""
    if len(ROLES[role]) > 1:
        return 10
    return 2 if fault == "kill" and role in ("metanode", "writer") else 6


def run_trial(role: str, fault: str, options: argparse.Namespace) -> Trial:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="gyrefs-stalls-")))
        cluster = Cluster(directory / "cluster")
        stack.callback(cluster.down)
        cluster.up(nodes=options.nodes, disk_size=options.disk_size)
        leader = get_leader(cluster)
        aliases = {"leader": leader, "follower": min({"manager-0", "manager-1"} - {leader})}
        victims = [aliases.get(name, name) for name in ROLES[role]]
        survivors = {f"node-{index}": mount for index, mount in enumerate(cluster.mounts)
                     if f"node-{index}" not in victims}

        start_time = time.monotonic()
        recordings = [stack.enter_context(Recording(cluster.mounts, directory / "shared",
                                                    "--workloads=checkpoint,append,overwrite",
                                                    "--checkpoint-size=64MiB"))]
        for name, mount in survivors.items():
            recordings.append(stack.enter_context(
                Recording([mount], directory / name, "--workloads=checkpoint", "--checkpoint-size=8MiB")))
        time.sleep(WARM_UP_SECONDS)
        (cluster.kill if fault == "kill" else cluster.pause)(*victims)
        # The fault outlasts the limit, so that its end cannot hide a stall that is too long.
        time.sleep(get_stall_limit(role, fault) + 3)
        cluster.up()
        time.sleep(WARM_UP_SECONDS)
        for recording in recordings:
            recording.stop()
        elapsed_time = time.monotonic() - start_time
        shared, *private = ([client for name, client in get_clients_by_node(recording.check()).items()
                             if name in survivors] for recording in recordings)
        private_clients = [client for clients in private for client in clients]
        fsck = cluster.fsck()
        assert fsck.returncode == 0, fsck.stdout + fsck.stderr
    return Trial(max(client["longest_stall_seconds"] for client in shared),
                 max(client["longest_stall_seconds"] for client in private_clients),
                 sum(sum(client["error_counts"].values()) for client in shared + private_clients),
                 sum(client["written_size"] for client in shared + private_clients) / 1e6 / elapsed_time)


def format_distribution(values: list[float]) -> str:
    return f"{min(values):.1f} / {statistics.median(values):.1f} / {max(values):.1f}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=list(ROLES))
    parser.add_argument("--faults", nargs="+", choices=["kill", "pause"], default=["kill", "pause"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--disk-size", default="1GiB")
    parser.add_argument("--jobs", type=int, default=1, help="clusters that run at the same time")
    options = parser.parse_args()

    print("| Lost | By | Shared files, s (min / median / max) | Private files, s | Errors | MB/s written |")
    print("|---|---|---|---|---|---|")
    exit_code = 0
    with ProcessPoolExecutor(options.jobs) as executor:
        futures = {(role, fault): [executor.submit(run_trial, role, fault, options)
                                   for _ in range(options.repeats)]
                   for role in options.roles for fault in options.faults}
        for (role, fault), results in futures.items():
            trials = [result.result() for result in results]
            shared_stalls = [trial.shared_stall for trial in trials]
            private_stalls = [trial.private_stall for trial in trials]
            error_count = sum(trial.error_count for trial in trials)
            print(f"| {role} | {fault} | {format_distribution(shared_stalls)} "
                  f"| {format_distribution(private_stalls)} | {error_count} "
                  f"| {statistics.median(trial.mb_per_second for trial in trials):.0f} |", flush=True)
            if error_count > 0 or max(shared_stalls + private_stalls) > get_stall_limit(role, fault):
                exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(main())

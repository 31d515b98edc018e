"""Measures hundreds of mounts on one machine, and one metanode at protocol level. Requires root."""

import argparse
import json
import multiprocessing
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from commands import BUILD_DIRECTORY, BenchmarkError, run_command
from open_storm import Job, measure_open_storm

# As in metanode_benchmark.cc.
EXTENT_SIZE = 1_000_003
THROTTLED_WRITE_SIZE = 47_008
THROTTLED_SECONDS = 6
WRITER_PROCESS_COUNT = 14


class LocalCluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.binary = options.build_directory / "gyrefs"
        self.directory = directory
        self.mounts = [directory / f"mnt/{index}" for index in range(options.nodes)]

    def get_pids(self) -> dict[str, int]:
        status = json.loads(run_command(self.binary, "cluster", "status", "--json", self.directory))
        return {process["name"]: process["pid"] for process in status["processes"]}

    def get_incarnations(self) -> set[int]:
        status = run_command(self.binary, "status", "--json", self.directory / "cluster.toml",
                             allows_failure=True)
        return {member["incarnation"] for member in json.loads(status)["members"]
                if member["state"] in ("active", "silent")}

    def run_benchmark(self, *arguments: object, mount_count: int | None = None) -> Any:
        report = json.loads(run_command(self.binary, "bench", *arguments, "--json", "--",
                                        *self.mounts[:mount_count]))
        if not report["verified"]:
            raise BenchmarkError(f"{arguments} was not verified")
        return report


@contextmanager
def measure_time(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{label}: {time.monotonic() - start_time:.3f} s")


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle (including I/O wait) and the total ticks of all CPUs."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], sum(ticks)


def measure_idle_nodes(cluster: LocalCluster) -> None:
    """Must be the first case."""
    texts = [Path(f"/proc/{pid}/status").read_text()
             for name, pid in cluster.get_pids().items() if name.startswith("node-")]

    def get_maximum(field: str) -> int:
        return max(int(text.split(f"\n{field}:")[1].split()[0]) for text in texts)

    print(f"largest idle node: {get_maximum('VmRSS') / 1024:.1f} MiB, {get_maximum('Threads')} threads")


def measure_checkpoints(cluster: LocalCluster) -> None:
    for mount_count in cluster.options.mount_counts:
        report = cluster.run_benchmark("forecast", "--terrain-size=0", "--size",
                                       cluster.options.checkpoint_size, mount_count=mount_count)
        print(f"checkpoint from {mount_count} mounts: {report['checkpoint_mb_per_second']:.0f} MB/s")
        # Time for the space of the removed checkpoint to be freed.
        time.sleep(1)


def measure_appends(cluster: LocalCluster) -> None:
    report = cluster.run_benchmark("append", "--duration=3s")
    print(f"appends: {report['appends_per_second']:.0f}/s, p99 {report['latencies']['append']['p99_ms']} ms")


def measure_extending_writes(cluster: LocalCluster) -> None:
    report = cluster.run_benchmark("forecast", "--terrain-size=0", "--no-log", "--min-region-size=200",
                                   "--max-region-size=300", f"--size={len(cluster.mounts) * 250 * 150}")
    writes = report["latencies"]["write"]
    print(f"extending writes: {writes['count'] / report['checkpoint_seconds']:.0f}/s, "
          f"p50 {writes['p50_ms']} ms, p99 {writes['p99_ms']} ms")


def measure_opens(cluster: LocalCluster) -> None:
    options = cluster.options
    measure_open_storm(Job(cluster.mounts, options.ranks_per_mount, options.steps, options.write_size))


def write_throttled(paths: list[Path], ranks: range, start_time: float) -> None:
    """Each rank writes once per second. The ranks take turns, so every write extends the file."""
    def write_records(rank: int) -> None:
        with open(paths[rank], "r+b", buffering=0) as file:
            for step in range(THROTTLED_SECONDS):
                time.sleep(max(0, start_time + step + rank / len(paths) - time.monotonic()))
                os.pwrite(file.fileno(), bytes([1 + rank % 255]) * THROTTLED_WRITE_SIZE,
                          (step * len(paths) + rank) * THROTTLED_WRITE_SIZE)

    with ThreadPoolExecutor(max(1, len(ranks))) as executor:
        list(executor.map(write_records, ranks))


def measure_stat(cluster: LocalCluster) -> None:
    paths = [mount / "growing" for mount in cluster.mounts]
    paths[0].touch()
    start_time = time.monotonic() + 1
    latencies_ms, sizes = [], []
    with multiprocessing.Pool(WRITER_PROCESS_COUNT) as pool:
        writers = pool.starmap_async(write_throttled, [
            (paths, range(index, len(paths), WRITER_PROCESS_COUNT), start_time)
            for index in range(WRITER_PROCESS_COUNT)])
        # The first step opens the connections and makes each node's first reservation.
        time.sleep(2)
        initial_idle, initial_total = read_cpu_ticks()
        while time.monotonic() < start_time + THROTTLED_SECONDS:
            call_time = time.monotonic()
            sizes.append(paths[-1].stat().st_size)
            latencies_ms.append((time.monotonic() - call_time) * 1000)
            time.sleep(0.005)
        idle, total = read_cpu_ticks()
        writers.get()
    expected = b"".join(bytes([1 + rank % 255]) * THROTTLED_WRITE_SIZE for rank in range(len(paths)))
    if sizes != sorted(sizes) or paths[-1].read_bytes() != expected * THROTTLED_SECONDS:
        raise BenchmarkError(f"{paths[-1]}: the size decreased or the contents are wrong")
    paths[0].unlink()
    percentiles = statistics.quantiles(latencies_ms, n=100, method="inclusive")
    print(f"stat: p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms, {len(sizes)} calls, "
          f"CPUs {1 - (idle - initial_idle) / (total - initial_total):.0%} busy")


def measure_metanode(cluster: LocalCluster) -> None:
    """Must be the last case: it maps extents that do not exist, and kills a node. Requires 3 mounts."""
    options = cluster.options
    paths = [mount / "elided" for mount in cluster.mounts]
    pids = cluster.get_pids()

    def check_metanode(expected_name: str) -> None:
        name = json.loads(run_command(cluster.binary, "inspect", "--json", paths[2]))["metanode"]
        if name != expected_name:
            raise BenchmarkError(f"the metanode is {name}, expected {expected_name}")

    def check_size(path: Path) -> None:
        status, expected_size = path.stat(), options.extents * EXTENT_SIZE
        if status.st_size != expected_size or abs(status.st_blocks * 512 - expected_size) > 4096:
            raise BenchmarkError(f"{path}: {status}, expected {expected_size} allocated bytes")

    def send_updates(extent_count: int, *arguments: object) -> str:
        return run_command(options.build_directory / "metanode_benchmark",
                           cluster.directory / "cluster.toml", inode, f"--extents={extent_count}",
                           f"--writers={options.writers}", f"--batch-size={options.batch_size}", *arguments)

    paths[0].touch()
    inode = paths[0].stat().st_ino
    # chmod moves the metanode role to the caller's node.
    paths[0].chmod(0o640)
    print(send_updates(options.extents, f"--metanode-pid={pids['node-0']}", *["--tokens"] * options.tokens),
          end="")
    check_metanode("node-0")
    with measure_time("chmod on another mount"):
        paths[1].chmod(0o600)
    check_size(paths[2])
    # These overwrite the first extents, and leave records to replay in the log of the new metanode.
    send_updates(min(options.extents, 50_000))
    check_metanode("node-1")
    os.kill(pids["node-1"], signal.SIGKILL)
    with measure_time("stat after SIGKILL of the metanode"):
        check_size(paths[0])


CASES = {"idle": measure_idle_nodes, "checkpoint": measure_checkpoints, "append": measure_appends,
         "extend": measure_extending_writes, "open": measure_opens, "stat": measure_stat,
         "metanode": measure_metanode}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES, help="run in this order on one cluster")
    parser.add_argument("--build-directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--directory", default="/var/tmp", help="the parent directory of the cluster")
    parser.add_argument("--nodes", type=int, default=700)
    parser.add_argument("--block-servers", type=int, default=6)
    parser.add_argument("--disk-size", default="4GiB")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a tuning key")
    parser.add_argument("--checkpoint-size", default="6GiB")
    parser.add_argument("--mount-counts", type=int, nargs="+", default=[700, 16, 64, 700])
    parser.add_argument("--ranks-per-mount", type=int, default=24, help="open case: threads on each mount")
    parser.add_argument("--steps", type=int, default=4, help="open case: writes and appends of each rank")
    parser.add_argument("--write-size", type=int, default=4096, help="open case: bytes of each write")
    parser.add_argument("--writers", type=int, default=700, help="metanode case: protocol-level writers")
    parser.add_argument("--extents", type=int, default=3_000_000, help="metanode case: extents of 1 MB")
    parser.add_argument("--batch-size", type=int, default=200, help="metanode case: extents in one batch")
    parser.add_argument("--tokens", action="store_true", help="metanode case: one write token per extent")
    return parser.parse_args()


def run_cases(options: argparse.Namespace) -> None:
    cluster = LocalCluster(options, Path(tempfile.mkdtemp(prefix="gyrefs-", dir=options.directory)))
    try:
        with measure_time(f"start of {options.nodes} mounts"):
            run_command(cluster.binary, "cluster", "up", cluster.directory, f"--nodes={options.nodes}",
                        f"--block-servers={options.block_servers}", f"--disk-size={options.disk_size}",
                        f"--fault-tolerance={min(2, (options.block_servers - 1) // 2)}",
                        *[f"--set={setting}" for setting in options.set])
        incarnations = cluster.get_incarnations()
        for case in options.cases:
            CASES[case](cluster)
        print(f"expelled members: {len(incarnations - cluster.get_incarnations())}")
    finally:
        if (cluster.directory / "cluster.toml").exists():
            run_command(cluster.binary, "cluster", "down", cluster.directory)
        run_command("rm", "--recursive", "--one-file-system", cluster.directory)


if __name__ == "__main__":
    run_cases(parse_options())

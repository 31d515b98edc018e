"""Creates millions of small files through mounts, and measures the block servers that hold them.

Reports the creation rate over time, memory, event loop turns, stat latency and restart time. Requires root.
"""

import argparse
import multiprocessing
import os
import random
import signal
import statistics
import tempfile
import time
from pathlib import Path

from commands import BUILD_DIRECTORY, BenchmarkError, run_command, wait_until
from large_table import SparseCluster

FILES_PER_DIRECTORY = 1000
NONEMPTY_FILE_INTERVAL = 50
SAMPLE_COUNT = 2000


def get_path(mount: Path, index: int) -> Path:
    return mount / str(index // FILES_PER_DIRECTORY) / f"file-{index}"


def make_contents(index: int) -> bytes:
    return b"%032d" % index if index % NONEMPTY_FILE_INTERVAL == 0 else b""


def fill_directory(mount: Path, first_index: int) -> None:
    directory = get_path(mount, first_index).parent
    directory.mkdir()
    directory_descriptor = os.open(directory, os.O_RDONLY)
    for index in range(first_index, first_index + FILES_PER_DIRECTORY):
        if not make_contents(index):
            os.mknod(f"file-{index}", dir_fd=directory_descriptor)
            continue
        descriptor = os.open(f"file-{index}", os.O_WRONLY | os.O_CREAT, dir_fd=directory_descriptor)
        os.write(descriptor, make_contents(index))
        os.close(descriptor)
    os.close(directory_descriptor)


def get_mount(cluster: SparseCluster, number: int) -> Path:
    return cluster.directory / "mnt" / str(number % cluster.options.nodes)


def create_files(cluster: SparseCluster, indexes: range) -> None:
    jobs = [(get_mount(cluster, first // FILES_PER_DIRECTORY), first)
            for first in indexes[::FILES_PER_DIRECTORY]]
    start_time = time.monotonic()
    with multiprocessing.Pool(cluster.options.workers) as pool:
        pool.starmap(fill_directory, jobs, chunksize=1)
    rate = len(indexes) / (time.monotonic() - start_time)
    used_bytes = max(disk["metadata_used_bytes"] or 0 for disk in cluster.get_status()["disks"])
    print(f"{indexes.stop} files: {rate:.0f} per second, {used_bytes / 1e6:.0f} MB on the fullest disk, "
          f"load {os.getloadavg()[0]:.0f}")


def measure_stat(cluster: SparseCluster, file_count: int) -> None:
    """Random files are in no cache of a node. Each is verified afterwards."""
    latencies = []
    for index in random.sample(range(file_count), SAMPLE_COUNT):
        path = get_path(cluster.mount, index)
        start_time = time.monotonic()
        path.stat()
        latencies.append(1000 * (time.monotonic() - start_time))
        if path.read_bytes() != make_contents(index):
            raise BenchmarkError(f"{path} has wrong contents")
    print(f"stat: median {statistics.median(latencies):.1f} ms, "
          f"p99 {statistics.quantiles(latencies, n=100)[-1]:.1f} ms")


def measure_restart(cluster: SparseCluster, name: str, file_count: int, wipes_disk: bool = False) -> None:
    """The block server misses changes of random files."""
    pid = cluster.get_pids(name)[name]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: bool(cluster.get_status()["health"] != "healthy"), "the detection of the crash")
    for index in random.sample(range(file_count), SAMPLE_COUNT):
        os.utime(get_path(cluster.mount, index))
    if wipes_disk:
        disk_path = cluster.directory / f"disk/{name}.img"
        disk_size = disk_path.stat().st_size
        os.truncate(disk_path, 0)
        os.truncate(disk_path, disk_size)
    start_time = time.monotonic()
    run_command(cluster.binary, "cluster", "start", cluster.directory, name)
    wait_until(lambda: bool(cluster.get_status()["health"] == "healthy"), "a healthy cluster", 3600)
    print(f"{name} {'was wiped' if wipes_disk else 'has crashed'}: "
          f"healthy {time.monotonic() - start_time:.1f} s after its start")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=10_000_000, help="a multiple of 10,000")
    parser.add_argument("--build-directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--directory", default="/dev/shm", help="the parent directory of the cluster")
    parser.add_argument("--block-servers", type=int, default=3)
    parser.add_argument("--disk-gibibytes", type=int, default=8)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--workers", type=int, default=96, help="the number of creating processes")
    return parser.parse_args()


def run_measurements(options: argparse.Namespace) -> None:
    cluster = SparseCluster(options, Path(tempfile.mkdtemp(prefix="gyrefs-", dir=options.directory)))
    try:
        cluster.start(options.disk_gibibytes << 30, options.nodes)
        step = options.files // 10
        for end in range(step, options.files + 1, step):
            create_files(cluster, range(end - step, end))
            cluster.report_processes("block-server", "creation")
            if end in (step, options.files):
                measure_stat(cluster, end)
                measure_restart(cluster, "block-server-0", end)
        usage = os.statvfs(cluster.mount)
        print(f"df -i: {usage.f_files - usage.f_ffree} used, {usage.f_ffree} free")
        for index in range(1, options.block_servers):
            measure_restart(cluster, f"block-server-{index}", options.files)
        cluster.report_processes("block-server", "restart")
        measure_restart(cluster, "block-server-0", options.files, wipes_disk=True)
        cluster.report_processes("block-server", "copy")
        measure_stat(cluster, options.files)
    finally:
        cluster.remove()


if __name__ == "__main__":
    run_measurements(parse_options())

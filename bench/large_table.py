"""Measures a cluster with a large region table: leader failover, memory, event loop turns and deletion.

The disks are sparse files, and space_benchmark fills the table without payloads. Requires root.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from commands import BUILD_DIRECTORY, BenchmarkError, run_command, wait_until

TIB = 1 << 40
FILLER_COUNT = 4


class SparseCluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.binary = options.build_directory / "gyrefs"
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.mount = directory / "mnt/0"
        self.turn_path = directory / "turns.txt"
        self.known_pids: set[int] = set()

    def start(self, disk_size: int, node_count: int, *arguments: str) -> None:
        os.environ["TURN_TIMER_PATH"] = str(self.turn_path)
        library_path = self.options.build_directory / "libturn_timer.so"
        os.environ["LD_PRELOAD"] = str(library_path.resolve(strict=True))
        (self.directory / "disk").mkdir()
        for index in range(self.options.block_servers):
            with open(self.directory / f"disk/block-server-{index}.img", "wb") as disk:
                disk.truncate(disk_size)
        run_command(self.binary, "cluster", "up", self.directory, f"--nodes={node_count}",
                    f"--disk-size={disk_size}", f"--block-servers={self.options.block_servers}",
                    "--set=scrub_interval=0s", *arguments)

    def remove(self) -> None:
        if self.config_path.exists():
            run_command(self.binary, "cluster", "down", self.directory)
        run_command("rm", "--recursive", "--one-file-system", self.directory)

    def get_status(self) -> Any:
        return json.loads(run_command(self.binary, "status", "--json", self.config_path, allows_failure=True))

    def get_pids(self, prefix: str) -> dict[str, int]:
        status = json.loads(run_command(self.binary, "cluster", "status", "--json", self.directory))
        pids = {process["name"]: process["pid"] for process in status["processes"]
                if process["name"].startswith(prefix)}
        self.known_pids.update(pids.values())
        return pids

    def fill_table(self, terabytes: float, process_count: int, *arguments: str) -> None:
        command = [self.options.build_directory / "space_benchmark", self.config_path,
                   str(terabytes / process_count), *arguments]
        start_time = time.monotonic()
        for filler in [subprocess.Popen(command) for _ in range(process_count)]:
            if filler.wait() != 0:
                raise BenchmarkError(f"space_benchmark exited with {filler.returncode}")
        print(f"fill: {time.monotonic() - start_time:.1f} s")

    def report_processes(self, role: str, phase: str) -> None:
        """Prints the peak memory of the processes of role, and their longest turn since the last call."""
        peak_kib = max(int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
                       for pid in self.get_pids(role).values())
        self.turn_path.touch()
        turns = [line.split() for line in self.turn_path.read_text().splitlines()]
        self.turn_path.unlink()
        longest = max((float(duration) for pid, duration in turns if int(pid) in self.known_pids),
                      default=10)
        print(f"{phase}: largest {role} {peak_kib // 1024} MiB, longest turn at most {longest:.0f} CPU ms")


def measure_failover(cluster: SparseCluster) -> None:
    """The node has no open region, so its write needs the new leader."""
    wait_until(lambda: bool(cluster.get_status()["health"] == "healthy"), "a healthy cluster", 120)
    # Longer than a node keeps an unused region.
    time.sleep(12)
    managers = cluster.get_status()["managers"]
    leader = next(manager["name"] for manager in managers if manager["state"] == "leader")
    pid = cluster.get_pids("manager")[leader]
    start_time = time.monotonic()
    os.kill(pid, signal.SIGKILL)
    (cluster.mount / f"after-{pid}").write_bytes(os.urandom(16 << 20))
    print(f"first write after SIGKILL of the leader: {time.monotonic() - start_time:.1f} s")
    run_command(cluster.binary, "cluster", "start", cluster.directory, leader)


def measure_deletion(cluster: SparseCluster) -> None:
    """The file interleaves the 1 MB extents of 700 ranks."""
    path = cluster.mount / "checkpoint"
    path.touch()
    expected_free_bytes = shutil.disk_usage(cluster.mount).free
    cluster.fill_table(cluster.options.file_terabytes, 1, f"--inode={path.stat().st_ino}",
                       "--min-write-size=1000003", "--max-write-size=1000003")
    if shutil.disk_usage(cluster.mount).free > expected_free_bytes - cluster.options.file_terabytes * 1e12:
        raise BenchmarkError(f"{path} takes less space than its extents")
    start_time = time.monotonic()
    path.unlink()
    wait_until(lambda: shutil.disk_usage(cluster.mount).free >= expected_free_bytes, "the free space", 600)
    print(f"deletion of {cluster.options.file_terabytes} TB: {time.monotonic() - start_time:.1f} s")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("terabytes", type=float, nargs="+", help="the leader is killed after each increment")
    parser.add_argument("--build-directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--directory", default="/dev/shm", help="the parent directory of the cluster")
    parser.add_argument("--block-servers", type=int, default=12)
    parser.add_argument("--disk-tebibytes", type=int, default=160)
    parser.add_argument("--min-write-size", type=int, default=1 << 20)
    parser.add_argument("--max-write-size", type=int, default=8 << 20)
    parser.add_argument("--file-terabytes", type=float, default=3, help="the size of the deleted file")
    return parser.parse_args()


def run_measurements(options: argparse.Namespace) -> None:
    cluster = SparseCluster(options, Path(tempfile.mkdtemp(prefix="gyrefs-", dir=options.directory)))
    try:
        cluster.start(options.disk_tebibytes * TIB, 1)
        for terabytes in options.terabytes:
            cluster.fill_table(terabytes, FILLER_COUNT, f"--min-write-size={options.min_write_size}",
                               f"--max-write-size={options.max_write_size}")
            print(f"{shutil.disk_usage(cluster.mount).used / 1e12:.0f} TB used, "
                  f"{cluster.get_status()['repair']['region_count']} regions, load {os.getloadavg()[0]:.0f}")
            cluster.report_processes("manager", "fill")
            measure_failover(cluster)
            cluster.report_processes("manager", "failover")
        measure_deletion(cluster)
        cluster.report_processes("manager", "deletion")
    finally:
        cluster.remove()


if __name__ == "__main__":
    run_measurements(parse_options())

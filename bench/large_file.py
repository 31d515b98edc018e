"""Maps one very large file, and prints the metadata on each disk and the duration of the file's deletion.

The disks are sparse files, and space_benchmark writes the file without payloads. Requires root.
"""

import argparse
import os
import shutil
import tempfile
import time
from pathlib import Path

from commands import BUILD_DIRECTORY, BenchmarkError, wait_until
from large_table import TIB, SparseCluster

MIB = 1 << 20
# Longer than the delay of a checkpoint, and than the purge of its tombstones.
IDLE_SECONDS = 30


def report_metadata(cluster: SparseCluster, phase: str) -> None:
    time.sleep(IDLE_SECONDS)
    sizes = [disk["metadata_used_bytes"] / MIB for disk in cluster.get_status()["disks"]]
    print(f"{phase}: {sum(sizes):.0f} MiB of metadata, by disk", *(f"{size:.1f}" for size in sizes))


def measure_file(cluster: SparseCluster, options: argparse.Namespace) -> None:
    path = cluster.mount / "file"
    path.touch()
    expected_free_bytes = shutil.disk_usage(cluster.mount).free
    cluster.fill_table(options.tebibytes * TIB / 1e12, 1, f"--inode={path.stat().st_ino}",
                       f"--min-write-size={options.write_size}", f"--max-write-size={options.write_size}")
    # space_benchmark announces no size, and chmod returns the current one to the kernel.
    path.chmod(0o600)
    if path.stat().st_size < options.tebibytes * TIB:
        raise BenchmarkError(f"{path} has only {path.stat().st_size} bytes")
    report_metadata(cluster, f"file of {path.stat().st_size / TIB:.1f} TiB, load {os.getloadavg()[0]:.0f}")
    cluster.report_processes("node", "fill")
    start_time = time.monotonic()
    path.unlink()
    wait_until(lambda: shutil.disk_usage(cluster.mount).free >= expected_free_bytes, "the free space", 3600)
    print(f"deletion: {time.monotonic() - start_time:.1f} s")
    report_metadata(cluster, "deleted")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tebibytes", type=int, help="the size of the file")
    parser.add_argument("--write-size", type=int, default=1_000_003)
    parser.add_argument("--build-directory", type=Path, default=BUILD_DIRECTORY)
    parser.add_argument("--directory", default="/dev/shm", help="the parent directory of the cluster")
    parser.add_argument("--block-servers", type=int, default=12)
    parser.add_argument("--fault-tolerance", type=int, default=1)
    parser.add_argument("--disk-tebibytes", type=int, default=160)
    return parser.parse_args()


def run_measurement(options: argparse.Namespace) -> None:
    cluster = SparseCluster(options, Path(tempfile.mkdtemp(prefix="gyrefs-", dir=options.directory)))
    try:
        cluster.start(options.disk_tebibytes * TIB, 1, f"--fault-tolerance={options.fault_tolerance}")
        measure_file(cluster, options)
    finally:
        cluster.remove()


if __name__ == "__main__":
    run_measurement(parse_options())

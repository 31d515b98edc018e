"""Measures how much of the free space small writes, small files, overwrites and preallocation can use.

Each case runs on a new local cluster. Requires root.
"""

import argparse
import errno
import itertools
import json
import os
import random
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from commands import GYREFS_BINARY, BenchmarkError, run_command

KIB = 1 << 10
SMALL_WRITE_SIZE = 1500
THREADS_PER_NODE = 4
# Longer than a node keeps an unused region, an unwritten checkpoint, or a backlog of inline data.
IDLE_SECONDS = 15


class LocalCluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.mounts = [directory / f"mnt/{index}" for index in range(options.nodes)]
        self.writer_count = options.nodes * THREADS_PER_NODE

    def start(self) -> None:
        run_command(self.options.binary, "cluster", "up", self.directory, "--managers=1",
                    f"--nodes={self.options.nodes}", f"--block-servers={self.options.block_servers}",
                    f"--disk-size={self.options.disk_size}",
                    f"--fault-tolerance={self.options.fault_tolerance}")

    def stop(self) -> None:
        run_command(self.options.binary, "cluster", "down", self.directory)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.mounts[0]).free

    def get_metadata_bytes(self) -> int:
        """Returns the sum over all replicas, without recovery logs."""
        output = run_command(self.options.binary, "status", "--json", self.directory / "cluster.toml",
                             allows_failure=True)
        return sum(disk["metadata_used_bytes"] for disk in json.loads(output)["disks"])

    def count_inline_bytes(self, path: Path) -> int:
        offset = byte_count = 0
        while offset < path.stat().st_size:
            output = run_command(self.options.binary, "inspect", path, "--json", "--offset", offset)
            layout = json.loads(output)["layout"]
            byte_count += sum(mapping["length"] for mapping in layout if mapping["region"] is None)
            offset = layout[-1]["offset"] + layout[-1]["length"]
        return byte_count

    def run_writers(self, write: Callable[[Path, int], Any]) -> list[Any]:
        """Calls write(mount, rank) in a thread for each writer."""
        with ThreadPoolExecutor(self.writer_count) as executor:
            return list(executor.map(write, itertools.cycle(self.mounts), range(self.writer_count)))


@contextmanager
def open_descriptor(path: Path, flags: int = 0) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def repeat_until_full(action: Callable[[int], object]) -> int:
    """Returns the number of calls of action(index) before the first ENOSPC."""
    index = 0
    try:
        while True:
            action(index)
            index += 1
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    return index


def make_record(number: int, size: int = SMALL_WRITE_SIZE) -> bytes:
    return random.Random(number).randbytes(size)


def check_contents(actual: bytes, expected: bytes, description: str) -> None:
    if actual != expected:
        raise BenchmarkError(f"{description} has wrong contents")


def report_fill(cluster: LocalCluster, write: Callable[[Path, int], int]) -> str:
    free_bytes = cluster.get_free_bytes()
    record_count = sum(cluster.run_writers(write))
    time.sleep(IDLE_SECONDS)
    replica_bytes = cluster.get_metadata_bytes() / (2 * cluster.options.fault_tolerance + 1)
    return (f"{record_count} store {record_count * SMALL_WRITE_SIZE / free_bytes:.1%} of the free space, "
            f"with {replica_bytes / record_count:.1f} bytes of metadata each in each replica; "
            f"{cluster.get_free_bytes() / free_bytes:.1%} is still free")


def measure_writes_with_gaps(cluster: LocalCluster) -> str:
    stride = SMALL_WRITE_SIZE + 24

    def write_records(mount: Path, rank: int) -> int:
        with open_descriptor(mount / f"file-{rank}") as descriptor:
            count = repeat_until_full(lambda index: os.pwrite(descriptor, make_record(index), index * stride))
            for index in range(0, count, 100):
                check_contents(os.pread(descriptor, SMALL_WRITE_SIZE, index * stride), make_record(index),
                               f"record {index} of file-{rank}")
        return count

    return report_fill(cluster, write_records)


def measure_small_files(cluster: LocalCluster) -> str:
    def write_files(mount: Path, rank: int) -> int:
        directory = mount / f"directory-{rank}"
        directory.mkdir()
        count = repeat_until_full(lambda index: (directory / f"file-{index}").write_bytes(make_record(index)))
        for index in range(0, count, 100):
            check_contents((directory / f"file-{index}").read_bytes(), make_record(index), f"file-{index}")
        return count

    return report_fill(cluster, write_files)


def measure_overwrites(cluster: LocalCluster) -> str:
    """Overwrites random blocks of files that take 40% of the space, with as many bytes as they have."""
    free_bytes = cluster.get_free_bytes()
    file_size = free_bytes * 4 // 10 // cluster.writer_count // (4 * KIB) * 4 * KIB

    def overwrite_file(mount: Path, rank: int) -> None:
        contents = bytearray(make_record(rank, file_size))
        (mount / str(rank)).write_bytes(contents)
        with open_descriptor(mount / str(rank)) as descriptor:
            for index in range(file_size // (4 * KIB)):
                offset = random.randrange(0, file_size, 4 * KIB)
                contents[offset:offset + 4 * KIB] = block = make_record(index, 4 * KIB)
                os.pwrite(descriptor, block, offset)
        check_contents((mount / str(rank)).read_bytes(), bytes(contents), f"file {rank}")

    cluster.run_writers(overwrite_file)
    ratios = []
    for _ in range(6):
        ratios.append((free_bytes - cluster.get_free_bytes()) / (file_size * cluster.writer_count))
        time.sleep(IDLE_SECONDS)
    return f"used space over size, every {IDLE_SECONDS} s: " + ", ".join(f"{ratio:.2f}" for ratio in ratios)


def measure_appends(cluster: LocalCluster) -> str:
    record = make_record(0, 16 * KIB)
    record_count = cluster.get_free_bytes() // 2 // len(record) // cluster.writer_count

    def append_records(mount: Path, _rank: int) -> None:
        with open_descriptor(mount / "log", os.O_APPEND) as descriptor:
            for _ in range(record_count):
                os.write(descriptor, record)

    cluster.run_writers(append_records)
    cluster.stop()
    cluster.start()
    path = cluster.mounts[0] / "log"
    check_contents(path.read_bytes(), record * record_count * cluster.writer_count, str(path))
    return f"{cluster.count_inline_bytes(path)} of {path.stat().st_size} bytes are inline after an unmount"


def measure_preallocation(cluster: LocalCluster) -> str:
    """Preallocates 40% of the space, fills the rest with data and metadata, and writes the 40%."""
    write_sizes = [SMALL_WRITE_SIZE, 4 * KIB, 17 * KIB, 100_000]
    file_size = cluster.get_free_bytes() * 4 // 10 // cluster.writer_count
    for rank in range(cluster.writer_count):
        with open_descriptor(cluster.mounts[0] / str(rank)) as descriptor:
            os.posix_fallocate(descriptor, 0, file_size)
    with open_descriptor(cluster.mounts[0] / "filler") as descriptor:
        os.write(descriptor, bytes(cluster.get_free_bytes() * 8 // 10))
        for size in (16 * KIB, 100):
            repeat_until_full(lambda index: os.setxattr(descriptor, f"user.{size}.{index}",
                                                        make_record(index, size)))
    free_bytes = cluster.get_free_bytes()

    def write_file(mount: Path, rank: int) -> None:
        size = write_sizes[rank % len(write_sizes)]
        contents = make_record(rank, file_size)
        with open_descriptor(mount / str(rank)) as descriptor:
            for offset in range(0, file_size, size):
                os.pwrite(descriptor, contents[offset:offset + size], offset)
        check_contents((mount / str(rank)).read_bytes(), contents, f"file {rank}")

    cluster.run_writers(write_file)
    return f"wrote {file_size * cluster.writer_count} bytes without ENOSPC, with {free_bytes} bytes free"


CASES = {"writes": measure_writes_with_gaps, "files": measure_small_files, "overwrites": measure_overwrites,
         "appends": measure_appends, "preallocation": measure_preallocation}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--binary", type=Path, default=GYREFS_BINARY)
    parser.add_argument("--directory", default="/dev/shm", help="the parent directory of the clusters")
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--block-servers", type=int, default=6)
    parser.add_argument("--fault-tolerance", type=int, default=2)
    parser.add_argument("--disk-size", default="64MiB")
    return parser.parse_args()


def run_cases(options: argparse.Namespace) -> None:
    for name in options.cases:
        cluster = LocalCluster(options, Path(tempfile.mkdtemp(prefix="gyrefs-", dir=options.directory)))
        try:
            cluster.start()
            print(f"{name}: {CASES[name](cluster)}", flush=True)
        finally:
            cluster.stop()
            run_command("rm", "--recursive", "--one-file-system", cluster.directory)


if __name__ == "__main__":
    run_cases(parse_options())

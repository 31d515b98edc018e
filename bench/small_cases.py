"""The cases with small operations: namespace changes, 4 KiB I/O and locked updates."""

import fcntl
import multiprocessing
import os
import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from commands import BENCH_DIRECTORY, BenchmarkError, Metrics, run_command
from systems import Cluster

PHASE_SECONDS = 1
BLOCK_SIZE = 4096
BLOCK_COUNT = 16384


def repeat_operation(operation: Callable[[int], object], max_count: int = 1 << 30) -> int:
    """Calls operation(index) for PHASE_SECONDS or max_count times, and returns the number of calls."""
    deadline = time.monotonic() + PHASE_SECONDS
    count = 0
    while count < max_count and time.monotonic() < deadline:
        operation(count)
        count += 1
    return count


def run_ranks(tasks: list[Callable[[], int]]) -> tuple[list[int], float]:
    """Runs each task in its own process. Returns their operation counts and the total rate."""
    with multiprocessing.Pool(len(tasks)) as pool:
        start_time = time.monotonic()
        results = [pool.apply_async(task) for task in tasks]
        counts = [result.get() for result in results]
        return counts, sum(counts) / (time.monotonic() - start_time)


def make_directories(cluster: Cluster) -> list[Path]:
    """Creates one directory, and returns its path on each mount."""
    name = f"suite-{random.getrandbits(40)}"
    (cluster.mounts[0] / name).mkdir()
    return [mount / name for mount in cluster.mounts]


def create_files(prefix: str) -> int:
    return repeat_operation(lambda index: os.close(os.open(f"{prefix}{index}", os.O_CREAT | os.O_EXCL)))


def apply_to_files(operation: Callable[[str], object], prefix: str, file_count: int) -> int:
    for index in range(file_count):
        operation(f"{prefix}{index}")
    return file_count


def measure_namespace(mount_count: int | None, cluster: Cluster) -> Metrics:
    """Each rank creates files in one shared directory, calls stat on the next rank's, and unlinks its own."""
    directories = make_directories(cluster)[:mount_count]
    counts, create_rate = run_ranks([partial(create_files, f"{directory}/{rank}-")
                                     for rank, directory in enumerate(directories)])

    def measure_rate(operation: Callable[[str], object], rank_distance: int) -> float:
        owners = [(rank + rank_distance) % len(counts) for rank in range(len(counts))]
        return run_ranks([partial(apply_to_files, operation, f"{directory}/{owner}-", counts[owner])
                          for directory, owner in zip(directories, owners)])[1]

    metrics = {"creates_per_second": create_rate, "stats_per_second": measure_rate(os.stat, 1),
               "unlinks_per_second": measure_rate(os.unlink, 0)}
    directories[0].rmdir()
    return metrics


def measure_extraction(cluster: Cluster) -> Metrics:
    """Extracts this repository's src directory with tar, and compares it on another mount."""
    archive = cluster.directory.with_name("source.tar")
    run_command("tar", "--create", "--file", archive, "--directory", BENCH_DIRECTORY.parent, "src")
    entry_count = len(run_command("tar", "--list", "--file", archive).splitlines())
    directories = make_directories(cluster)
    start_time = time.monotonic()
    run_command("tar", "--extract", "--file", archive, "--directory", directories[0])
    rate = entry_count / (time.monotonic() - start_time)
    run_command("diff", "--recursive", BENCH_DIRECTORY.parent / "src", directories[-1] / "src")
    run_command("rm", "--recursive", directories[0])
    return {"files_per_second": rate}


def measure_small_io(cluster: Cluster) -> Metrics:
    """One process overwrites blocks of a 64 MiB file, with a final fsync. Another mount reads them."""
    directories = make_directories(cluster)
    contents = bytearray(random.randbytes(BLOCK_COUNT * BLOCK_SIZE))
    (directories[0] / "file").write_bytes(contents)

    def write_block(descriptor: int, offset: int) -> None:
        contents[offset:offset + BLOCK_SIZE] = block = os.urandom(16) * (BLOCK_SIZE // 16)
        os.pwrite(descriptor, block, offset)

    def read_block(descriptor: int, offset: int) -> None:
        if os.pread(descriptor, BLOCK_SIZE, offset) != contents[offset:offset + BLOCK_SIZE]:
            raise BenchmarkError(f"wrong block at offset {offset}")

    def measure_rate(directory: Path, operation: Callable[[int, int], None], offsets: list[int]) -> float:
        with open(directory / "file", "r+b", buffering=0) as file:
            start_time = time.monotonic()
            count = repeat_operation(lambda index: operation(file.fileno(), offsets[index]), len(offsets))
            os.fsync(file.fileno())
            return count / (time.monotonic() - start_time)

    sequential_offsets = list(range(0, len(contents), BLOCK_SIZE))
    random_offsets = random.sample(sequential_offsets, BLOCK_COUNT)
    middle_directory = directories[len(directories) // 2]
    metrics = {"sequential_writes_per_second": measure_rate(directories[0], write_block, sequential_offsets),
               "random_writes_per_second": measure_rate(directories[0], write_block, random_offsets),
               "sequential_reads_per_second": measure_rate(directories[-1], read_block, sequential_offsets),
               "random_reads_per_second": measure_rate(middle_directory, read_block, random_offsets)}
    run_command("rm", "--recursive", directories[0])
    return metrics


def increment_counter(path: Path) -> int:
    def increment(_: int) -> None:
        fcntl.lockf(file, fcntl.LOCK_EX, 8)
        value = int.from_bytes(os.pread(file.fileno(), 8, 0), "little")
        os.pwrite(file.fileno(), (value + 1).to_bytes(8, "little"), 0)
        fcntl.lockf(file, fcntl.LOCK_UN, 8)

    with open(path, "r+b", buffering=0) as file:
        return repeat_operation(increment)


def measure_locked_updates(mount_count: int | None, cluster: Cluster) -> Metrics:
    """Each rank increments one shared counter under an fcntl lock."""
    paths = [directory / "counter" for directory in make_directories(cluster)]
    paths[0].write_bytes(bytes(8))
    counts, rate = run_ranks([partial(increment_counter, path) for path in paths[:mount_count]])
    value = int.from_bytes(paths[-1].read_bytes(), "little")
    run_command("rm", "--recursive", paths[0].parent)
    if value != sum(counts):
        raise BenchmarkError(f"the counter is {value} after {sum(counts)} increments")
    return {"per_second": rate}

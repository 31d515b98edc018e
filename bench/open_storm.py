"""The start of a job: all ranks create and open one checkpoint and one log at once, and write to both."""

import multiprocessing
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from pathlib import Path

from commands import BenchmarkError

RECORD_SIZE = 64
THREAD_STACK_SIZE = 256 * 1024

# Of one rank: the monotonic time at which it has opened both files, and that at which it has closed them.
RankTimes = tuple[float, float]


@dataclass
class Job:
    """Runs one process for each mount, with one thread for each rank."""

    mounts: list[Path]
    ranks_per_mount: int
    step_count: int
    write_size: int

    def get_rank_count(self) -> int:
        return len(self.mounts) * self.ranks_per_mount

    def make_region(self, rank: int) -> bytes:
        return bytes([1 + rank % 255]) * self.write_size

    @staticmethod
    def make_record(rank: int) -> bytes:
        return b"%*d\n" % (RECORD_SIZE - 1, rank)

    def run_rank(self, rank: int, ready: threading.Semaphore, start_descriptor: int) -> RankTimes:
        mount = self.mounts[rank // self.ranks_per_mount]
        ready.release()
        os.read(start_descriptor, 1)
        checkpoint = os.open(mount / "storm", os.O_CREAT | os.O_RDWR, 0o644)
        log = os.open(mount / "storm.log", os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
        open_time = time.monotonic()
        for step in range(self.step_count):
            offset = (step * self.get_rank_count() + rank) * self.write_size
            os.pwrite(checkpoint, self.make_region(rank), offset)
            os.write(log, self.make_record(rank))
        os.close(checkpoint)
        os.close(log)
        return open_time, time.monotonic()

    def run_mount(self, mount_index: int, all_ready: Barrier, start_pipe: tuple[int, int],
                  results: "SimpleQueue[list[RankTimes] | OSError]") -> None:
        os.close(start_pipe[1])
        threading.stack_size(THREAD_STACK_SIZE)
        ready = threading.Semaphore(0)
        ranks = range(mount_index * self.ranks_per_mount, (mount_index + 1) * self.ranks_per_mount)
        with ThreadPoolExecutor(len(ranks)) as executor:
            futures = [executor.submit(self.run_rank, rank, ready, start_pipe[0]) for rank in ranks]
            for _ in ranks:
                ready.acquire()
            all_ready.wait()
        try:
            results.put([future.result() for future in futures])
        except OSError as error:
            results.put(error)

    def run_ranks(self) -> list[RankTimes]:
        """Returns the times since the start, in no particular order."""
        all_ready = multiprocessing.Barrier(len(self.mounts) + 1, timeout=120)
        results: "SimpleQueue[list[RankTimes] | OSError]" = multiprocessing.SimpleQueue()
        start_pipe = os.pipe()
        processes = [
            multiprocessing.Process(target=self.run_mount, args=(index, all_ready, start_pipe, results),
                                    daemon=True) for index in range(len(self.mounts))]
        for process in processes:
            process.start()
        all_ready.wait()
        start_time = time.monotonic()
        for descriptor in start_pipe:
            os.close(descriptor)
        mount_results = [results.get() for _ in processes]
        for process in processes:
            process.join()
        times = []
        for result in mount_results:
            if isinstance(result, OSError):
                raise BenchmarkError(f"a rank failed: {result}")
            times += [(open_time - start_time, close_time - start_time) for open_time, close_time in result]
        return times

    def verify_and_remove_files(self) -> None:
        ranks = range(self.get_rank_count())
        checkpoint, log = self.mounts[0] / "storm", self.mounts[0] / "storm.log"
        if checkpoint.read_bytes() != b"".join(map(self.make_region, ranks)) * self.step_count:
            raise BenchmarkError(f"{checkpoint} has wrong contents")
        expected_records = sorted(list(map(self.make_record, ranks)) * self.step_count)
        if sorted(log.read_bytes().splitlines(keepends=True)) != expected_records:
            raise BenchmarkError(f"{log} has wrong records")
        checkpoint.unlink()
        log.unlink()


def measure_open_storm(job: Job) -> None:
    open_times, close_times = map(sorted, zip(*job.run_ranks()))
    print(f"open storm of {len(job.mounts)} x {job.ranks_per_mount} ranks: "
          f"median open {open_times[len(open_times) // 2]:.2f} s, last open {open_times[-1]:.2f} s, "
          f"last close {close_times[-1]:.2f} s", flush=True)
    job.verify_and_remove_files()

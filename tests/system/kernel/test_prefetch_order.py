"""Queued writes are prefetched in the order in which the kernel grants the inode lock."""

import json
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, open_descriptor, wait_until

REGION_SIZE = MIB + 17
RANK_COUNT = 8
COPY_COUNT = 2
BLOCK_SERVERS = [f"block-server-{index}" for index in range(3)]


def get_count(path, name):
    return json.loads(os.getxattr(path.parent, "system.gyrefs.statistics")).get(name, 0)


def is_blocked_in_write(thread_id):
    directory = Path(f"/proc/self/task/{thread_id}")
    arguments = (directory / "syscall").read_text().split()
    return arguments[3:4] == [hex(REGION_SIZE)] and "State:\tD" in (directory / "status").read_text()


@pytest.mark.skipif(not os.path.exists("/proc/self/sched"), reason="the kernel shows no block times")
def test_memory_for_copies_goes_to_the_next_holders_of_the_inode_lock(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="60s",
                           write_prefetch_size=f"{COPY_COUNT * REGION_SIZE}B")
    path, watcher_path = cluster.get_paths("file")
    path.write_bytes(b"")
    regions = [bytearray(random.randbytes(REGION_SIZE)) for _ in range(RANK_COUNT)]
    start_events = [threading.Event() for _ in regions]
    thread_ids = {}
    # On one processor, stolen time cannot change the order of the block times.
    processor = min(os.sched_getaffinity(0))

    def run_rank(rank):
        os.sched_setaffinity(0, {processor})
        with open_descriptor(path, os.O_RDWR) as descriptor:
            thread_ids[rank] = threading.get_native_id()
            start_events[rank].wait()
            return os.pwrite(descriptor, regions[rank], 2 + rank * REGION_SIZE)

    with (open_descriptor(watcher_path, os.O_RDONLY), open_descriptor(path, os.O_WRONLY) as descriptor,
          ThreadPoolExecutor(RANK_COUNT + 1) as executor):
        # This takes the metanode role, which the open of the watcher may have got.
        os.fchmod(descriptor, 0o600)
        os.pwrite(descriptor, b"x", 0)
        results = []
        try:
            # The order of the opens and of the thread ids is the reverse of that of the writes.
            for rank in reversed(range(RANK_COUNT)):
                results.append(executor.submit(run_rank, rank))
                wait_until(lambda: rank in thread_ids)
            notice_count = get_count(path, "size_notice_count")
            cluster.pause("node-1")
            # This write holds the inode lock, and is too small to start the inspections.
            small_write = executor.submit(os.pwrite, descriptor, b"y", 1)
            wait_until(lambda: get_count(path, "size_notice_count") > notice_count)
            for rank, event in enumerate(start_events):
                event.set()
                wait_until(lambda: is_blocked_in_write(thread_ids[rank]))
            cluster.pause(*BLOCK_SERVERS)
            cluster.resume("node-1")
            wait_until(lambda: get_count(path, "prepared_write_count") == COPY_COUNT)
            # Rank 0 has the lock. A copy of one of these regions would now be unused.
            for region in regions[1 + COPY_COUNT:]:
                region[0] ^= 0xff
        finally:
            for event in start_events:
                event.set()
            cluster.resume("node-1", *BLOCK_SERVERS)
        assert small_write.result() == 1
        assert [result.result() for result in results] == [REGION_SIZE] * RANK_COUNT
    assert watcher_path.read_bytes() == b"xy" + b"".join(regions)
    assert get_count(path, "unused_prepared_write_count") == 0

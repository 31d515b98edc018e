"""The payloads of the writes that wait for the kernel's inode lock are stored ahead of their requests."""

import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from harness import MIB, open_descriptor, run_concurrently, wait_until

pytestmark = pytest.mark.sanitizer
REGION_SIZE = MIB + 17
BLOCK_SERVERS = [f"block-server-{index}" for index in range(3)]


def get_count(path, name):
    """Starts no process, because that would close the inherited descriptors, and so wait for their locks."""
    return json.loads(os.getxattr(path.parent, "system.gyrefs.statistics")).get(name, 0)


def write_at_offset(descriptor, data, offset):
    return os.pwrite(descriptor, data, offset)


def write_at_position(descriptor, data, offset):
    os.lseek(descriptor, offset, os.SEEK_SET)
    return os.write(descriptor, data)


def write_vector(descriptor, data, offset):
    return os.pwritev(descriptor, [memoryview(data)[:1000], memoryview(data)[1000:]], offset)


@pytest.mark.parametrize("request_size", ["32MiB", "128KiB"])
def test_queued_write_uses_its_stored_payload_only_if_its_buffer_is_unchanged(make_cluster, request_size):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="60s",
                           fuse_request_size=request_size)
    path, watcher_path = cluster.get_paths("file")
    path.write_bytes(b"")
    write_functions = [write_at_offset, write_at_offset, write_at_position, write_vector, write_at_offset]
    regions = [bytearray(random.randbytes(REGION_SIZE)) for _ in write_functions]
    all_opened = threading.Barrier(len(regions) + 1)
    start_events = [threading.Event() for _ in regions]

    def run_rank(rank):
        with open_descriptor(path, os.O_RDWR) as descriptor:
            all_opened.wait()
            start_events[rank].wait()
            return write_functions[rank](descriptor, regions[rank], (len(regions) - 1 - rank) * REGION_SIZE)

    with open_descriptor(watcher_path, os.O_RDONLY), ThreadPoolExecutor(len(regions)) as executor:
        # The first write then waits for no token of the paused node, but only for its answer to the size.
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            # This takes the metanode role, which a new file inherits from its directory.
            os.fchmod(descriptor, 0o600)
            os.pwrite(descriptor, b"x", 0)
        results = executor.map(run_rank, range(len(regions)))
        all_opened.wait()
        notice_count = get_count(path, "size_notice_count")
        cluster.pause("node-1")
        try:
            start_events[0].set()
            wait_until(lambda: get_count(path, "size_notice_count") > notice_count)
            for event in start_events:
                event.set()
            wait_until(lambda: get_count(path, "prepared_write_count") == len(regions) - 1)
            regions[-1][-1] ^= 0xff
            # The other writes end below the size that the first has set. Their payloads must outlast a stall.
            cluster.pause(*BLOCK_SERVERS)
            cluster.resume("node-1")
            time.sleep(1.5)
        finally:
            for event in start_events:
                event.set()
            cluster.resume("node-1", *BLOCK_SERVERS)
        assert list(results) == [REGION_SIZE] * len(regions)
    assert watcher_path.read_bytes() == b"".join(reversed(regions))
    assert get_count(path, "unused_prepared_write_count") == 1


def test_ranks_that_reuse_their_buffers_extend_one_file_from_two_mounts(make_cluster):
    rank_count, step_count = 8, 6
    cluster = make_cluster(nodes=2, managers=1, block_servers=3)
    paths = cluster.get_paths("file")
    contents = random.randbytes(rank_count * step_count * REGION_SIZE)

    def run_rank(rank):
        buffer = bytearray(REGION_SIZE)
        with open_descriptor(paths[rank % 2], os.O_RDWR | os.O_CREAT) as descriptor:
            for offset in range(rank * REGION_SIZE, len(contents), rank_count * REGION_SIZE):
                buffer[:] = contents[offset:offset + REGION_SIZE]
                assert os.pwrite(descriptor, buffer, offset) == REGION_SIZE

    run_concurrently([partial(run_rank, rank) for rank in range(rank_count)])
    assert paths[0].read_bytes() == contents

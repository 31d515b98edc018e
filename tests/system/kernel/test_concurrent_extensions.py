"""Another node extends a file during a write."""

import ctypes
import functools
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently
from system_calls import LIBC, open_on_failing_node

RECORD_SIZE = 4 * KIB
# After this time, an extension returns without waiting for the agent of the other node.
INODE_LOCK_TIMEOUT_SECONDS = 1


def overwrite_record(descriptor, record_index):
    """Unlike os.pwrite, does not repeat a call that fails with EINTR."""
    record, offset = b"n" * RECORD_SIZE, record_index * RECORD_SIZE
    assert LIBC.pwrite(descriptor, record, ctypes.c_size_t(RECORD_SIZE), ctypes.c_long(offset)) == RECORD_SIZE
    assert os.pread(descriptor, RECORD_SIZE, offset) == record


def check_after_concurrent_extensions(file_paths, check_call):
    """Calls `check_call` with the local descriptor, the index of the first of two records, and their path."""
    checked_count = 0
    for file_index in range(100):
        local, remote = (path.with_name(str(file_index)) for path in file_paths)
        with open_descriptor(local) as descriptor, open_descriptor(remote) as extender:
            start_time = time.monotonic()
            run_concurrently([functools.partial(os.pwrite, descriptor, b"l" * RECORD_SIZE, 0),
                              functools.partial(os.pwrite, extender, b"r" * 2 * RECORD_SIZE, RECORD_SIZE)])
            if time.monotonic() - start_time < INODE_LOCK_TIMEOUT_SECONDS:
                check_call(descriptor, 1, remote)
                checked_count += 1
    assert checked_count >= 10


@pytest.fixture
def paths(make_cluster):
    """One file through two nodes."""
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB").get_paths("file")


def test_overwrite_succeeds_after_a_concurrent_extension(paths):
    check_after_concurrent_extensions(
        paths, lambda descriptor, record_index, remote: overwrite_record(descriptor, record_index + 1))


def test_ftruncate_succeeds_after_a_concurrent_extension(paths):
    def remove_remote_records(descriptor, record_index, remote):
        assert LIBC.ftruncate(descriptor, ctypes.c_long(record_index * RECORD_SIZE)) == 0
        assert remote.stat().st_size == record_index * RECORD_SIZE

    check_after_concurrent_extensions(paths, remove_remote_records)


def test_split_append_keeps_a_remote_record_at_the_end_of_its_first_request(paths):
    local, remote = paths
    # Each buffer takes one of the pages of a request of 128 KiB.
    request_buffers = [b"l" * 8] * (128 * KIB // mmap.PAGESIZE)
    record = b"r" * RECORD_SIZE

    def append_buffers():
        os.pwritev(descriptor, request_buffers * 2, 0, os.RWF_APPEND)

    with open_descriptor(local) as descriptor, open_descriptor(remote) as extender:
        for _ in range(100):
            offset = os.fstat(extender).st_size + sum(map(len, request_buffers))
            run_concurrently([append_buffers, functools.partial(os.pwrite, extender, record, offset)])
            assert os.pread(extender, RECORD_SIZE, offset) == record


def is_disjoint_overwrite_blocked(cluster, local):
    """Returns whether a write at offset 0 of `local` waits for the paused node-1, which wrote at 16 MiB."""
    extender_path, paused_path, _ = cluster.get_paths(local.name)
    with (open_on_failing_node(extender_path, os.O_WRONLY | os.O_CREAT) as extender,
          open_on_failing_node(local, os.O_RDWR) as descriptor,
          open_on_failing_node(paused_path, os.O_WRONLY) as paused_descriptor,
          ThreadPoolExecutor(3) as executor):

        def submit_write(target, offset):
            return executor.submit(os.pwrite, target, b"x", offset)

        writes = [(extender, 64 * MIB), (descriptor, 0), (paused_descriptor, 16 * MIB)]
        for target, offset in writes * 2 + writes[:1]:
            assert submit_write(target, offset).exception() is None
        try:
            cluster.pause("node-1")
            wait([submit_write(descriptor, 16 * MIB)], timeout=0.2)
            if wait([submit_write(extender, 64 * MIB + 1)], timeout=1).not_done:
                # The extension itself waits for node-1, so no raise of the cached size has started.
                return False
            time.sleep(0.2)
            return bool(wait([submit_write(descriptor, 0)], timeout=5).not_done)
        finally:
            cluster.resume("node-1")


def test_disjoint_overwrite_does_not_wait_for_a_paused_node_after_a_remote_extension(make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1, lease_duration="10s")
    local = cluster.mounts[-1]
    for index in range(4):
        assert not is_disjoint_overwrite_blocked(cluster, local / f"file-{index}")


def test_overwrite_at_the_end_of_the_last_write_succeeds(paths):
    check_after_concurrent_extensions(
        paths, lambda descriptor, record_index, remote: overwrite_record(descriptor, record_index))

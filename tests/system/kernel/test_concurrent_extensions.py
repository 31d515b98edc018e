"""Another node extends a file during a write of a caller outside the daemon's PID namespace."""

import ctypes
import functools
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import foreign_truncation_support
import pytest
from concurrent_extensions_support import RECORD_SIZE, check_after_concurrent_extensions, overwrite_record
from fuse_lifecycle_support import MAX_PAGES_LIMIT
from harness import KIB, MIB, mount_in_pid_namespace, open_descriptor, run_concurrently
from system_calls import LIBC, open_on_failing_node

paths = foreign_truncation_support.paths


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


def test_overwrite_at_the_end_of_a_write_that_cannot_fill_a_request_succeeds(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="32MiB")
    limit_path = Path(MAX_PAGES_LIMIT)
    if not limit_path.exists() or int(limit_path.read_text()) <= RECORD_SIZE:
        pytest.skip("fs.fuse.max_pages_limit is so low that the buffers of one record can fill a request")
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local:
        check_after_concurrent_extensions(
            (local / "file", cluster.mounts[0] / "file"),
            lambda descriptor, record_index, remote: overwrite_record(descriptor, record_index))


def is_disjoint_overwrite_blocked(cluster, local):
    """Returns whether a write at offset 0 of `local` waits for the paused node-1, which wrote at 16 MiB."""
    extender_path, paused_path = cluster.get_paths(local.name)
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


def test_disjoint_overwrite_does_not_wait_for_a_paused_node_after_a_remote_extension(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration="10s")
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local:
        for index in range(4):
            assert not is_disjoint_overwrite_blocked(cluster, local / f"file-{index}")

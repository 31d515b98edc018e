"""Another node extends a file during a write of a caller outside the daemon's PID namespace."""

import ctypes
import functools
import mmap
import os
import time

from harness import KIB, open_descriptor, run_concurrently
from system_calls import LIBC
from test_foreign_truncation import paths  # noqa: F401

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


def test_overwrite_succeeds_after_a_concurrent_extension(paths):  # noqa: F811
    check_after_concurrent_extensions(
        paths, lambda descriptor, record_index, remote: overwrite_record(descriptor, record_index + 1))


def test_ftruncate_succeeds_after_a_concurrent_extension(paths):  # noqa: F811
    def remove_remote_records(descriptor, record_index, remote):
        assert LIBC.ftruncate(descriptor, ctypes.c_long(record_index * RECORD_SIZE)) == 0
        assert remote.stat().st_size == record_index * RECORD_SIZE

    check_after_concurrent_extensions(paths, remove_remote_records)


def test_split_append_keeps_a_remote_record_at_the_end_of_its_first_request(paths):  # noqa: F811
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

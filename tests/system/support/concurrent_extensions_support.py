"""Helpers that test_concurrent_extensions.py shares with other test modules."""

import ctypes
import functools
import os
import time

from harness import KIB, open_descriptor, run_concurrently
from system_calls import LIBC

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

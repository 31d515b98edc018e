"""Helpers that test_fuse_io_uring.py shares with other test modules."""

import ctypes
import errno
import os

from harness import KIB, open_descriptor, run_concurrently
from system_calls import IORING_OP_READ, IORING_OP_WRITE, Ring, get_address, make_ring_entry, submit_io_uring

REMOTE_DATA = b"remote data\n"
LOCAL_DATA = ctypes.create_string_buffer(b"local\n", 6)


def make_read(descriptor, buffer, offset=0, entry_flags=0):
    return make_ring_entry(IORING_OP_READ, descriptor, offset, get_address(buffer), len(buffer), 0,
                           entry_flags)


def make_write(descriptor, buffer, offset=0, flags=0, entry_flags=0):
    return make_ring_entry(IORING_OP_WRITE, descriptor, offset, get_address(buffer), len(buffer), flags,
                           entry_flags)


def check_reads_of_a_growing_file(cluster):
    local, remote = cluster.get_paths("file")
    buffer = ctypes.create_string_buffer(64 * KIB)
    with open_descriptor(local) as reader, open_descriptor(remote) as writer:

        def replace_contents():
            for size in range(1, 600):
                os.pwrite(writer, bytes([size % 256]) * size, 0)

        def check_contents():
            size = submit_io_uring(False, reader, buffer, len(buffer), 0)
            assert size >= 0 and buffer[:size] == bytes([size % 256]) * size

        run_concurrently([replace_contents], [check_contents])


def check_overwrites_with_reused_entries(ring, descriptor, path):
    """Overwrites 96 bytes with 16 entries. `ring` has room for 8."""
    entries = [make_write(descriptor, LOCAL_DATA, offset) for offset in range(0, 96, 6)]
    ring.submit_entries(*entries[:8])
    assert ring.run_entries(*entries[8:]) == [6] * 16
    assert path.read_bytes() == LOCAL_DATA.raw * 16


def append_after_remote_hole(cluster):
    """Returns the results of an RWF_APPEND beside a finished write of its buffer, and of a retry on EINTR."""
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as ring:
        ring.run_entries(make_write(descriptor, LOCAL_DATA))
        os.ftruncate(descriptor, 0)
        os.truncate(remote, 100)
        append = make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)
        results = ring.run_entries(append)
        return results + ring.run_entries(append) if results == [-errno.EINTR] else results

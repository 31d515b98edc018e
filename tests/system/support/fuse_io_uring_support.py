"""Helpers of the io_uring tests."""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, open_descriptor, run_concurrently
from system_calls import (IORING_OP_NOP, IORING_OP_READ, IORING_OP_WRITE, IOSQE_IO_HARDLINK, Ring,
                          get_address, make_ring_entry, submit_io_uring)

REMOTE_DATA = b"remote data\n"
LOCAL_DATA = ctypes.create_string_buffer(b"local\n", 6)


def make_read(descriptor, buffer, offset=0, entry_flags=0):
    return make_ring_entry(IORING_OP_READ, descriptor, offset, get_address(buffer), len(buffer), 0,
                           entry_flags)


def make_write(descriptor, buffer, offset=0, flags=0, entry_flags=0):
    return make_ring_entry(IORING_OP_WRITE, descriptor, offset, get_address(buffer), len(buffer), flags,
                           entry_flags)


def run_after_reuse_of_slot(entry):
    """Returns the result of `entry`, which starts after other entries have replaced it in the queue."""
    reader, writer = os.pipe()
    buffer = ctypes.create_string_buffer(1)
    with Ring(2) as ring:
        ring.submit_entries(make_read(reader, buffer, 0, IOSQE_IO_HARDLINK), entry)
        ring.submit_entries(*[make_ring_entry(IORING_OP_NOP, -1, 0)] * 2)
        os.close(writer)
        results = ring.wait_for_results()
    os.close(reader)
    return results[1]


def run_with_protected_queue(*entries, hides_descriptor=False):
    """Returns the results of `entries`. As on older kernels, process_vm_readv cannot read their queue."""
    with Ring() as ring:
        if hides_descriptor:
            ring.hide_descriptor()
        ring.queue_entries(*entries)
        ring.protect_entries()
        return ring.run_entries()


def run_with_unreadable_queue(*entries):
    """The daemon can neither read nor map the queue, as before Linux 5.12."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(run_with_protected_queue, *entries, hides_descriptor=True).result()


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

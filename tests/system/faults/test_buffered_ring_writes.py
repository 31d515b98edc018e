"""The kernel sends no FLUSH when io_uring closes a direct descriptor."""

import ctypes
import os
import struct

from buffered_files_support import BLOCK_SIZE, WRITE_BUFFER_SIZE, write_until_buffered
from harness import KIB, open_descriptor
from system_calls import IORING_OP_WRITE, Ring, get_address, make_ring_entry

IORING_OP_CLOSE = 19
IOSQE_FIXED_FILE = 1


def test_close_of_a_direct_descriptor_makes_buffered_writes_durable(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, flush_interval="10s",
                           write_buffer_size=WRITE_BUFFER_SIZE)
    os.setxattr(cluster.mounts[0], "system.gyrefs.write_mode", b"buffered")
    local, remote = cluster.get_paths("file")
    record = ctypes.create_string_buffer(b"r" * 4 * KIB, 4 * KIB)
    with Ring(entry_count=16) as ring:
        with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor:
            offset = write_until_buffered(cluster.mounts[0], descriptor) * BLOCK_SIZE
            assert cluster.get_stats(0)["buffered_write_count"] > 0
            assert ring.library.io_uring_register_files(ring.ring, (ctypes.c_int * 1)(descriptor), 1) == 0
        for index in range(10):
            ring.run_entries(make_ring_entry(IORING_OP_WRITE, 0, offset + index * len(record),
                                             get_address(record), len(record), entry_flags=IOSQE_FIXED_FILE))
        # Ring cannot set file_index, which is the slot plus 1.
        close_entry = make_ring_entry(IORING_OP_CLOSE, 0, 0) + struct.pack("Q4xi16x", ring.submitted_count, 1)
        ctypes.memmove(ring.library.io_uring_get_sqe(ring.ring), close_entry, len(close_entry))
        ring.submitted_count += 1
        assert ring.run_entries() == [0]
        cluster.kill("node-0")
    assert remote.read_bytes() == b"b" * offset + record.raw * 10

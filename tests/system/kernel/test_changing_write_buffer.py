"""The buffer of a system call can change after the kernel has copied it into the request."""

import ctypes
import os

from harness import KIB, MIB, open_descriptor, run_concurrently
from system_calls import IORING_OP_READ, IORING_OP_WRITE, LIBC, Ring, get_address, make_ring_entry


def test_process_with_an_io_uring_queue_writes_a_changing_buffer(make_cluster):
    cluster = make_cluster(nodes=1, fuse_request_size="1MiB")
    path = cluster.mounts[0] / "file"
    buffer = ctypes.create_string_buffer(2 * MIB)
    with (Ring() as ring, open_descriptor("/dev/zero", os.O_RDONLY) as source,
          open_descriptor(path) as descriptor, open_descriptor(path, os.O_WRONLY | os.O_APPEND) as appender):
        assert ring.run_entries(make_ring_entry(IORING_OP_READ, source, 0, get_address(buffer), 16)) == [16]

        def write_buffer():
            for _ in range(50):
                assert os.pwrite(descriptor, memoryview(buffer)[:4 * KIB], 0) == 4 * KIB
            for _ in range(3):
                assert os.write(appender, buffer) == len(buffer)

        run_concurrently([write_buffer], [lambda: LIBC.getrandom(buffer, ctypes.c_size_t(8), 0)])
    assert path.stat().st_size == 4 * KIB + 3 * len(buffer)


def test_finished_entry_with_the_same_buffer_does_not_fail_a_write(make_cluster):
    path = make_cluster(nodes=1).mounts[0] / "file"
    buffer = ctypes.create_string_buffer(4 * KIB)
    size = len(buffer)
    with Ring() as ring, open_descriptor(path) as descriptor:
        append = make_ring_entry(IORING_OP_WRITE, descriptor, 0, get_address(buffer), size, os.RWF_APPEND)
        assert ring.run_entries(append) == [size]

        def write_buffer():
            for _ in range(1000):
                assert LIBC.pwrite(descriptor, buffer, ctypes.c_size_t(size), ctypes.c_int64(0)) == size

        def toggle_first_byte():
            for value in (1, 2):
                LIBC.memset(buffer, value, ctypes.c_size_t(1))

        run_concurrently([write_buffer], [toggle_first_byte])
    assert path.stat().st_size == size

"""io_uring's continuation of a short read, and new reads that have its offset and size."""

import ctypes
import errno
import os
import subprocess
import sys

import pytest
from fuse_io_uring_support import (check_reads_of_a_growing_file, make_read, run_with_protected_queue,
                                   run_with_unreadable_queue)
from harness import KIB, make_command, open_descriptor, run_concurrently
from system_calls import IORING_OP_READV, Ring, get_address, make_vector, submit_io_uring, submit_ring_entry

REQUEST_SIZE = 128 * KIB
# Executes argv[1:] under a seccomp filter with which io_uring_setup fails with ENOSYS.
NO_IO_URING_PROGRAM = """
import ctypes, errno, os, struct, sys
LOAD_NUMBER, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
SYS_IO_URING_SETUP, RET_ERRNO, RET_ALLOW = 425, 0x50000, 0x7fff0000
PR_SET_SECCOMP, MODE_FILTER = 22, 2
instructions = [(LOAD_NUMBER, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, SYS_IO_URING_SETUP),
                (RETURN, 0, 0, RET_ERRNO | errno.ENOSYS), (RETURN, 0, 0, RET_ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
program = struct.pack("HP", len(instructions), ctypes.addressof(code))
assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, MODE_FILTER, program, 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="128KiB")


@pytest.mark.parametrize("sizes", [(4096, 3996), (REQUEST_SIZE, REQUEST_SIZE)], ids=["remainder", "full"])
def test_read_at_the_previous_end_of_a_rewritten_file_succeeds(cluster, sizes):
    if cluster.has_ring_offset_defect():
        pytest.skip("with the offset defect, every possible continuation is refused")
    first_size, second_size = sizes
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        os.pwrite(descriptor, b"a" * 100, 0)
        for _ in range(3):
            buffer = ctypes.create_string_buffer(first_size)
            assert submit_io_uring(False, descriptor, buffer, first_size, 0) == 100
        os.pwrite(descriptor, b"b" * 150, 0)
        for _ in range(3):
            buffer = ctypes.create_string_buffer(second_size)
            assert submit_io_uring(False, descriptor, buffer, second_size, 100) == 50
            assert buffer.value == b"b" * 50


@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT], ids=["buffered", "direct"])
@pytest.mark.parametrize("sizes", [(100, 95, 95), (2 * REQUEST_SIZE,) * 3], ids=["small", "large"])
def test_overlapping_reads_without_entries_end_at_the_end_of_the_file(cluster, sizes, open_flags):
    """With the offset defect, the later entries equal the continuation of the first, and may be refused."""
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"first")
    buffers = [ctypes.create_string_buffer(size) for size in sizes]
    # The daemon finds only the empty queue, as if the entries had been replaced.
    with open_descriptor(path, os.O_RDONLY | open_flags) as descriptor, Ring():
        # A repeated read at the file position would be taken for one with the offset -1.
        os.lseek(descriptor, 1, os.SEEK_SET)
        results = run_with_unreadable_queue(*(make_read(descriptor, buffer) for buffer in buffers))
    expected_outcomes = {(5, b"first")}
    if cluster.has_ring_offset_defect(open_flags):
        expected_outcomes.add((-errno.EINTR, b""))
    assert 5 in results
    assert {(result, buffer.value) for result, buffer in zip(results, buffers)} <= expected_outcomes


@pytest.mark.parametrize("is_protected", [False, True], ids=["readable", "protected"])
def test_first_overlapping_reads_of_a_ring_end_at_the_end_of_the_file(cluster, is_protected):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"first")
    buffers = [ctypes.create_string_buffer(size) for size in (100, 95, 95)]
    with open_descriptor(path, os.O_RDONLY | os.O_DIRECT) as descriptor:
        entries = [make_read(descriptor, buffer) for buffer in buffers]
        if is_protected:
            results = run_with_protected_queue(*entries)
        else:
            with Ring() as ring:
                results = ring.run_entries(*entries)
    assert set(results) <= {5, -errno.EINTR}


def test_read_across_the_end_is_atomic_without_a_kernel_probe(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    cluster.terminate("node-0")
    subprocess.run([sys.executable, "-c", NO_IO_URING_PROGRAM,
                    *make_command("cluster", "start", cluster.directory, "node-0")], check=True)
    cluster.run_command("status")
    assert "cannot probe the kernel" in cluster.read_logs()["node-0"]
    check_reads_of_a_growing_file(cluster)


def test_io_uring_read_of_many_buffers_across_the_end_shows_one_write(make_cluster):
    """The first request has at least 16 buffers, so it includes the truncated end."""
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")
    if cluster.has_ring_offset_defect():
        pytest.skip("with the offset defect, every possible continuation is refused")
    local, remote = cluster.get_paths("file")
    buffers = [ctypes.create_string_buffer(250) for _ in range(50)]
    vector = make_vector(buffers)

    def replace_contents():
        for version in range(1, 256):
            os.pwrite(writer, bytes([version]) * 12500, 0)
            os.ftruncate(writer, 3000)

    def read_versions():
        size = submit_ring_entry(IORING_OP_READV, reader, 0, get_address(vector), len(buffers))
        version_counts.add(len(set(b"".join(buffers[:16])[:max(size, 0)])))

    version_counts = set()
    with open_descriptor(local) as reader, open_descriptor(remote) as writer:
        run_concurrently([replace_contents], [read_versions])
    assert version_counts <= {0, 1}

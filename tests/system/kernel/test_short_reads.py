"""io_uring's continuation of a short read, and new reads that have its offset and size."""

import ctypes
import os
import subprocess
import sys

import pytest
from fuse_io_uring_support import check_reads_of_a_growing_file
from harness import KIB, make_command, open_descriptor, run_concurrently
from large_ring_calls_support import IORING_OP_READV
from short_reads_support import check_read_at_the_previous_end, read_with_io_uring
from system_calls import LIBC, get_address, make_vector, submit_ring_entry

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


def read_with_pread(descriptor, buffer, offset):
    """Unlike os.pread, it does not repeat the call after EINTR."""
    return LIBC.pread(descriptor, buffer, ctypes.c_size_t(len(buffer)), ctypes.c_int64(offset))


@pytest.mark.parametrize("sizes", [(4096, 3996), (REQUEST_SIZE, REQUEST_SIZE)], ids=["remainder", "full"])
@pytest.mark.parametrize("read_data", [read_with_io_uring, read_with_pread])
def test_read_at_the_previous_end_of_a_rewritten_file_succeeds(cluster, read_data, sizes):
    if cluster.has_ring_offset_defect():
        pytest.skip("with the offset defect, every possible continuation is refused")
    if read_data is read_with_pread:
        cluster.restart_without_tracing("node-0")
    check_read_at_the_previous_end(cluster.mounts[0] / "file", read_data, *sizes)


def test_read_across_the_end_is_atomic_without_a_kernel_probe(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    cluster.terminate("node-0")
    subprocess.run([sys.executable, "-c", NO_IO_URING_PROGRAM,
                    *make_command("cluster", "start", cluster.directory, "node-0")], check=True)
    cluster.run_command("status")
    assert "cannot probe the kernel" in cluster.read_logs()["node-0"]
    check_reads_of_a_growing_file(cluster)


def test_io_uring_read_of_many_buffers_across_the_end_shows_one_write(make_cluster):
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
        version_counts.add(len(set(b"".join(buffers)[:max(size, 0)])))

    version_counts = set()
    with open_descriptor(local) as reader, open_descriptor(remote) as writer:
        run_concurrently([replace_contents], [read_versions])
    assert version_counts <= {0, 1}

"""The kernel acts on a cached file size, which other nodes make stale."""

import ctypes
import errno
import json
import os
import subprocess

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from system_calls import (IORING_OP_FTRUNCATE, RWF_NOAPPEND, submit_io_uring, submit_libaio,
                          submit_ring_entry)

pytestmark = pytest.mark.sanitizer
each_asynchronous_interface = pytest.mark.parametrize("submit", [submit_libaio, submit_io_uring])
REMOTE_DATA = b"remote data\n"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="128MiB")


def check_refused_truncation(cluster):
    """The kernel function that has the offset defect also sends the truncation."""
    if cluster.has_ring_offset_defect():
        assert cluster.get_stats(0)["refused_truncation_count"] == 1


@each_asynchronous_interface
def test_asynchronous_write_from_bad_address_does_not_truncate(cluster, submit):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        remote.write_bytes(REMOTE_DATA)
        assert submit(True, descriptor, None, 4 * KIB, MIB) == -errno.EFAULT
    assert remote.read_bytes() == REMOTE_DATA
    check_refused_truncation(cluster)


def fill_file_system(path):
    with open_descriptor(path) as descriptor, pytest.raises(OSError, match="No space"):
        while True:
            os.write(descriptor, bytes(4 * MIB))


@each_asynchronous_interface
def test_asynchronous_write_without_space_does_not_truncate(cluster, submit):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        remote.write_bytes(REMOTE_DATA)
        fill_file_system(cluster.mounts[0] / "filler")
        assert submit(True, descriptor, ctypes.create_string_buffer(16 * MIB), 16 * MIB, MIB) == -errno.ENOSPC
    assert remote.read_bytes() == REMOTE_DATA
    check_refused_truncation(cluster)


def test_requested_truncation_to_the_cached_size_is_obeyed(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        remote.write_bytes(REMOTE_DATA)
        assert submit_libaio(True, descriptor, None, 4 * KIB, MIB) == -errno.EFAULT
        os.ftruncate(descriptor, 0)
        assert remote.read_bytes() == b""
        remote.write_bytes(REMOTE_DATA)
        assert submit_ring_entry(IORING_OP_FTRUNCATE, descriptor, 6) == 0
        assert remote.read_bytes() == REMOTE_DATA[:6]


def test_truncation_after_fallocate_is_obeyed(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        os.posix_fallocate(descriptor, 0, MIB)
        os.ftruncate(descriptor, 10)
    assert remote.read_bytes() == bytes(10)


@pytest.mark.parametrize("open_flags, append", [
    pytest.param(os.O_APPEND, os.write, id="O_APPEND"),
    pytest.param(0, lambda descriptor, data: os.pwritev(descriptor, [data], 0, os.RWF_APPEND),
                 id="RWF_APPEND"),
    pytest.param(0, lambda descriptor, data: submit_libaio(
        True, descriptor, ctypes.create_string_buffer(data), len(data), 0, os.RWF_APPEND),
        id="libaio-RWF_APPEND"),
    pytest.param(os.O_APPEND, lambda descriptor, data: submit_io_uring(
        True, descriptor, ctypes.create_string_buffer(data), len(data), 0), id="io_uring-O_APPEND"),
])
def test_append_with_stale_size_does_not_overwrite(cluster, open_flags, append):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT | open_flags) as descriptor:
        with open_descriptor(remote, os.O_WRONLY | os.O_APPEND) as remote_descriptor:
            for _ in range(5):
                os.write(remote_descriptor, REMOTE_DATA)
                assert append(descriptor, b"local\n") == 6
    assert remote.read_bytes() == (REMOTE_DATA + b"local\n") * 5


@pytest.mark.parametrize("open_flags, call_flags", [(0, 0), (os.O_APPEND, RWF_NOAPPEND)])
def test_positional_write_at_the_cached_size_is_no_append(cluster, open_flags, call_flags):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT | open_flags) as descriptor:
        remote.write_bytes(REMOTE_DATA)
        os.pwritev(descriptor, [b"LOCAL"], 0, call_flags)
    assert remote.read_bytes() == b"LOCAL" + REMOTE_DATA[5:]


def test_seek_to_end_is_exact_during_concurrent_stat(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(remote) as writer, open_descriptor(local) as reader:

        def write_and_seek():
            for size in range(1, 3001):
                os.write(writer, b"x")
                assert os.lseek(reader, 0, os.SEEK_END) == size

        run_concurrently([write_and_seek], background=[lambda: os.fstat(reader)] * 4)
        os.ftruncate(writer, 5)
        assert os.lseek(reader, 0, os.SEEK_END) == 5


@each_asynchronous_interface
def test_asynchronous_read_sees_remote_growth(cluster, submit):
    local, remote = cluster.get_paths("file")
    buffer = ctypes.create_string_buffer(100)
    with open_descriptor(remote) as writer:
        with open_descriptor(local, os.O_RDWR) as reader:
            os.write(writer, b"first")
            os.fstat(reader)
            assert submit(False, reader, buffer, 100, 0) == 5
        with open_descriptor(local, os.O_RDONLY) as reader:
            os.write(writer, b"second")
            wait_until(lambda: submit(False, reader, buffer, 100, 5) == 6)
    assert buffer.value == b"second"


def test_ranks_of_two_mounts_extend_one_file(cluster):
    """Extending writes hold the kernel's inode lock, which no revoke may need."""
    rank_count, record_size, step_count = 8, 47008, 50
    paths = cluster.get_paths("file")

    def write_records(rank):
        with open_descriptor(paths[rank % 2]) as descriptor:
            for step in range(step_count):
                os.pwrite(descriptor, bytes([rank]) * record_size, (step * rank_count + rank) * record_size)
                os.fsync(descriptor)

    with open_descriptor(paths[0]) as first, open_descriptor(paths[1]) as second:
        run_concurrently([lambda rank=rank: write_records(rank) for rank in range(rank_count)],
                         background=[lambda: os.pread(first, 16 * MIB, 0),
                                     lambda: os.pread(second, 16 * MIB, 0)])
    step_content = b"".join(bytes([rank]) * record_size for rank in range(rank_count))
    assert paths[0].read_bytes() == step_content * step_count


@pytest.mark.parametrize("engine", ["libaio", "io_uring"])
def test_fio_verifies_from_another_node(cluster, tmp_path, engine):
    for path, phase in zip(cluster.get_paths("file"), ["--do_verify=0", "--verify_only"]):
        output = subprocess.check_output(
            ["fio", "--name=job", f"--filename={path}", f"--ioengine={engine}", "--rw=randwrite",
             "--size=16m", "--bs=64k", "--iodepth=8", "--direct=1", "--verify=crc32c", "--output-format=json",
             phase], cwd=tmp_path)
    assert json.loads(output)["jobs"][0]["read"]["io_bytes"] == 16 * MIB

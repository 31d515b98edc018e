"""No conflicting call comes between the requests of an io_uring entry."""

import ctypes
import mmap
import os
import threading

import pytest
from fuse_io_uring_support import make_read, make_write
from harness import KIB, MIB, open_descriptor, run_concurrently
from large_ring_calls_support import IORING_OP_READV
from system_calls import Ring, get_address, make_ring_entry, make_vector

CALL_COUNT = 30
# A loaded machine can make a few calls outlast their pin.
MAX_TIMEOUT_COUNT = CALL_COUNT // 3


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


def get_timeout_count(cluster):
    return cluster.get_stats(0).get("call_pin_timeout_count", 0)


@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT], ids=["worker", "direct"])
@pytest.mark.parametrize("other_node_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("is_ring_write", [True, False], ids=["write", "read"])
def test_entry_above_the_request_size_is_not_torn(cluster, is_ring_write, other_node_index, open_flags):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(bytes(MIB))
    buffer = ctypes.create_string_buffer(MIB)
    torn_versions = set()

    def write_versions():
        for version in range(1, CALL_COUNT + 1):
            if is_ring_write:
                ctypes.memset(buffer, version, MIB)
                run_entry(make_write)
            else:
                assert os.pwrite(other_descriptor, bytes([version]) * MIB, 0) == MIB

    def read_version():
        data = os.pread(other_descriptor, MIB, 0) if is_ring_write else run_entry(make_read)
        if data != data[:1] * MIB:
            torn_versions.add(data[0])

    def run_entry(make_entry):
        with Ring() as ring:
            assert ring.run_entries(make_entry(ring_descriptor, buffer)) == [MIB]
        return buffer.raw

    with (open_descriptor(paths[0], os.O_RDWR | open_flags) as ring_descriptor,
          open_descriptor(paths[other_node_index]) as other_descriptor):
        run_concurrently([write_versions], background=[read_version])
    assert len(torn_versions) <= get_timeout_count(cluster) <= MAX_TIMEOUT_COUNT


def test_write_from_a_mapping_of_its_file_does_not_wait_for_its_pin(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"a" * MIB)
    with open_descriptor(path) as descriptor:
        for _ in range(CALL_COUNT):
            with mmap.mmap(descriptor, MIB, mmap.MAP_PRIVATE) as mapping, Ring() as ring:
                entry = make_write(descriptor, (ctypes.c_char * MIB).from_buffer(mapping))
                assert ring.run_entries(entry) == [MIB]
    assert path.read_bytes() == b"a" * MIB
    assert get_timeout_count(cluster) <= MAX_TIMEOUT_COUNT


def test_read_that_ends_at_the_end_of_the_file_releases_its_pin(cluster):
    local, remote = cluster.get_paths("file")
    local.write_bytes(bytes(MIB // 2))
    buffer = ctypes.create_string_buffer(MIB)
    with open_descriptor(local) as descriptor, open_descriptor(remote) as remote_descriptor:
        for _ in range(CALL_COUNT):
            with Ring() as ring:
                assert ring.run_entries(make_read(descriptor, buffer)) == [MIB // 2]
            os.pwrite(remote_descriptor, b"x", 0)
    assert get_timeout_count(cluster) <= MAX_TIMEOUT_COUNT


def test_write_after_a_short_entry_gets_a_token_for_its_whole_range(cluster):
    request_size = 128 * KIB
    mapping = mmap.mmap(-1, 2 * request_size)
    buffer = (ctypes.c_char * len(mapping)).from_buffer(mapping)
    # The entry ends after its first request, because the rest of its buffer is unreadable.
    assert ctypes.CDLL(None).mprotect(ctypes.byref(buffer, request_size), request_size, 0) == 0
    for file_index in range(4):
        local, remote = cluster.get_paths(f"file-{file_index}")
        local.write_bytes(bytes(2 * MIB))
        with (open_descriptor(local, os.O_RDWR | os.O_DIRECT) as descriptor,
              open_descriptor(remote) as remote_descriptor, Ring() as ring):
            ring.run_entries(make_write(descriptor, buffer))
            os.pwrite(remote_descriptor, b"old", MIB)
            cluster.pause("node-1")
            resume_timer = threading.Timer(0.5, cluster.resume, ["node-1"])
            resume_timer.start()
            try:
                assert os.pwrite(descriptor, b"n" * MIB, request_size) == MIB
                os.fsync(descriptor)
            finally:
                resume_timer.join()
            assert os.pread(remote_descriptor, 3, MIB) == b"nnn"


@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT], ids=["worker", "direct"])
def test_read_with_more_buffers_than_a_request_has_pages_is_not_torn(cluster, open_flags):
    local, remote = cluster.get_paths("file")
    buffers = [ctypes.create_string_buffer(16) for _ in range(256)]
    size = sum(map(len, buffers))
    vector = make_vector(buffers)
    local.write_bytes(bytes(size))
    torn_versions = set()

    def write_versions():
        for version in range(1, 256):
            assert os.pwrite(remote_descriptor, bytes([version]) * size, 0) == size

    def read_version():
        entry = make_ring_entry(IORING_OP_READV, descriptor, 0, get_address(vector), len(buffers))
        with Ring() as ring:
            assert ring.run_entries(entry) == [size]
        data = b"".join(buffers)
        if data != data[:1] * size:
            torn_versions.add(data[0])

    with (open_descriptor(local, os.O_RDONLY | open_flags) as descriptor,
          open_descriptor(remote) as remote_descriptor):
        run_concurrently([write_versions], background=[read_version])
    assert len(torn_versions) <= get_timeout_count(cluster) <= MAX_TIMEOUT_COUNT

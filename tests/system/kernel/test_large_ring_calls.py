"""An io_uring entry above the request size is atomic for each of its requests."""

import ctypes
import functools
import mmap
import os
import threading

import pytest
from fuse_io_uring_support import make_read, make_write
from harness import KIB, MIB, open_descriptor, run_concurrently
from known_issue_support import is_successful
from system_calls import Ring, submit_io_uring

CALL_COUNT = 30
REQUEST_SIZE = 128 * KIB


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT], ids=["worker", "direct"])
@pytest.mark.parametrize("other_node_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("is_ring_write", [True, False], ids=["write", "read"])
def test_no_request_of_a_large_entry_is_torn(cluster, is_ring_write, other_node_index, open_flags):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(bytes(MIB))
    # The requests of a page-aligned buffer begin at multiples of REQUEST_SIZE.
    buffer = (ctypes.c_char * MIB).from_buffer(mmap.mmap(-1, MIB))

    def write_versions():
        for version in range(1, CALL_COUNT + 1):
            if is_ring_write:
                ctypes.memset(buffer, version, MIB)
                run_entry(make_write)
            else:
                assert os.pwrite(other_descriptor, bytes([version]) * MIB, 0) == MIB

    def read_version():
        data = os.pread(other_descriptor, MIB, 0) if is_ring_write else run_entry(make_read)
        for offset in range(0, MIB, REQUEST_SIZE):
            assert data.count(data[offset], offset, offset + REQUEST_SIZE) == REQUEST_SIZE

    def run_entry(make_entry):
        with Ring() as ring:
            assert ring.run_entries(make_entry(ring_descriptor, buffer)) == [MIB]
        return buffer.raw

    with (open_descriptor(paths[0], os.O_RDWR | open_flags) as ring_descriptor,
          open_descriptor(paths[other_node_index]) as other_descriptor):
        run_concurrently([write_versions], background=[read_version])
    assert paths[1].read_bytes() == bytes([CALL_COUNT]) * MIB


def test_write_from_a_mapping_of_its_file_succeeds(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"a" * MIB)
    with open_descriptor(path) as descriptor:
        for _ in range(CALL_COUNT):
            with mmap.mmap(descriptor, MIB, mmap.MAP_PRIVATE) as mapping, Ring() as ring:
                entry = make_write(descriptor, (ctypes.c_char * MIB).from_buffer(mapping))
                assert ring.run_entries(entry) == [MIB]
    assert path.read_bytes() == b"a" * MIB


def test_write_after_a_short_entry_gets_a_token_for_its_whole_range(cluster):
    mapping = mmap.mmap(-1, 2 * REQUEST_SIZE)
    buffer = (ctypes.c_char * len(mapping)).from_buffer(mapping)
    # The entry ends after its first request, because the rest of its buffer is unreadable.
    assert ctypes.CDLL(None).mprotect(ctypes.byref(buffer, REQUEST_SIZE), REQUEST_SIZE, 0) == 0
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
                assert os.pwrite(descriptor, b"n" * MIB, REQUEST_SIZE) == MIB
                os.fsync(descriptor)
            finally:
                resume_timer.join()
            assert os.pread(remote_descriptor, 3, MIB) == b"nnn"


def test_extending_writes_succeed_beside_truncations_and_page_readers(cluster):
    buffer = ctypes.create_string_buffer(b"x" * 400_008, 400_008)
    paths = cluster.get_paths("file")
    paths[0].touch()

    def write_records(path):
        with open_descriptor(path) as descriptor:
            for _ in range(CALL_COUNT):
                for _ in range(3):
                    offset = os.fstat(descriptor).st_size
                    assert submit_io_uring(True, descriptor, buffer, len(buffer), offset) == len(buffer)
                os.ftruncate(descriptor, 0)

    def read_last_record(path):
        with open_descriptor(path, os.O_RDONLY) as descriptor, open(os.devnull, "wb") as output:
            offset = max(0, os.fstat(descriptor).st_size - len(buffer))
            is_successful(os.sendfile, output.fileno(), descriptor, offset, len(buffer))

    run_concurrently([functools.partial(write_records, path) for path in paths],
                     [functools.partial(read_last_record, path) for path in paths])

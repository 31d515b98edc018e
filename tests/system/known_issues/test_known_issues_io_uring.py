"""Open bugs of io_uring calls whose entry or size is unknown. Each test asserts a local disk's result."""

import contextlib
import ctypes
import errno
import functools
import mmap
import os
import select

import pytest
from fuse_io_uring_support import (LOCAL_DATA, REMOTE_DATA, make_read, make_write, run_after_reuse_of_slot,
                                   run_with_unreadable_queue)
from harness import MIB, open_descriptor, run_concurrently, run_gyrefs
from inode_locks import block_page_faults
from known_issue_support import mark_known_issue
from system_calls import (IORING_OP_READV, IORING_OP_WRITEV, RWF_NOAPPEND, Ring, get_address,
                          make_ring_entry, make_vector, submit_io_uring)


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def write_beside_a_finished_entry(cluster, open_flags, flags):
    """Writes with `flags` at an outdated cached size, and returns the contents of the file."""
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT | open_flags) as descriptor, Ring() as idle_ring:
        idle_ring.run_entries(make_write(descriptor, LOCAL_DATA))
        os.ftruncate(descriptor, 0)
        with open_descriptor(remote, os.O_WRONLY) as remote_descriptor:
            os.write(remote_descriptor, REMOTE_DATA)
        entry = make_write(descriptor, LOCAL_DATA, 0, flags)
        if run_after_reuse_of_slot(entry) == -errno.EINTR:
            run_after_reuse_of_slot(entry)
    return remote.read_bytes()


@pytest.mark.xfail(reason="only a finished append has the data", raises=AssertionError, strict=True)
def test_replaced_overwrite_beside_a_finished_append_is_not_appended(cluster):
    if not cluster.has_kernel_feature("has_noappend_flag"):
        pytest.skip("the kernel has no RWF_NOAPPEND")
    contents = write_beside_a_finished_entry(cluster, os.O_APPEND, RWF_NOAPPEND)
    assert contents == LOCAL_DATA.raw + REMOTE_DATA[len(LOCAL_DATA):]


@pytest.mark.xfail(reason="only a finished overwrite has the data", raises=AssertionError, strict=True)
def test_replaced_append_beside_a_finished_overwrite_is_appended(cluster):
    assert write_beside_a_finished_entry(cluster, 0, os.RWF_APPEND) == REMOTE_DATA + LOCAL_DATA.raw


@pytest.mark.xfail(reason="it equals the write of a rank into its hole", raises=AssertionError, strict=True)
def test_append_with_an_unreadable_queue_is_not_stored_in_a_hole(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.truncate(remote, 100)
        run_with_unreadable_queue(make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND))
    assert remote.read_bytes() in (bytes(100), bytes(100) + LOCAL_DATA.raw)


def test_overlapping_reads_with_an_unreadable_queue_end_at_the_end_of_the_file(cluster, request):
    if cluster.has_ring_offset_defect(os.O_DIRECT):
        reason = "the second read gets the EINTR of the first one's continuation"
        request.applymarker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=False))
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"first")
    buffers = [ctypes.create_string_buffer(size) for size in (100, 95, 95)]
    with open_descriptor(path, os.O_RDONLY | os.O_DIRECT) as descriptor:
        results = run_with_unreadable_queue(*(make_read(descriptor, buffer) for buffer in buffers))
    assert set(results) <= {5, -errno.EINTR}


@pytest.mark.xfail(reason="it equals the continuation of the short read", raises=AssertionError, strict=False)
def test_deferred_read_at_the_previous_end_of_a_rewritten_file_succeeds(cluster):
    buffers = [ctypes.create_string_buffer(size) for size in (4096, 3996)]
    with open_descriptor(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT | os.O_DIRECT) as descriptor:
        os.pwrite(descriptor, b"a" * 100, 0)
        run_after_reuse_of_slot(make_read(descriptor, buffers[0]))
        os.pwrite(descriptor, b"b" * 150, 0)
        assert run_after_reuse_of_slot(make_read(descriptor, buffers[1], 100)) == 50


@mark_known_issue("a read can come between the requests of a call, as on ext4")
@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT], ids=["worker", "direct"])
@pytest.mark.parametrize("other_node_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("is_ring_write", [True, False], ids=["write", "read"])
def test_entry_above_the_request_size_is_not_torn(make_cluster, is_ring_write, other_node_index, open_flags):
    paths = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB").get_paths("file")
    paths[0].write_bytes(bytes(MIB))
    buffer = ctypes.create_string_buffer(MIB)
    torn_versions = set()

    def write_versions():
        for version in range(1, 31):
            if is_ring_write:
                ctypes.memset(buffer, version, MIB)
                submit_io_uring(True, ring_descriptor, buffer, MIB, 0)
            else:
                os.pwrite(other_descriptor, bytes([version]) * MIB, 0)

    def read_version():
        if not is_ring_write:
            submit_io_uring(False, ring_descriptor, buffer, MIB, 0)
        data = os.pread(other_descriptor, MIB, 0) if is_ring_write else buffer.raw
        if data != data[:1] * MIB:
            torn_versions.add(data[0])

    with (open_descriptor(paths[0], os.O_RDWR | open_flags) as ring_descriptor,
          open_descriptor(paths[other_node_index]) as other_descriptor):
        run_concurrently([write_versions], background=[read_version])
    assert not torn_versions


@mark_known_issue("a write can come between the requests of a read, as on ext4")
def test_read_with_more_buffers_than_a_request_has_pages_is_not_torn(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")
    local, remote = cluster.get_paths("file")
    buffers = [ctypes.create_string_buffer(16) for _ in range(256)]
    size = sum(map(len, buffers))
    vector = make_vector(buffers)
    local.write_bytes(bytes(size))

    def write_versions():
        for version in range(1, 256):
            os.pwrite(remote_descriptor, bytes([version]) * size, 0)

    def read_version():
        with Ring() as ring:
            ring.run_entries(make_ring_entry(IORING_OP_READV, descriptor, 0, get_address(vector), 256))
        assert len(set(b"".join(buffers))) == 1

    with open_descriptor(local, os.O_RDONLY) as descriptor, open_descriptor(remote) as remote_descriptor:
        run_concurrently([write_versions], background=[read_version])


@mark_known_issue("each request of an entry is executed by itself")
def test_concurrent_writes_do_not_mix(make_cluster):
    paths = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB").get_paths("file")
    paths[0].write_bytes(bytes(MIB))

    def write_version(path, value):
        buffer = ctypes.create_string_buffer(bytes([value]) * MIB, MIB)
        with open_descriptor(path) as descriptor:
            return buffer.raw[:submit_io_uring(True, descriptor, buffer, MIB, 0)]

    for version in range(30):
        first, second = run_concurrently([functools.partial(write_version, path, 1 + 2 * version + index)
                                          for index, path in enumerate(paths)])
        assert MIB in (len(first), len(second))
        assert paths[0].read_bytes() in (first + second[len(first):], second + first[len(second):])


@contextlib.contextmanager
def pause_large_write(cluster, path, results):
    """Enters the block between two requests of an io_uring write, whose result it appends to `results`."""
    if not cluster.has_kernel_feature("uses_ring_worker_for_writes"):
        pytest.skip("the submitting thread itself would wait for the page fault")
    # The daemon's read of the first bytes would fault in all pages of a single buffer.
    half_size = MIB // 2
    buffers = [ctypes.create_string_buffer(b"a" * half_size, half_size),
               (ctypes.c_char * half_size).from_buffer(mmap.mmap(-1, half_size, mmap.MAP_PRIVATE))]
    vector = make_vector(buffers)
    with open_descriptor(path) as descriptor, Ring() as ring:
        with block_page_faults(get_address(buffers[1]), half_size) as faults:
            ring.submit_entries(make_ring_entry(IORING_OP_WRITEV, descriptor, 0, get_address(vector), 2))
            assert select.select([faults], [], [], 60)[0]
            yield
        results += ring.wait_for_results()


@mark_known_issue("each request of an entry is executed by itself")
def test_snapshot_contains_a_large_entry_whole_or_not_at_all(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")
    with pause_large_write(cluster, cluster.mounts[0] / "file", results := []):
        run_gyrefs("snapshot", "create", cluster.mounts[1], "backup")
    assert (cluster.mounts[1] / ".snapshots/backup/file").stat().st_size in (0, *results)


@mark_known_issue("each request of an entry is executed by itself")
def test_write_between_two_requests_of_an_entry_does_not_mix(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")
    local, remote = cluster.get_paths("file")
    with pause_large_write(cluster, local, results := []), open_descriptor(remote) as descriptor:
        os.pwrite(descriptor, b"b" * MIB, 0)
    ring_data = (b"a" * (MIB // 2)).ljust(MIB, b"\0")[:results[0]]
    assert remote.read_bytes() in (b"b" * MIB, ring_data.ljust(MIB, b"b"))

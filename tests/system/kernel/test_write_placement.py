"""A request gets the offset, the flags and the size of its own call, although another one resembles it."""

import ctypes
import errno
import os
import threading
import time

import pytest
from fuse_io_uring_support import make_write
from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from process_control import get_system_call
from system_calls import (IOCB_CMD_PWRITE, RWF_NOAPPEND, Ring, expect_error, get_cached_size,
                          make_control_block, submit_control_blocks)

REQUEST_SIZE = 128 * KIB
PAGE_SIZE = 4 * KIB


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


def make_buffer(data):
    return ctypes.create_string_buffer(data, len(data))


def submit_writes(descriptor, *writes):
    """Makes one io_submit call. Each of `writes` has the data, the offset and the flags."""
    buffers = [make_buffer(data) for data, _, _ in writes]
    return submit_control_blocks([
        make_control_block(IOCB_CMD_PWRITE, descriptor, buffer, len(buffer), offset, flags)
        for buffer, (_, offset, flags) in zip(buffers, writes)])


@pytest.mark.parametrize("append_tail", [b"a", b"p"])
def test_write_and_append_of_one_io_submit_with_equal_first_requests(cluster, append_tail):
    local, remote = cluster.get_paths("file")
    old_data = b"." * 4 * REQUEST_SIZE
    local.write_bytes(old_data)
    written, appended = (bytes(REQUEST_SIZE) + tail * REQUEST_SIZE for tail in (b"p", append_tail))
    with open_descriptor(local) as descriptor:
        results = submit_writes(descriptor, (written, 0, 0), (appended, 0, os.RWF_APPEND))
    assert results == [len(written), len(appended)]
    assert remote.read_bytes() == written + old_data[len(written):] + appended


def test_append_that_resembles_a_write_at_the_end_is_stored_at_most_once(cluster):
    local, remote = cluster.get_paths("file")
    size = 3 * REQUEST_SIZE
    with open_descriptor(local) as descriptor:
        results = submit_writes(descriptor, (bytes(size), 0, os.RWF_APPEND), (bytes(size), 0, 0))
    assert set(results) <= {size, -errno.EMSGSIZE}
    assert remote.read_bytes() == bytes(max(0, *results))


def test_last_request_of_a_ring_write_is_not_taken_for_a_finished_append(cluster):
    local, remote = cluster.get_paths("file")
    record = make_buffer(b"a" * PAGE_SIZE)
    data = b"b" * REQUEST_SIZE + record.raw
    storage = ctypes.create_string_buffer(len(data) + PAGE_SIZE)
    aligned = (ctypes.c_char * len(data)).from_buffer(storage, -ctypes.addressof(storage) % PAGE_SIZE)
    aligned.raw = data
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as ring:
        assert ring.run_entries(make_write(descriptor, record, 0, os.RWF_APPEND)) == [len(record)]
        os.truncate(remote, MIB)
        # Both entries have the data of the last request, so that is refused.
        assert ring.run_entries(make_write(descriptor, aligned, PAGE_SIZE)) == [REQUEST_SIZE]
        assert remote.read_bytes() == (record.raw + data[:REQUEST_SIZE]).ljust(MIB, b"\0")
        assert ring.run_entries(make_write(descriptor, record, PAGE_SIZE + REQUEST_SIZE)) == [len(record)]
    assert remote.read_bytes() == (record.raw + data).ljust(MIB, b"\0")


def test_truncation_during_a_split_append_is_not_undone_in_the_cached_size(cluster):
    """The first request commits the whole call, so the truncation precedes the further requests."""
    local, remote = cluster.get_paths("file")
    data = bytes(32 * MIB)
    with (open_descriptor(local, os.O_RDWR | os.O_CREAT | os.O_APPEND) as descriptor,
          open_descriptor(remote, os.O_WRONLY) as remote_descriptor):

        def truncate_after_commit():
            deadline = time.monotonic() + 60
            while os.fstat(remote_descriptor).st_size == 0:
                assert time.monotonic() < deadline
            os.ftruncate(remote_descriptor, 0)

        for _ in range(5):
            run_concurrently([lambda: os.write(descriptor, data), truncate_after_commit])
            assert [os.lseek(descriptor, 0, os.SEEK_END) for _ in range(2)] == [0, 0]


def append_during_late_renewal(cluster, descriptor, data):
    cluster.pause("manager-0")
    wait_until(lambda: get_cached_size(descriptor) > 1 << 62)
    # Python repeats a call that fails with EINTR.
    appender = threading.Thread(target=os.pwritev, args=(descriptor, [data], -1, os.RWF_APPEND))
    appender.start()
    wait_until(lambda: get_system_call(appender.native_id)[1:2] == [hex(descriptor)])
    cluster.resume("manager-0")
    appender.join()


def test_write_follows_an_append_that_started_without_a_lease(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        append_during_late_renewal(cluster, descriptor, b"head")
        os.write(descriptor, b"body")
    assert remote.stat().st_size == 8
    assert remote.read_bytes() == b"headbody"


def test_write_at_a_position_from_the_size_marker_is_refused(cluster):
    local, remote = cluster.get_paths("file")
    size_marker = 2**63 - 2**50 + 12345
    with open_descriptor(local, os.O_RDWR | os.O_CREAT | os.O_APPEND) as descriptor:
        os.lseek(descriptor, size_marker + 4, os.SEEK_SET)
        with expect_error(errno.EIO):
            os.pwritev(descriptor, [b"body"], -1, RWF_NOAPPEND)
    assert remote.stat().st_size == 0


@pytest.mark.parametrize("distance", [4, -4])
def test_no_call_stores_a_position_from_the_size_marker(cluster, distance):
    local, remote = cluster.get_paths("file")
    position = 2**63 - 2**50 + 12345 + distance
    with open_descriptor(local) as descriptor:
        os.write(descriptor, b"data")
        for error_number, call in [
                (errno.EIO, lambda: os.pwrite(descriptor, b"body", position)),
                (errno.EFBIG, lambda: os.ftruncate(descriptor, position)),
                (errno.EFBIG, lambda: os.truncate(local, position)),
                (errno.EFBIG, lambda: os.posix_fallocate(descriptor, position, 1)),
                (errno.EFBIG, lambda: os.copy_file_range(descriptor, descriptor, 4, 0, position))]:
            with expect_error(error_number):
                call()
            assert remote.stat().st_size == local.stat().st_size == 4

"""The file position after an append is the end of its data, if it starts with a current cached size."""

import ctypes
import fcntl
import functools
import os
import threading

import pytest
from harness import KIB, open_descriptor, run_concurrently, wait_until
from process_control import get_system_call
from system_calls import get_cached_size, submit_io_uring

pytestmark = pytest.mark.sanitizer
APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="128MiB", fuse_request_size="128KiB")


def get_position(descriptor):
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def append_with_flag(descriptor, data):
    return os.pwritev(descriptor, [data], -1, os.RWF_APPEND)


def test_position_is_exact_after_seek_end(cluster):
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        remote.write_bytes(b"remote")
        assert os.lseek(descriptor, 0, os.SEEK_END) == len(b"remote")
        os.write(descriptor, b"local")
        assert get_position(descriptor) == len(b"remotelocal")


@pytest.mark.parametrize("mode", ["inspected", "congested"])
def test_second_append_after_a_remote_append_has_an_exact_position(make_cluster, mode):
    relay_threshold = 1 if mode == "congested" else 64
    cluster = make_cluster(nodes=2, disk_size="128MiB", fuse_request_size="128KiB",
                           append_relay_threshold=relay_threshold)
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, APPEND_FLAGS) as descriptor, open_descriptor(remote, APPEND_FLAGS) as other:
        size = 0
        for length in (10, 300 * KIB):
            size += os.write(other, b"b" * 100) + os.write(descriptor, b"a" * length)
            for append in (os.write, append_with_flag, os.write):
                size += append(descriptor, b"a" * length)
                assert get_position(descriptor) == size
        os.write(other, b"b")
        os.pwrite(descriptor, b"a", 0)
        assert get_position(descriptor) == size


def test_positions_after_racing_appends_under_a_lock_name_their_records(cluster):
    paths = cluster.get_paths("log") * 2

    def append_records(writer):
        positions = {}
        with open_descriptor(paths[writer], APPEND_FLAGS) as descriptor:
            for number in range(50):
                record = f"{writer}{number:09}".encode()
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                os.write(descriptor, record)
                fcntl.flock(descriptor, fcntl.LOCK_UN)
                positions[record] = get_position(descriptor)
        return positions

    results = run_concurrently([functools.partial(append_records, writer) for writer in range(len(paths))])
    content = paths[0].read_bytes()
    assert all(content[:end].endswith(record) for positions in results for record, end in positions.items())


def test_position_after_an_io_uring_append_is_exact(cluster, request):
    """A kernel with the offset defect stores the offset at which it began the write."""
    path = cluster.mounts[0] / "log"
    path.write_bytes(b"first")
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(b"second"), 6, -1) == 6
        position = get_position(descriptor)
    assert path.read_bytes() == b"firstsecond"
    if cluster.has_ring_offset_defect():
        assert position == len(b"first")
        request.applymarker(pytest.mark.xfail(reason="the offset defect", raises=AssertionError))
    assert position == len(b"firstsecond")


def test_position_is_exact_under_a_lock_during_a_late_renewal(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3)
    with open_descriptor(cluster.mounts[0] / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"a")
        cluster.pause("manager-0")
        wait_until(lambda: get_cached_size(descriptor) > 1 << 62)
        appender = threading.Thread(target=os.write, args=(descriptor, b"b"))
        appender.start()
        wait_until(lambda: get_system_call(appender.native_id)[1:2] == [hex(descriptor)])
        cluster.resume("manager-0")
        appender.join()
        assert (cluster.mounts[1] / "log").read_bytes() == b"ab"
        assert cluster.get_stats(0)["expulsion_count"] == 0
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 2

"""Calls whose requests equal those of other calls, so that only an inspection distinguishes them."""

import fcntl
import functools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import open_descriptor, run_concurrently
from records import count_records, make_record
from system_calls import RWF_NOAPPEND

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


@pytest.fixture
def paths(cluster):
    return cluster.get_paths("file")


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_overwrite_of_a_remote_extension_is_not_refused(cluster, paths, access_mode):
    local, remote = paths
    with open_descriptor(local, access_mode | os.O_CREAT) as descriptor, open_descriptor(remote) as extender:
        for offset in range(0, 100, 10):
            os.pwrite(extender, b"r" * 10, offset)
            os.pwrite(descriptor, b"l" * 5, offset)
    assert remote.read_bytes() == b"lllllrrrrr" * 10
    # Python repeats a call that fails with EINTR.
    assert "refused_call_count" not in cluster.get_stats(0)


def test_overwrite_after_a_wait_for_a_lock_is_not_refused(cluster, paths):
    local, remote = paths
    remote.write_bytes(b"state 1")
    with open_descriptor(local) as waiter, ThreadPoolExecutor(1) as executor:
        with open_descriptor(remote) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            grant = executor.submit(fcntl.flock, waiter, fcntl.LOCK_EX)
            time.sleep(0.3)
            os.ftruncate(holder, 0)
            os.pwrite(holder, b"state 2", 0)
        grant.result()
        os.pwrite(waiter, b"state 3", 0)
    assert remote.read_bytes() == b"state 3"
    assert "refused_call_count" not in cluster.get_stats(0)


def test_racing_appends_with_a_flag_overwrite_nothing(paths):
    def append_records(writer):
        with open_descriptor(paths[writer], os.O_WRONLY | os.O_CREAT) as descriptor:
            for number in range(100):
                os.pwritev(descriptor, [make_record(writer, number, 100)], 0, os.RWF_APPEND)

    run_concurrently([functools.partial(append_records, writer) for writer in range(2)])
    assert count_records(paths[1].read_bytes(), 2) == [100, 100]


def test_append_with_a_flag_follows_a_remote_extension(paths):
    local, remote = paths
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.truncate(remote, 4)
        assert os.pwritev(descriptor, [b"a"], 2, os.RWF_APPEND) == 1
    assert remote.read_bytes() == b"\0\0\0\0a"


def append_during_size_changes(paths):
    def append_vectors():
        with open_descriptor(paths[0], APPEND_FLAGS) as descriptor:
            for index in range(300):
                buffers = [bytearray(10) for _ in range(100 if index % 5 == 0 else 1)]
                assert os.writev(descriptor, buffers) == 10 * len(buffers)

    def change_size(path):
        with open_descriptor(path) as descriptor:
            os.ftruncate(descriptor, random.choice([0, 100, 50_000]))
            os.pwrite(descriptor, b"x", random.randrange(100_000))
            os.utime(descriptor)

    run_concurrently([append_vectors] * 2, [functools.partial(change_size, path) for path in paths])


def test_appends_are_not_refused_during_size_changes(cluster, paths):
    append_during_size_changes(paths)
    assert "RWF_NOAPPEND" not in cluster.read_logs()["node-0"]


def test_vector_with_many_buffers_is_stored_whole(paths):
    with open_descriptor(paths[0]) as descriptor:
        assert os.writev(descriptor, [bytearray(b"x") for _ in range(1000)]) == 1000
    assert paths[1].read_bytes() == b"x" * 1000


@pytest.mark.parametrize("truncating_node_index", [0, 1], ids=["local", "remote"])
def test_write_with_rwf_noappend_beyond_a_truncated_end_is_not_appended(paths, truncating_node_index):
    local, remote = paths
    remote.write_bytes(b"aaaa")
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        os.truncate(paths[truncating_node_index], 1)
        os.pwritev(descriptor, [b"b"], 4, RWF_NOAPPEND)
        os.write(descriptor, b"c")
    assert remote.read_bytes() == b"a\0\0\0bc"


def test_append_with_a_flag_follows_a_remote_truncation(paths):
    local, remote = paths
    with open_descriptor(local) as descriptor:
        os.write(descriptor, b"a" * 5000)
        os.truncate(remote, 2000)
        os.pwritev(descriptor, [b"record"], 0, os.RWF_APPEND)
    assert remote.read_bytes() == b"a" * 2000 + b"record"

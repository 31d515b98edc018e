"""Truncations and other attribute changes that race with the size changes of another node.

The kernel applies the size in each reply to SETATTR, and sends its own SETATTR after a failed asynchronous
write.
"""

import contextlib
import ctypes
import errno
import functools
import json
import os

import pytest
from delayed_processes import occupy_processor, run_process
from harness import KIB, open_descriptor, run_concurrently, run_gyrefs
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, LIBC, allocate_range, raise_if_failed,
                          submit_libaio)


@pytest.fixture
def paths(make_cluster):
    """One file through two nodes."""
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB").get_paths("file")


def truncate_once(descriptor, size):
    """Unlike os.ftruncate, does not repeat a call that fails with EINTR."""
    raise_if_failed(LIBC.ftruncate(descriptor, ctypes.c_long(size)))


def test_failed_asynchronous_write_removes_no_remote_record(paths):
    local, remote = paths
    records = [b"%07d\n" % index for index in range(600)]
    with (open_descriptor(remote, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as appender,
          open_descriptor(local, os.O_WRONLY | os.O_APPEND | os.O_DIRECT) as descriptor):

        def append_records():
            for record in records:
                os.write(appender, record)

        def submit_failing_write():
            assert submit_libaio(True, descriptor, None, 256 * KIB, 0) == -errno.EFAULT

        def read_capabilities():
            with contextlib.suppress(OSError):
                os.getxattr(descriptor, "security.capability")

        run_concurrently([append_records], [submit_failing_write] * 8 + [read_capabilities] * 2)
    assert remote.read_bytes() == b"".join(records)


def test_failed_asynchronous_write_does_not_extend_a_truncated_file(paths):
    """An append whose offset precedes the remote truncation raises the kernel's size again."""
    local, remote = paths
    with (open_descriptor(remote) as truncator,
          open_descriptor(local, os.O_WRONLY | os.O_APPEND) as appender,
          open_descriptor(local, os.O_WRONLY | os.O_APPEND | os.O_DIRECT) as descriptor):
        for _ in range(300):
            os.pwrite(truncator, b"x" * 100, 0)
            run_concurrently([lambda: os.ftruncate(truncator, 0), lambda: os.write(appender, b"record")])
            assert submit_libaio(True, descriptor, None, 256 * KIB, 0) < 0
            assert os.pread(truncator, KIB, 0) in (b"", b"record")


def test_asynchronous_read_sees_a_remote_append_during_attribute_changes(paths):
    """The kernel applies the size in the reply to futimens, even after a later raise."""
    local, remote = paths
    record = b"0123456789"
    buffer = ctypes.create_string_buffer(len(record))
    with (open_descriptor(remote, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as appender,
          open_descriptor(local, os.O_RDONLY) as reader, occupy_processor() as processor):

        def set_times_repeatedly():
            # With this policy, the woken thread does not preempt the busy loop.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            while True:
                os.utime(reader)

        with run_process(processor, set_times_repeatedly):
            for index in range(400):
                os.write(appender, record)
                assert submit_libaio(False, reader, buffer, len(record), index * len(record)) == len(record)


def race_call_after_attribute_change_with_appends(make_cluster, function):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration="10s")

    def set_times_and_call():
        os.utime(reader)
        function(reader, mount / name)

    def append_records():
        for _ in range(40):
            os.write(appender, b"record")

    mount = cluster.mounts[-1]
    for name in map(str, range(10)):
        with (open_descriptor(mount / name) as reader,
              open_descriptor(cluster.mounts[0] / name, os.O_RDWR | os.O_APPEND) as appender):
            os.write(reader, b"x" * 20000)
            run_concurrently([append_records], [set_times_and_call])
    # Only timeouts end a deadlock.
    for statistics in map(cluster.get_stats, range(2)):
        assert "cache_correction_timeout_count" not in statistics and statistics["expulsion_count"] == 0


@pytest.mark.parametrize("whence", [os.SEEK_END, os.SEEK_DATA], ids=["SEEK_END", "SEEK_DATA"])
def test_seek_after_an_attribute_change_does_not_deadlock_with_a_remote_append(make_cluster, whence):
    race_call_after_attribute_change_with_appends(make_cluster, lambda reader, _: os.lseek(reader, 0, whence))


def set_extended_attribute(descriptor, _):
    os.setxattr(descriptor, "user.name", b"value")


def add_and_remove_link(descriptor, path):
    os.link(path, path.with_suffix(".link"))
    os.utime(descriptor)
    os.unlink(path.with_suffix(".link"))


@pytest.mark.parametrize("function", [set_extended_attribute, add_and_remove_link])
def test_inode_lock_after_an_attribute_change_does_not_deadlock_with_a_remote_append(make_cluster, function):
    race_call_after_attribute_change_with_appends(make_cluster, function)


def test_seek_after_a_hole_punch_releases_the_retained_pin(paths):
    local, _ = paths
    with open_descriptor(local) as descriptor:
        os.write(descriptor, b"x" * 20 * KIB)
        for _ in range(8):
            allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 512, 512)
            assert os.lseek(descriptor, 0, os.SEEK_DATA) == 0
    stats = json.loads(run_gyrefs("stats", local.parent, "--json").stdout)
    assert stats.get("page_zeroing_timeout_count", 0) == 0


def test_ftruncate_succeeds_on_a_busy_mount(paths):
    local, remote = paths

    def change_size(path):
        with open_descriptor(path) as descriptor:
            for size in range(100, 0, -1):
                truncate_once(descriptor, size)

    names = ["first", "second"]
    run_concurrently([functools.partial(change_size, local.with_name(name)) for name in names],
                     [local.parent.stat])
    assert [remote.with_name(name).stat().st_size for name in names] == [1, 1]


def test_ftruncate_succeeds_after_each_kind_of_local_extension(paths):
    local, remote = paths
    remote.write_bytes(b"x" * 100)
    local.with_name("source").write_bytes(b"y" * 100)
    with open_descriptor(local) as descriptor, open_descriptor(local.with_name("source")) as source:
        for extend_file in [lambda: None,
                            lambda: os.pwrite(descriptor, bytes(100), 0),
                            lambda: truncate_once(descriptor, 100),
                            lambda: os.posix_fallocate(descriptor, 0, 100),
                            lambda: os.copy_file_range(source, descriptor, 100, 0, 0)]:
            extend_file()
            for size in (50, 50, 0, 0):
                truncate_once(descriptor, size)
                assert remote.stat().st_size == size


def test_ftruncate_to_an_earlier_cached_size_is_obeyed(paths):
    local, remote = paths
    with open_descriptor(local) as descriptor, open_descriptor(remote) as extender:

        def truncate_after_extensions():
            for _ in range(50):
                os.pwrite(extender, b"remote", 0)
                os.ftruncate(descriptor, 0)
                assert remote.stat().st_size == 0

        run_concurrently([truncate_after_extensions], [functools.partial(os.fstat, descriptor)])

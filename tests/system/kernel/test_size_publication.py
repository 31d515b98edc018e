"""Every node has the size and the modification time of a write when that returns."""

import contextlib
import os

import pytest
from harness import MIB, open_descriptor, run_concurrently
from size_publication_support import (BLOCK_SIZE, read_asynchronously, read_through_pipe,
                                      read_with_copy_file_range, read_with_sendfile)
from system_calls import get_cached_size, open_on_failing_node, submit_io_uring, submit_libaio

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def cluster(make_cluster):
    """With groups of 2, an announcement to three watchers passes through relays."""
    return make_cluster(nodes=4, disk_size="128MiB", append_group_size=2, lease_duration="3s")


def test_calls_that_stop_at_the_cached_size_see_each_remote_extension(cluster):
    writer_path, *reader_paths = cluster.get_paths("file")
    readers = {
        "libaio": lambda descriptor, offset: read_asynchronously(submit_libaio, descriptor, offset),
        "io_uring": lambda descriptor, offset: read_asynchronously(submit_io_uring, descriptor, offset),
        "sendfile": read_with_sendfile,
        "splice": lambda descriptor, offset: read_through_pipe(
            lambda pipe: os.splice(descriptor, pipe, BLOCK_SIZE, offset_src=offset)),
        "copy_file_range": lambda descriptor, offset: read_with_copy_file_range(
            descriptor, offset, reader_paths[0].with_name("copy")),
    }
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(open_descriptor(writer_path, os.O_WRONLY | os.O_CREAT))
        appender = stack.enter_context(open_descriptor(writer_path, os.O_WRONLY | os.O_APPEND))
        watchers = [stack.enter_context(open_descriptor(path, flags))
                    for path, flags in zip(reader_paths, [os.O_RDWR, os.O_RDONLY, os.O_RDWR])]
        data, zeros = b"d" * BLOCK_SIZE, bytes(BLOCK_SIZE)
        extensions = {
            "pwrite": (lambda offset: os.pwrite(writer, data, offset), data),
            "append": (lambda offset: os.write(appender, data), data),
            "fallocate": (lambda offset: os.posix_fallocate(writer, offset, BLOCK_SIZE), zeros),
            "ftruncate": (lambda offset: os.ftruncate(writer, offset + BLOCK_SIZE), zeros),
        }
        size = 0
        for reader_name, read_block in readers.items():
            for extension_name, (extend_file, expected) in extensions.items():
                extend_file(size)
                for watcher in watchers:
                    assert read_block(watcher, size) == expected, f"{reader_name} after {extension_name}"
                size += BLOCK_SIZE
        os.ftruncate(writer, 10)
        assert [read_with_sendfile(watcher, 0) for watcher in watchers] == [data[:10]] * len(watchers)
    assert sum(cluster.get_stats(index).get("relayed_size_notice_count", 0) for index in range(4)) > 0


def test_watcher_is_informed_after_the_metanode_has_moved_or_died(cluster):
    writer_path, watcher_path, *other_paths = cluster.get_paths("file")
    with open_descriptor(writer_path) as writer, open_descriptor(watcher_path, os.O_RDONLY) as watcher:

        def check_extension(offset):
            os.pwrite(writer, b"data", offset)
            assert read_with_sendfile(watcher, offset) == b"data"

        check_extension(0)
        other_paths[0].chmod(0o600)
        check_extension(4)
        other_paths[1].chmod(0o640)
        cluster.kill("node-3")
        check_extension(8)


def test_extension_returns_once_a_dead_watcher_is_expelled(cluster):
    writer_path, watcher_path, dead_path, _ = cluster.get_paths("file")
    with open_descriptor(writer_path) as writer, open_descriptor(watcher_path) as watcher:
        with open_on_failing_node(dead_path):
            cluster.kill("node-2")
            os.write(writer, b"data")
        assert read_with_sendfile(watcher, 0) == b"data"


@pytest.mark.parametrize("flags, stride", [pytest.param(os.O_WRONLY, 100, id="unwatched extensions"),
                                           pytest.param(os.O_RDWR, -100, id="watched overwrites")])
def test_writes_that_no_other_node_must_learn_of_send_no_report(cluster, flags, stride):
    write_count = 200
    paths = cluster.get_paths("file")[:2]
    with open_descriptor(paths[0], flags | os.O_CREAT) as first, open_descriptor(paths[1], flags) as second:
        for index in range(write_count):
            for part, descriptor in enumerate([first, second]):
                os.pwrite(descriptor, b"data", MIB + stride * (2 * index + part))
    assert max(cluster.get_stats(index)["size_report_count"] for index in range(2)) < 15


def test_stat_never_shows_the_end_of_a_write_that_did_not_extend(cluster):
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, os.O_WRONLY | os.O_CREAT))
                       for path in cluster.get_paths("file")]

        def write_pairs():
            for index in range(1, 1501):
                os.pwrite(descriptors[index % 4], b"a", index * 1000 - 1)
                os.pwrite(descriptors[(index + 1) % 4], b"b", index * 1000 - 500)

        def check_size(descriptor):
            assert os.fstat(descriptor).st_size % 1000 == 0

        run_concurrently([write_pairs], background=[lambda descriptor=descriptor: check_size(descriptor)
                                                    for descriptor in descriptors])


def test_stat_during_a_local_extension_does_not_lower_the_cached_size(cluster):
    remote_path, path = cluster.get_paths("file")[:2]
    with (open_descriptor(remote_path, os.O_WRONLY | os.O_CREAT) as remote,
          open_descriptor(path) as local):
        sizes = [os.pwrite(remote, b"r" * 100, 0)]

        def extend_file():
            for descriptor in [local, remote] * 100:
                sizes.append(sizes[-1] + os.pwrite(descriptor, b"r" * 100, sizes[-1]))

        def check_stat():
            cached_size = get_cached_size(local)
            path.stat()
            assert get_cached_size(local) >= cached_size

        def check_last_page():
            assert b"\0" not in read_with_sendfile(local, sizes[-1] - 1)

        run_concurrently([extend_file], background=[check_stat, check_stat, check_last_page])


def test_each_overwrite_changes_the_times_once(cluster):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(bytes(4 * MIB))

    def get_common_times():
        (times,) = {(status.st_mtime_ns, status.st_ctime_ns) for status in map(os.stat, paths)}
        return times

    with open_descriptor(paths[0], os.O_WRONLY) as high, open_descriptor(paths[1], os.O_WRONLY) as low:
        times = get_common_times()
        for descriptor, offset in [(high, 4 * MIB - 4), (low, 0)] * 10:
            os.pwrite(descriptor, b"data", offset)
            previous_times, times = times, get_common_times()
            assert all(time > previous for time, previous in zip(times, previous_times))
    # close and the read flush the writes.
    paths[2].read_bytes()
    assert get_common_times() == times

"""Reads that stop at the cached size, after an extension that has taken effect and then timed out."""

import contextlib
import ctypes
import errno
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import open_descriptor, wait_until
from stalled_extensions_support import read_with_sendfile
from system_calls import expect_error, get_cached_size, submit_io_uring, submit_libaio


def read_with_libaio(descriptor):
    return submit_libaio(False, descriptor, ctypes.create_string_buffer(100), 100, 2)


def read_with_io_uring(descriptor):
    return submit_io_uring(False, descriptor, ctypes.create_string_buffer(100), 100, 2)


READ_FUNCTIONS = [read_with_libaio, read_with_io_uring, read_with_sendfile]


def test_reads_do_not_miss_an_extension_that_timed_out_in_the_log(make_cluster):
    """The leases outlast the pause, so the supervisors do nothing."""
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="120s",
                           operation_timeout="8s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    local, remote = cluster.get_paths("file")
    with (open_descriptor(local) as writer, open_descriptor(remote, os.O_RDONLY) as watcher,
          ThreadPoolExecutor(6) as executor):
        os.write(writer, b"ab")
        cluster.pause(*block_servers)
        try:
            with expect_error(errno.EIO):
                os.write(writer, b"cde")
            assert min(get_cached_size(writer), get_cached_size(watcher)) >= 5
            reads = [executor.submit(read, descriptor) for descriptor in (writer, watcher)
                     for read in READ_FUNCTIONS]
        finally:
            cluster.resume(*block_servers)
        # A call that directly follows a timeout on the same file can fail at once.
        assert {read.result() for read in reads} <= {3, -errno.EIO}
        wait_until(lambda: get_cached_size(writer) == get_cached_size(watcher) == 5)
        assert [read(watcher) for read in READ_FUNCTIONS] == [3, 3, 3]


def test_coordinator_passes_the_report_of_a_stalled_extension_to_all_watchers(make_cluster):
    """The writer has over four other holders of the open token, and the highest incarnation."""
    cluster = make_cluster(nodes=6, managers=1, block_servers=3, lease_duration="120s",
                           operation_timeout="8s")
    cluster.restart("node-5")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for path in cluster.get_paths("file")]
        os.write(descriptors[5], b"ab")
        cluster.pause(*block_servers)
        try:
            with expect_error(errno.EIO):
                os.write(descriptors[5], b"cde")
            assert min(map(get_cached_size, descriptors)) >= 5
        finally:
            cluster.resume(*block_servers)
        wait_until(lambda: set(map(get_cached_size, descriptors)) == {5})
    assert any(cluster.get_stats(index).get("stall_broadcast_count", 0) for index in range(5))


def test_writes_that_stall_together_share_their_report(make_cluster):
    """Each report calls every node that has the file open."""
    rank_count = 64
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, lease_duration="120s",
                           operation_timeout="20s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]

    def count_reports():
        statistics = json.loads(os.getxattr(cluster.mounts[0], "system.gyrefs.statistics"))
        return statistics.get("stalled_change_report_count", 0)

    with open_descriptor(cluster.mounts[0] / "file") as descriptor, ThreadPoolExecutor(rank_count) as pool:
        os.write(descriptor, bytes(rank_count))
        cluster.pause(*block_servers)
        try:
            writes = [pool.submit(os.pwrite, descriptor, b"x", rank) for rank in range(rank_count)]
            wait_until(count_reports)
            # Separate reports would all start within this time.
            time.sleep(1)
            assert count_reports() <= rank_count // 4
        finally:
            cluster.resume(*block_servers)
        assert [write.result() for write in writes] == [1] * rank_count

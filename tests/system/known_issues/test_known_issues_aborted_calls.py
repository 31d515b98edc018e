"""Open bugs of calls that end with their daemon. Each test asserts the result of a local disk."""

import errno
import os
import time

import pytest
from aborted_calls_support import (abort_change, abort_extension, kill_node_during_split_call,
                                   kill_with_supervisor)
from harness import open_descriptor
from known_issue_support import mark_known_issue
from stalled_extensions_support import read_with_sendfile
from system_calls import open_on_failing_node


@mark_known_issue("the metanode applies a request with a lease without asking its sender")
def test_append_that_is_aborted_on_its_way_has_no_effect(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="12s")
    paths = cluster.get_paths("log")
    with (open_descriptor(paths[0]) as reader,
          open_on_failing_node(paths[1], os.O_WRONLY | os.O_APPEND) as log):
        # Makes node-0 the metanode.
        os.fchmod(reader, 0o600)
        # The first append can be redirected, and then yields no request lease.
        for _ in range(3):
            os.write(log, b"o")
        has_failed = abort_change(cluster, lambda: os.write(log, b"new"),
                                  lambda: kill_with_supervisor(cluster, "node-1"))
        # The request was still in the socket of the metanode, so nothing was locked for it.
        time.sleep(1)
        assert os.pread(reader, 10, 0) == (b"ooo" if has_failed else b"ooonew")


@mark_known_issue("no living node knows of the extension, and a read at the end sends no request")
def test_copy_does_not_miss_the_extension_of_a_dead_writer(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3, lease_duration="12s")
    with abort_extension(cluster) as watcher:
        copied_size = read_with_sendfile(watcher)
        assert copied_size in (os.fstat(watcher).st_size - 2, -errno.EIO)


@mark_known_issue("the kernel drops an error once it has transferred bytes")
@pytest.mark.parametrize("is_write", [True, False], ids=["write", "read"])
def test_split_call_of_a_killed_node_gives_its_full_count_or_an_error(make_cluster, is_write):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")
    data, call = kill_node_during_split_call(cluster, is_write)
    assert isinstance(call.exception(), OSError) or len(call.result()) == len(data)

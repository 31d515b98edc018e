"""A call that ends with its daemon has an unknown outcome, which is final once that node is recovered."""

import os
import time

import pytest
from aborted_calls_support import (abort_change, abort_extension, kill_node_during_split_call,
                                   kill_with_supervisor)
from harness import open_descriptor, wait_until
from stalled_extensions_support import read_with_sendfile
from system_calls import LIBC, open_on_failing_node, raise_if_failed

MNT_FORCE, MNT_DETACH = 1, 2


def wait_for_recovery(cluster, name):
    wait_until(lambda: f"recovered {name} " in cluster.read_logs()["manager-0"])


def assert_contents_are_final(cluster, name, path):
    """Asserts that the contents of `path` outlast a restart of the node `name`, and returns them."""
    contents = path.read_bytes()
    cluster.start(name)
    time.sleep(1)
    assert all(copy.read_bytes() == contents for copy in cluster.get_paths(path.name))
    return contents


@pytest.mark.parametrize("method", ["kill", "forced_unmount"])
def test_aborted_append_has_no_effect_after_the_recovery(make_cluster, method):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="12s")
    paths = cluster.get_paths("log")

    def abort():
        if method == "kill":
            kill_with_supervisor(cluster, "node-1")
        else:
            # A child process would wait in the close of its copy of the descriptor.
            raise_if_failed(LIBC.umount2(bytes(cluster.mounts[1]), MNT_FORCE | MNT_DETACH))

    with (open_descriptor(paths[0]) as reader,
          open_on_failing_node(paths[1], os.O_WRONLY | os.O_APPEND) as log):
        # A new file has the metanode of its directory. A change of the mode moves that role.
        os.fchmod(reader, 0o600)
        os.write(log, b"old")
        has_failed = abort_change(cluster, lambda: os.write(log, b"new"), abort)
    if method == "forced_unmount":
        cluster.wait_for_exit("node-1")
    wait_for_recovery(cluster, "node-1")
    contents = assert_contents_are_final(cluster, "node-1", paths[0])
    assert contents == b"oldnew" or (has_failed and contents == b"old")


def test_copy_includes_the_extension_of_a_dead_writer_after_its_recovery(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3, lease_duration="12s")
    with abort_extension(cluster) as watcher:
        wait_for_recovery(cluster, "node-1")
        # The watcher fetches the size by itself: no call on its node sends a request for it.
        wait_until(lambda: read_with_sendfile(watcher) == len(b"cde"))
    assert assert_contents_are_final(cluster, "node-1", cluster.mounts[2] / "file") == b"abcde"


@pytest.mark.parametrize("is_write", [True, False], ids=["write", "read"])
def test_split_call_of_a_killed_node_is_whole_after_the_recovery(make_cluster, is_write):
    """The kernel drops an error once it has transferred bytes, so the count can be short."""
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")
    data, call = kill_node_during_split_call(cluster, is_write)
    transferred = b"" if isinstance(call.exception(), OSError) else call.result()
    assert data.startswith(transferred)
    wait_for_recovery(cluster, "node-0")
    contents = assert_contents_are_final(cluster, "node-0", cluster.mounts[1] / "file")
    assert contents in (data, data[:1]) and len(contents) >= len(transferred)

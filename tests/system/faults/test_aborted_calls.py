"""A change whose call the kernel has aborted does not take effect later (I14)."""

import os
import time

import pytest
from aborted_calls_support import abort_change, kill_with_supervisor
from harness import open_descriptor
from system_calls import LIBC, open_on_failing_node, raise_if_failed

MNT_FORCE, MNT_DETACH = 1, 2


@pytest.mark.parametrize("method", ["kill", "forced_unmount"])
def test_append_that_is_aborted_on_its_way_has_no_effect(make_cluster, method):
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
        # The request was still in the socket of the metanode, so nothing was locked for it.
        time.sleep(1)
        assert os.pread(reader, 10, 0) == (b"old" if has_failed else b"oldnew")
    if method == "forced_unmount":
        cluster.terminate("node-1")

"""Open bugs of the mount point. Each test asserts the promise."""

import contextlib

import pytest
from test_detached_mounts import check_sendfile_after_truncation


@pytest.mark.xfail(reason="the local directory shows while no daemon runs", raises=AssertionError,
                   strict=False)
def test_write_below_the_mount_point_of_a_stopped_node_fails_or_is_shared(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    local, remote = cluster.get_paths("file")
    cluster.terminate("node-0")
    with contextlib.suppress(OSError):
        local.write_bytes(b"record")
        assert remote.exists()


@pytest.mark.xfail(reason="no path leads into a detached mount that only descriptors hold",
                   raises=AssertionError, strict=False)
def test_sendfile_follows_a_remote_truncation_after_a_lazy_unmount(make_cluster):
    check_sendfile_after_truncation(make_cluster(nodes=2, block_servers=3, managers=1), "pass")

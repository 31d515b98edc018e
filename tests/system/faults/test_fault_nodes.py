"""The loss of nodes and managers, one scenario at a time."""

import errno
import os
import time
from concurrent.futures import ProcessPoolExecutor

import pytest
from fault_support import SHORT_LEASE, get_expelled_nodes
from harness import MIB, open_descriptor, wait_until
from namespace_cluster import NamespaceCluster
from system_calls import expect_error, is_stale, open_on_failing_node

MAX_STALL_SECONDS = 60


@pytest.fixture
def cluster(make_cluster):
    """Only a revoke, close or fsync flushes, so a write that has returned is in its node's log alone."""
    return make_cluster(nodes=3, disk_size="64MiB", lease_duration=SHORT_LEASE, flush_interval="1m")


@pytest.mark.parametrize("killed_names", [["node-1"], ["node-0"], ["node-0", "node-1"]],
                         ids=["writer", "metanode", "both"])
def test_synced_extension_by_less_than_a_block_survives(cluster, killed_names):
    paths = cluster.get_paths("file")
    with open_on_failing_node(paths[0]) as metanode, open_on_failing_node(paths[1]) as writer:
        os.pwrite(metanode, b"a" * 5000, 0)
        os.pwrite(writer, b"b" * 100, 5000)
        os.fsync(writer)
        cluster.kill(*killed_names)
    assert paths[2].stat().st_size == 5100
    assert paths[2].read_bytes() == b"a" * 5000 + b"b" * 100


@pytest.mark.sanitizer
@pytest.mark.parametrize("metanode_index", [0, 1], ids=["writer_is_metanode", "reader_is_metanode"])
def test_writes_without_fsync_survive_their_writer(cluster, metanode_index):
    paths = cluster.get_paths("file")
    paths[metanode_index].touch()
    contents = os.urandom(3 * MIB)
    with open_on_failing_node(paths[0]) as writer:
        for begin, end in (0, 1), (1, 9000), (9000, len(contents)):
            os.pwrite(writer, contents[begin:end], begin)
        cluster.kill("node-0")
    assert paths[1].read_bytes() == contents


@pytest.mark.parametrize("create, remove, observer_index",
                         [(os.mknod, os.unlink, 1), (os.mkdir, os.rmdir, 2)], ids=["file", "directory"])
def test_fstat_of_a_removed_inode_fails_with_eio_after_an_expulsion(cluster, create, remove, observer_index):
    paths = cluster.get_paths("entry")
    create(paths[1])
    # An O_PATH descriptor on node `observer_index` does not keep the inode alive, so it shows the deletion.
    with (open_on_failing_node(paths[0], os.O_RDONLY) as descriptor,
          open_descriptor(paths[observer_index], os.O_PATH) as observer):
        remove(paths[1])
        cluster.pause("node-0")
        wait_until(lambda: is_stale(observer))
        cluster.resume("node-0")
        wait_until(lambda: cluster.get_stats(0).get("expulsion_count") == 1)
        os.listdir(cluster.mounts[0])
        with expect_error(errno.EIO):
            os.fstat(descriptor)


def test_replay_of_a_former_metanode_changes_nothing(cluster):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(b"a" * 100_000)
    paths[0].chmod(0o600)
    # A truncation moves the metanode role.
    os.truncate(paths[1], 10)
    paths[1].chmod(0o640)
    assert cluster.get_stats(0)["metanode_handoff_count"] > 0
    with open_descriptor(paths[1]) as descriptor:
        os.pwrite(descriptor, b"bb", 9)
    expected_attributes = paths[1].stat()
    cluster.unmount(1)
    (cluster.mounts[0] / "recovery_barrier").write_bytes(b"x")
    cluster.kill("node-0")
    assert (cluster.mounts[2] / "recovery_barrier").read_bytes() == b"x"
    assert paths[2].read_bytes() == b"a" * 9 + b"bb"
    attributes = paths[2].stat()
    assert attributes.st_mode == expected_attributes.st_mode
    assert attributes.st_mtime_ns == expected_attributes.st_mtime_ns


@pytest.mark.parametrize("manager", ["manager-0", "manager-1", "manager-2"])
def test_token_server_and_holder_die_together(cluster, manager):
    """The files cover the token shards of every manager."""
    names = [f"file-{index}" for index in range(32)]
    for name in names:
        (cluster.mounts[1] / name).write_bytes(b"old old")
    descriptors = [os.open(cluster.mounts[0] / name, os.O_RDWR) for name in names]
    for descriptor in descriptors:
        os.pwrite(descriptor, b"dirty dirty", 0)
    cluster.kill(manager, "node-0")
    for descriptor in descriptors:
        with pytest.raises(OSError):
            os.close(descriptor)
    # A grant before the replay would let the dirty writes replace these.
    for name in names:
        with open_descriptor(cluster.mounts[1] / name) as descriptor:
            os.pwrite(descriptor, b"newer", 0)
    assert {(cluster.mounts[2] / name).read_bytes() for name in names} == {b"newer dirty"}


@pytest.mark.parametrize("peer_roles", [["node"], ["node", "block-server"]], ids=["nodes", "nodes_and_disks"])
@pytest.mark.parametrize("metanode_index", [0, 2], ids=["token_holder", "metanode"])
def test_node_that_reaches_only_the_managers(make_cluster, metanode_index, peer_roles):
    cluster = make_cluster(cluster_type=NamespaceCluster, disk_size="64MiB", flush_interval="1m")
    paths = cluster.get_paths("file")
    paths[metanode_index].touch()
    peers = [name for role in peer_roles for name in cluster.get_names(role) if name != "node-2"]
    # A separate process has the descriptor, because each exec would flush the dirty write.
    with ProcessPoolExecutor(1) as client:
        descriptor = client.submit(os.open, paths[2], os.O_RDWR).result()
        client.submit(os.pwrite, descriptor, b"cccc", 0).result()
        cluster.partition(peers, ["node-2"])
        start_time = time.monotonic()
        for index, data in enumerate([b"a", b"b"]):
            with open_descriptor(paths[index]) as other:
                os.pwrite(other, data, index)
        assert paths[0].read_bytes() == paths[1].read_bytes() == b"abcc"
        assert time.monotonic() - start_time < MAX_STALL_SECONDS
        cluster.heal()
    assert get_expelled_nodes(cluster) <= {"node-2"}
    assert paths[2].read_bytes() == b"abcc"

"""Helpers that test_rollback.py shares with other test modules."""

import shutil

from harness import wait_until

REMAINING_NAMES = ("block-server-0", "block-server-1", "manager-0")


def start_and_wait_for_leader(cluster, names):
    log_offset = len(cluster.read_logs().get("manager-0", ""))
    for name in names:
        cluster.start(name)
    wait_until(lambda: "joined the cluster" in cluster.read_logs()["manager-0"][log_offset:], timeout=20)


def start_with_rolled_back_disk(make_cluster):
    """Returns the cluster, and a file whose new contents are only on the stopped block-server-2."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s")
    cluster.expects_clean_fsck = False
    path = cluster.mounts[0] / "file"
    disk_path = cluster.get_disk_path("block-server-0")
    snapshot_path = disk_path.with_suffix(".snapshot")
    path.write_bytes(b"old")
    cluster.down()
    shutil.copy(disk_path, snapshot_path)
    for name in ("block-server-0", "block-server-2", "manager-0", "node-0"):
        cluster.start(name)
    path.write_bytes(b"new")
    cluster.down()
    snapshot_path.rename(disk_path)
    for name in (*REMAINING_NAMES, "node-0"):
        cluster.start(name)
    return cluster, path

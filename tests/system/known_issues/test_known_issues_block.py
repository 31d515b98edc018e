"""Promises that the block servers do not keep. See docs/known-issues.md."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from damage_support import DATA_OFFSET, list_object_blocks, stop_without_logs
from disk_management_support import ADDED, append_server, run_disk_command
from full_disk_catch_up_support import check_attributes, start_with_outdated_full_disk
from harness import wait_until
from rollback_support import REMAINING_NAMES, start_and_wait_for_leader, start_with_rolled_back_disk


@pytest.mark.xfail(reason="the two running disks equal those after a crash without a rollback",
                   raises=AssertionError, strict=True)
def test_rollback_that_only_an_absent_disk_knows_returns_no_old_contents(make_cluster):
    _, path = start_with_rolled_back_disk(make_cluster)
    assert path.read_bytes() == b"new"


@pytest.mark.xfail(reason="a read stores its block on a majority, which needs the full disk", strict=False)
def test_outdated_disk_that_is_full_of_live_data_serves_all_missed_files(make_cluster):
    cluster = start_with_outdated_full_disk(make_cluster)
    with ThreadPoolExecutor() as executor:
        try:
            executor.submit(check_attributes, cluster).result(timeout=15)
        finally:
            cluster.start("block-server-2")


@pytest.mark.xfail(reason="recovery cannot tell which records an invalid batch had", raises=AssertionError,
                   strict=False)
def test_cluster_starts_with_a_different_invalid_batch_on_each_disk(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s")
    cluster.expects_clean_fsck = False
    inodes = []
    for index in range(3):
        cluster.up()
        (cluster.mounts[0] / str(index)).write_bytes(b"data")
        inodes.append((cluster.mounts[0] / str(index)).stat().st_ino)
        stop_without_logs(cluster)
    for index, damaged_inode in enumerate(inodes):
        with cluster.get_disk_path(f"block-server-{index}").open("r+b") as disk:
            for inode, _, offset, *_ in list_object_blocks(disk.read(DATA_OFFSET)):
                if inode == damaged_inode:
                    os.pwrite(disk.fileno(), b"\xFF", offset)
    start_and_wait_for_leader(cluster, ("block-server-2", *REMAINING_NAMES))


@pytest.mark.xfail(reason="the target of a switch waits 3 s for a dead peer", raises=AssertionError,
                   strict=False)
def test_death_of_a_replica_during_a_move_does_not_depose_the_leader(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    cluster.expects_clean_fsck = False
    append_server(cluster, key="added")
    run_disk_command(cluster, "add", ADDED, "--no-wait")
    cluster.start(ADDED)

    def list_sources():
        log = cluster.read_logs()["manager-0"]
        return dict(re.findall(r"starting the move of placement group (\d) from (\S+)", log))

    # Three of the four groups move. Group 1 has the cluster record.
    wait_until(lambda: "1" in list_sources() or len(list_sources()) == 3)
    cluster.kill("block-server-1" if list_sources().get("1") == "block-server-0" else "block-server-0")
    time.sleep(6)
    assert "lost the cluster manager's lease" not in cluster.read_logs()["manager-0"]

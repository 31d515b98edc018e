"""More than fault_tolerance block servers start on zeroed disks, and the original disks are put back."""

import os
import subprocess
import time

import pytest
from harness import make_command, wait_until
from test_damage import get_report, stop_without_logs
from test_known_issues_block import start_and_wait_for_leader

REGION_TABLE_DISKS = (4, 5, 0)


@pytest.mark.parametrize("disk_indexes, node_names, keeps_logs", [
    pytest.param(REGION_TABLE_DISKS, [], False, id="no_logs", marks=pytest.mark.xfail(
        reason="rows are lost in about 1 of 25 runs", strict=False)),
    pytest.param(REGION_TABLE_DISKS, [], True, id="node_log", marks=pytest.mark.xfail(
        reason="the absent log of node-0 is sealed as empty", strict=False)),
    pytest.param(REGION_TABLE_DISKS, ["node-0"], False, id="mounted", marks=pytest.mark.xfail(
        reason="the unexplained loss of no_logs may also occur here", strict=False)),
    pytest.param((1, 2, 3), [], False, id="other_disks", marks=pytest.mark.xfail(
        reason="the unexplained loss of no_logs may also occur here", strict=False)),
])
def test_files_survive_a_start_with_swapped_disks(make_cluster, disk_indexes, node_names, keeps_logs):
    cluster = make_cluster(nodes=1, block_servers=6, managers=1, fault_tolerance=1, disk_size="64MiB",
                           lease_duration="4s", operation_timeout="10s")
    cluster.expects_clean_fsck = False
    expected_files = {cluster.mounts[0] / str(index): os.urandom(1 << 20) for index in range(10)}
    for path, data in expected_files.items():
        path.write_bytes(data)
    if keeps_logs:
        cluster.kill_all()
    else:
        stop_without_logs(cluster)
    disk_paths = [cluster.get_disk_path(f"block-server-{index}") for index in disk_indexes]
    for disk_path in disk_paths:
        saved_path = disk_path.rename(disk_path.with_suffix(".saved"))
        disk_path.touch()
        os.truncate(disk_path, saved_path.stat().st_size)
    names = [*(f"block-server-{index}" for index in range(6)), "manager-0"]
    start_and_wait_for_leader(cluster, names + node_names)
    time.sleep(5)
    cluster.down()
    for disk_path in disk_paths:
        disk_path.with_suffix(".saved").rename(disk_path)
    start_and_wait_for_leader(cluster, names)
    wait_until(lambda: "recovery is in progress" not in " ".join(get_report(cluster)["problems"]), timeout=30)
    subprocess.run(make_command("fsck", cluster.config_path, "--repair"), check=True, timeout=120)
    cluster.start("node-0")
    assert [path.name for path, data in expected_files.items() if path.read_bytes() != data] == []

"""More than fault_tolerance block servers start on zeroed disks, and the original disks are put back."""

import os
import shutil
import subprocess
import time

import pytest
from damage_support import get_report, stop_without_logs
from harness import Cluster, make_command, wait_until, zero_file
from rollback_support import start_and_wait_for_leader

REGION_TABLE_DISKS = (4, 5, 0)


def stop_with_manager_log(cluster):
    cluster.terminate("node-0")
    wait_until(lambda: all(member["role"] == "manager" for member in get_report(cluster)["members"]))
    cluster.kill_all()


@pytest.mark.parametrize("disk_indexes, node_names, stop_cluster", [
    pytest.param(REGION_TABLE_DISKS, [], stop_without_logs, id="no_logs"),
    pytest.param(REGION_TABLE_DISKS, [], stop_with_manager_log, id="manager_log"),
    pytest.param(REGION_TABLE_DISKS, [], Cluster.kill_all, id="node_log"),
    pytest.param(REGION_TABLE_DISKS, ["node-0"], stop_without_logs, id="mounted"),
    pytest.param((1, 2, 3), [], stop_without_logs, id="other_disks"),
])
def test_files_survive_a_start_with_swapped_disks(make_cluster, disk_indexes, node_names, stop_cluster):
    cluster = make_cluster(nodes=1, block_servers=6, managers=1, fault_tolerance=1, disk_size="64MiB",
                           lease_duration="4s", operation_timeout="10s")
    cluster.expects_clean_fsck = False
    expected_files = {cluster.mounts[0] / str(index): os.urandom(1 << 20) for index in range(10)}
    for path, data in expected_files.items():
        path.write_bytes(data)
    stop_cluster(cluster)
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


def test_original_disks_serve_after_the_procedure_in_their_refusal(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s")
    path = cluster.mounts[0] / "file"
    data = os.urandom(1 << 20)
    path.write_bytes(data)
    cluster.down()
    names = [f"block-server-{index}" for index in range(3)]
    disk_paths = [cluster.get_disk_path(name) for name in names]
    for disk_path in disk_paths:
        shutil.copy(disk_path, disk_path.with_suffix(".saved"))
        zero_file(disk_path)
    for name in (*names, "manager-0"):
        cluster.start(name)
    wait_until(lambda: "put them back" in cluster.read_logs()["manager-0"], timeout=60)
    cluster.kill(names[0])
    disk_paths[0].with_suffix(".saved").rename(disk_paths[0])
    refusal = subprocess.run(make_command("block-server", cluster.config_path, names[0]), capture_output=True,
                             text=True, timeout=60)
    assert "Keep its contents" in refusal.stderr and "stop every manager and block server" in refusal.stderr
    cluster.down()
    for disk_path in disk_paths[1:]:
        disk_path.with_suffix(".saved").rename(disk_path)
    for name in (*names, "manager-0", "node-0"):
        cluster.start(name)
    assert path.read_bytes() == data

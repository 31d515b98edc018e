"""Open bugs in the rebuild and replacement of disks."""

import json
import os
import shutil
import subprocess
import time

import pytest
from damage_support import get_report
from disk_management_support import append_server, edit_config, get_address, select_address
from fault_support import get_leader
from harness import make_command, run_gyrefs, wait_until, zero_file
from namespace_cluster import NamespaceCluster
from rollback_support import start_and_wait_for_leader


def run_administration_command(cluster, *arguments):
    return subprocess.run(cluster.make_administration_command(*arguments), capture_output=True, text=True,
                          timeout=100)


def get_disk_report(cluster, name):
    report = json.loads(run_administration_command(cluster, "status", "--json").stdout)
    return next(disk for disk in report["disks"] if disk["name"] == name)


def count_elections(cluster):
    return sum(log.count("became the cluster manager") for log in cluster.read_logs().values())


@pytest.mark.xfail(reason="the handover counts a rebuilt disk as a failed group", strict=False)
def test_leader_with_a_rebuilt_disk_and_one_broken_link_keeps_its_role(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=2, fault_tolerance=1, disk_size="64MiB")
    wait_until(lambda: run_administration_command(cluster, "status").returncode == 0)
    cluster.kill("block-server-5")

    def is_disk_rebuilt():
        time.sleep(1)
        return get_disk_report(cluster, "block-server-5")["metadata_replica_count"] == 0

    wait_until(is_disk_rebuilt, timeout=90)
    leader, election_count = get_leader(cluster), count_elections(cluster)
    standbys = [name for name in cluster.get_names("manager") if name != leader]
    for standby, server in zip(standbys, ("block-server-3", "block-server-4")):
        cluster.partition([standby], [server])
    cluster.kill(leader)
    wait_until(lambda: count_elections(cluster) > election_count, timeout=30)
    time.sleep(30)
    assert count_elections(cluster) == election_count + 1, "the new leader handed its role over"


@pytest.mark.xfail(reason="a zeroed disk takes the instance id of its first peer", strict=False)
def test_zeroed_disk_beside_a_disk_of_an_earlier_format_is_rebuilt(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    cluster.expects_clean_fsck = False
    names = [f"block-server-{index}" for index in range(3)]
    cluster.down()
    disk_path = cluster.get_disk_path(names[0])
    previous_path = shutil.copy(disk_path, disk_path.with_suffix(".previous"))
    run_gyrefs("format", cluster.config_path, "--force")
    for name in (*names, "manager-0", "node-0"):
        cluster.start(name)
    cluster.down()
    current_path = disk_path.rename(disk_path.with_suffix(".current"))
    shutil.copy(previous_path, disk_path)
    zero_file(cluster.get_disk_path(names[1]))
    cluster.start(names[0])
    with subprocess.Popen(make_command("block-server", cluster.config_path, names[1])) as server:
        try:
            # The two block servers exchange their states in this interval.
            time.sleep(5)
            cluster.kill(names[0])
            current_path.rename(disk_path)
            for name in (names[0], names[2], "manager-0"):
                cluster.start(name)
            wait_until(lambda: server.poll() is not None or get_report(cluster)["health"] == "healthy",
                       timeout=30)
            assert server.poll() is None, "the zeroed disk was refused"
        finally:
            server.kill()


SERVER_NAMES = [f"block-server-{index}" for index in range(6)]


def make_six_disk_cluster(make_cluster, lease_duration="4s"):
    cluster = make_cluster(nodes=1, block_servers=6, managers=1, fault_tolerance=1, disk_size="64MiB",
                           lease_duration=lease_duration, operation_timeout="10s")
    cluster.expects_clean_fsck = False
    return cluster


@pytest.mark.xfail(reason="the leader has chosen a new instance id", strict=False)
def test_only_intact_disk_is_accepted_after_a_late_start(make_cluster):
    cluster = make_six_disk_cluster(make_cluster)
    cluster.down()
    *zeroed_names, intact_name = SERVER_NAMES
    for name in zeroed_names:
        zero_file(cluster.get_disk_path(name))
    start_and_wait_for_leader(cluster, [*zeroed_names, "manager-0"])
    with subprocess.Popen(make_command("block-server", cluster.config_path, intact_name)) as server:
        try:
            wait_until(lambda: server.poll() is not None or get_report(cluster)["disks"][-1]["state"] == "up",
                       timeout=30)
            assert server.poll() is None, "the intact disk was refused"
        finally:
            server.kill()


@pytest.mark.xfail(reason="the outdated majority is not recognized", strict=False)
def test_files_survive_a_start_on_outdated_disk_images(make_cluster):
    cluster = make_six_disk_cluster(make_cluster)
    names = [*SERVER_NAMES, "manager-0"]
    (cluster.mounts[0] / "earlier").write_bytes(os.urandom(1 << 20))
    cluster.down()
    disk_paths = [cluster.get_disk_path(name) for name in SERVER_NAMES[:-1]]
    for disk_path in disk_paths:
        shutil.copy(disk_path, disk_path.with_suffix(".outdated"))
    start_and_wait_for_leader(cluster, [*names, "node-0"])
    expected_files = {cluster.mounts[0] / str(index): os.urandom(1 << 20) for index in range(8)}
    for path, data in expected_files.items():
        path.write_bytes(data)
    cluster.kill_all()
    for disk_path in disk_paths:
        disk_path.rename(disk_path.with_suffix(".current"))
        disk_path.with_suffix(".outdated").rename(disk_path)
    start_and_wait_for_leader(cluster, names)
    # The leader recovers its predecessor in this interval.
    time.sleep(8)
    cluster.down()
    for disk_path in disk_paths:
        disk_path.with_suffix(".current").rename(disk_path)
    start_and_wait_for_leader(cluster, [*names, "node-0"])
    assert [path.name for path, data in expected_files.items() if path.read_bytes() != data] == []


@pytest.mark.xfail(reason="a new leader restarts the disk's timeout, but not the command's", strict=False)
def test_stopped_block_server_is_replaced_during_a_change_of_the_leader(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=5, managers=2, fault_tolerance=1, disk_size="64MiB")
    cluster.expects_clean_fsck = False
    name = SERVER_NAMES[1]
    wait_until(lambda: get_report(cluster)["health"] == "healthy", timeout=20)
    edit_config(cluster, get_address(cluster, name), select_address(cluster))
    cluster.kill(name)
    with subprocess.Popen(make_command("disk", "replace", cluster.config_path, name, "--no-wait"),
                          stderr=subprocess.PIPE, text=True) as command:
        try:
            # The leader reports the disk as down after 3 s.
            time.sleep(2)
            cluster.kill(get_leader(cluster))
            error_message = command.communicate(timeout=30)[1]
        finally:
            command.kill()
            cluster.kill_all()
    assert command.returncode == 0, error_message


def start_on_zeroed_disks(cluster, zeroed_names):
    """Crashes `cluster`, and returns when its next leader waits for the original disks of `zeroed_names`."""
    cluster.expects_clean_fsck = False
    names = [name for name in cluster.pids if not name.startswith("node")]
    cluster.kill_all()
    for disk_path in map(cluster.get_disk_path, zeroed_names):
        original_path = disk_path.rename(disk_path.with_suffix(".original"))
        disk_path.touch()
        os.truncate(disk_path, original_path.stat().st_size)
    for name in names:
        cluster.start(name)
    wait_until(lambda: "put them back" in cluster.read_logs()["manager-0"], timeout=30)


def restore_original_disks(cluster, names):
    for disk_path in map(cluster.get_disk_path, names):
        disk_path.with_suffix(".original").rename(disk_path)


def write_random_files(cluster):
    """Returns the contents of each new file, by path."""
    expected_files = {cluster.mounts[0] / str(index): os.urandom(300_000) for index in range(8)}
    for path, data in expected_files.items():
        path.write_bytes(data)
    return expected_files


def verify_files_after_restart(cluster, expected_files):
    start_and_wait_for_leader(cluster, [*SERVER_NAMES, "manager-0", "node-0"])
    assert [path.name for path, data in expected_files.items() if path.read_bytes() != data] == []


@pytest.mark.xfail(reason="the wait for a lost region table ends only when a node joins", strict=False)
def test_scrub_runs_after_the_acknowledgement_of_a_lost_region_table(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="2s")
    start_on_zeroed_disks(cluster, SERVER_NAMES[:3])
    subprocess.run(make_command("acknowledge-metadata-loss", cluster.config_path), check=True, timeout=20)
    result = subprocess.run(make_command("scrub", cluster.config_path), capture_output=True, text=True,
                            timeout=8)
    assert "does not serve" not in result.stderr


@pytest.mark.xfail(reason="the leader keeps the record that it has restored during the swap", strict=False)
def test_files_survive_the_return_of_swapped_disks_under_a_running_leader(make_cluster):
    cluster = make_six_disk_cluster(make_cluster, lease_duration="2s")
    expected_files = write_random_files(cluster)
    zeroed_names = SERVER_NAMES[1:4]
    start_on_zeroed_disks(cluster, zeroed_names)
    for name in zeroed_names:
        cluster.kill(name)
        restore_original_disks(cluster, [name])
        cluster.start(name)
        time.sleep(0.5)
    # The leader repeats its test for a loss in this interval.
    time.sleep(2)
    cluster.down()
    verify_files_after_restart(cluster, expected_files)


@pytest.mark.xfail(reason="moves of placement groups copy the empty replicas and their loss", strict=False)
def test_files_are_readable_after_a_move_of_metadata_during_a_swap(make_cluster):
    cluster = make_six_disk_cluster(make_cluster, lease_duration="2s")
    expected_files = write_random_files(cluster)
    zeroed_names = SERVER_NAMES[1:4]
    start_on_zeroed_disks(cluster, zeroed_names)
    # A stopped block server has the same effect, but only after 60 s.
    added_name = "block-server-6"
    append_server(cluster, added_name, key="added")
    subprocess.run(make_command("disk", "add", cluster.config_path, added_name, "--no-wait"), check=True,
                   timeout=20)
    cluster.start(added_name)
    wait_until(lambda: "finishing the move" in cluster.read_logs()["manager-0"], timeout=20)
    # Further placement groups move in this interval.
    time.sleep(5)
    cluster.down()
    restore_original_disks(cluster, zeroed_names)
    cluster.start(added_name)
    verify_files_after_restart(cluster, expected_files)

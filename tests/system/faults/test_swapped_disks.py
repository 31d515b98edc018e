"""Zeroed disks beyond fault_tolerance wait for the original disks, or for a repair."""

import os
import shutil
import subprocess
import time

import pytest
from damage_support import get_report, stop_without_logs
from disk_management_support import append_server
from harness import Cluster, get_error_message, make_command, run_gyrefs, wait_until, zero_file
from repair_waits_support import capture_output
from rollback_support import start_and_wait_for_leader

SERVER_NAMES = [f"block-server-{index}" for index in range(6)]
REGION_TABLE_NAMES = [SERVER_NAMES[index] for index in (4, 5, 0)]
CLUSTER_RECORD_NAMES = SERVER_NAMES[1:4]


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=1, block_servers=6, managers=1, fault_tolerance=1, disk_size="64MiB",
                        lease_duration="4s", operation_timeout="10s")


@pytest.fixture
def expected_files(cluster):
    """The contents of some new files, by path."""
    files = {cluster.mounts[0] / str(index): os.urandom(1 << 20) for index in range(10)}
    for path, data in files.items():
        path.write_bytes(data)
    return files


def stop_with_manager_log(cluster):
    cluster.terminate("node-0")
    wait_until(lambda: all(member["role"] == "manager" for member in get_report(cluster)["members"]))
    cluster.kill_all()


def swap_in_zeroed_disk(cluster, name):
    disk_path = cluster.get_disk_path(name)
    original_path = disk_path.rename(disk_path.with_suffix(".original"))
    disk_path.touch()
    os.truncate(disk_path, original_path.stat().st_size)


def restore_original_disk(cluster, name):
    disk_path = cluster.get_disk_path(name)
    disk_path.with_suffix(".original").rename(disk_path)


def assert_disks_are_zeroed(cluster, names):
    assert [name for name in names if cluster.get_disk_path(name).read_bytes().strip(b"\0")] == []


def assert_names_waiting_disks(message, names):
    assert all(f"{name} (blank)" in message for name in names), message
    assert "put back any disk that was swapped" in message and "gyrefs fsck --repair" in message


def wait_for_blank_disks(cluster, names):
    def list_blank_disks():
        return {disk["name"] for disk in get_report(cluster)["disks"] if disk["state"] == "blank"}

    wait_until(lambda: list_blank_disks() == set(names))


def start_on_zeroed_disks(cluster, zeroed_names):
    """Starts the block servers and the manager of the stopped `cluster`."""
    for name in zeroed_names:
        swap_in_zeroed_disk(cluster, name)
    for name in (*SERVER_NAMES, "manager-0"):
        cluster.start(name)
    wait_for_blank_disks(cluster, zeroed_names)


def restart_with_original_disks(cluster, names):
    cluster.kill_all()
    assert_disks_are_zeroed(cluster, names)
    for name in names:
        restore_original_disk(cluster, name)
    cluster.up()


def assert_files_are_intact(cluster, expected_files):
    assert [path.name for path, data in expected_files.items() if path.read_bytes() != data] == []
    wait_until(lambda: get_report(cluster)["health"] == "healthy")


@pytest.mark.parametrize("zeroed_names, stop_cluster", [
    pytest.param(REGION_TABLE_NAMES, stop_without_logs, id="no_logs"),
    pytest.param(REGION_TABLE_NAMES, stop_with_manager_log, id="manager_log"),
    pytest.param(CLUSTER_RECORD_NAMES, stop_without_logs, id="other_disks"),
    pytest.param(SERVER_NAMES[:5], Cluster.kill_all, id="one_survivor"),
    pytest.param(SERVER_NAMES, Cluster.kill_all, id="all_disks"),
])
def test_files_survive_a_start_with_swapped_disks(cluster, expected_files, zeroed_names, stop_cluster):
    stop_cluster(cluster)
    start_on_zeroed_disks(cluster, zeroed_names)
    # A leader would recover its predecessor in this interval.
    time.sleep(5)
    restart_with_original_disks(cluster, zeroed_names)
    assert_files_are_intact(cluster, expected_files)


@pytest.mark.parametrize("first_index", range(6))
def test_files_of_a_dead_node_survive_a_mount_during_the_swap(cluster, expected_files, first_index):
    zeroed_names = (2 * SERVER_NAMES)[first_index:first_index + 3]
    cluster.kill_all()
    start_on_zeroed_disks(cluster, zeroed_names)
    report = get_report(cluster)
    assert report["health"] == "critical"
    assert_names_waiting_disks(" ".join(report["problems"]), zeroed_names)
    assert_names_waiting_disks(get_error_message("fsck", cluster.config_path), zeroed_names)
    # A leader that has survived the swap reports the disks as down after 3 s.
    time.sleep(4)
    refusal = get_error_message("mount", cluster.config_path, cluster.mounts[0])
    assert_names_waiting_disks(refusal, zeroed_names)
    assert_disks_are_zeroed(cluster, zeroed_names)
    for name in zeroed_names:
        assert f"the disk of {name} is blank" in cluster.read_logs()[name]
        cluster.kill(name)
        restore_original_disk(cluster, name)
        cluster.start(name)
        time.sleep(0.5)
    cluster.start("node-0")
    assert_files_are_intact(cluster, expected_files)
    cluster.down()
    cluster.up()
    assert_files_are_intact(cluster, expected_files)


def test_files_are_readable_after_a_move_of_metadata_during_a_swap(cluster, expected_files):
    cluster.kill_all()
    start_on_zeroed_disks(cluster, REGION_TABLE_NAMES)
    # A stopped block server has the same effect, but only after 60 s.
    added_name = "block-server-6"
    append_server(cluster, added_name, key="added")
    run_gyrefs("disk", "add", cluster.config_path, added_name, "--no-wait")
    cluster.start(added_name)
    # The leader can move placement groups in this interval.
    time.sleep(10)
    restart_with_original_disks(cluster, REGION_TABLE_NAMES)
    assert_files_are_intact(cluster, expected_files)


def test_zeroed_disk_is_admitted_once_the_other_failed_group_returns(cluster, expected_files):
    stopped_name, zeroed_name = SERVER_NAMES[0], SERVER_NAMES[3]
    cluster.kill(stopped_name, zeroed_name)
    swap_in_zeroed_disk(cluster, zeroed_name)
    cluster.start(zeroed_name)
    wait_until(lambda: f"the disk of {zeroed_name} waits for admission" in cluster.read_logs()["manager-0"])
    assert_names_waiting_disks(" ".join(get_report(cluster)["problems"]), [zeroed_name])
    output = capture_output("disk", "replace", cluster.config_path, zeroed_name, timeout=5)
    assert f"Waiting for the admission of {zeroed_name}" in output
    cluster.start(stopped_name)
    assert_files_are_intact(cluster, expected_files)


def test_repair_expels_the_nodes_and_admits_the_disks(cluster, expected_files):
    # Its contents are metadata, of which each replica set keeps one replica.
    small_path = cluster.mounts[0] / "small"
    small_path.write_bytes(b"data")
    # The write reaches the third replica in this interval.
    time.sleep(1)
    zeroed_names = SERVER_NAMES[4:]
    cluster.kill(*zeroed_names)
    for name in zeroed_names:
        swap_in_zeroed_disk(cluster, name)
        cluster.start(name)
    output = run_gyrefs("fsck", cluster.config_path, "--repair").stdout
    assert "Expelling node node-0" in output and "Accepting the loss of metadata" in output
    assert all(f"Admitting the blank disk of {name}" in output for name in zeroed_names)
    for path, data in expected_files.items():
        assert f"/{path.name}: lost bytes" in output or path.read_bytes() == data
    assert_files_are_intact(cluster, {small_path: b"data"})


def test_only_intact_disk_is_accepted_after_a_late_start(cluster):
    cluster.down()
    *zeroed_names, intact_name = SERVER_NAMES
    for name in zeroed_names:
        swap_in_zeroed_disk(cluster, name)
    for name in (*zeroed_names, "manager-0"):
        cluster.start(name)
    error_message = get_error_message("fsck", cluster.config_path, "--repair")
    assert f"no answer from {intact_name}" in error_message and "--without" in error_message
    cluster.start(intact_name)
    run_gyrefs("fsck", cluster.config_path, "--repair")
    wait_until(lambda: get_report(cluster)["health"] == "healthy")


def test_scrub_runs_after_the_repair_of_a_lost_region_table(cluster):
    cluster.kill_all()
    start_on_zeroed_disks(cluster, SERVER_NAMES)
    run_gyrefs("fsck", cluster.config_path, "--repair")
    subprocess.run(make_command("scrub", cluster.config_path), check=True, timeout=30)


def test_current_disk_serves_after_an_incomplete_catch_up_of_a_zeroed_disk(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s")
    cluster.expects_clean_fsck = False
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"data")
    cluster.down()
    disk_path = cluster.get_disk_path("block-server-0")
    saved_path = disk_path.rename(disk_path.with_suffix(".saved"))
    disk_path.touch()
    os.truncate(disk_path, saved_path.stat().st_size)
    for name in ("block-server-2", "block-server-0"):
        cluster.start(name)
    # block-server-0 could register its boot with block-server-2 in this interval.
    time.sleep(3)
    cluster.terminate("block-server-0")
    saved_path.rename(disk_path)
    start_and_wait_for_leader(cluster, ("block-server-0", "manager-0"))
    cluster.start("node-0")
    assert path.read_bytes() == b"data"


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
            # The two block servers could exchange their states in this interval.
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

"""Starts on outdated disk images, and on the disks of an earlier cluster of the same name."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from damage_support import get_report
from disk_format_support import extract_image
from disk_stamps_support import (STAMP_SECONDS, confirm_disk, copy_disk, make_small_cluster, start_processes,
                                 swap_disk_with_copy, wait_for_disk_state)
from harness import MIB, make_command, run_gyrefs, wait_until
from make_format_image import describe_tree
from rollback_support import start_and_wait_for_leader


def expect_foreign_disk_refusal(cluster, name):
    result = subprocess.run(make_command("block-server", cluster.config_path, name), capture_output=True,
                            text=True, timeout=30)
    assert result.returncode == 1
    assert "belongs to another cluster" in result.stderr


def write_file_and_stop_disk(cluster, down_name):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"old")
    cluster.terminate(down_name)
    wait_for_disk_state(cluster, [down_name], "down")
    time.sleep(STAMP_SECONDS)
    return path


def test_files_survive_a_start_on_outdated_disk_images(make_cluster):
    cluster, server_names = make_small_cluster(make_cluster, 6)
    names, outdated_names = [*server_names, "manager-0"], server_names[:-1]
    (cluster.mounts[0] / "earlier").write_bytes(os.urandom(MIB))
    cluster.down()
    for name in outdated_names:
        copy_disk(cluster, name)
    start_and_wait_for_leader(cluster, [*names, "node-0"])
    expected_files = {cluster.mounts[0] / str(index): os.urandom(MIB) for index in range(8)}
    for path, data in expected_files.items():
        path.write_bytes(data)
    cluster.kill_all()
    for name in outdated_names:
        swap_disk_with_copy(cluster, name)
    start_processes(cluster, names)
    wait_for_disk_state(cluster, outdated_names, "outdated")
    # A leader would recover its predecessor in this interval.
    time.sleep(8)
    cluster.down()
    for name in outdated_names:
        swap_disk_with_copy(cluster, name)
    start_and_wait_for_leader(cluster, [*names, "node-0"])
    assert [path.name for path, data in expected_files.items() if path.read_bytes() != data] == []


def test_rollback_beside_a_disk_that_was_down_returns_no_old_contents(make_cluster):
    cluster, (restored_name, down_name, current_name) = make_small_cluster(make_cluster, 3)
    path = write_file_and_stop_disk(cluster, down_name)
    cluster.down()
    copy_disk(cluster, restored_name)
    start_processes(cluster, [restored_name, current_name, "manager-0", "node-0"])
    path.write_bytes(b"new")
    cluster.down()
    swap_disk_with_copy(cluster, restored_name)
    start_processes(cluster, [restored_name, down_name, "manager-0"])
    wait_for_disk_state(cluster, [down_name], "unconfirmed")
    [problem] = [problem for problem in get_report(cluster)["problems"] if "admission" in problem]
    assert "zeroed disk" in problem and "--repair" not in problem
    start_processes(cluster, [current_name, "node-0"])
    assert path.read_bytes() == b"new"
    wait_until(lambda: get_report(cluster)["health"] == "healthy")


def test_confirmation_starts_a_disk_that_was_down_without_a_missing_one(make_cluster):
    cluster, (current_name, down_name, missing_name) = make_small_cluster(make_cluster, 3)
    path = write_file_and_stop_disk(cluster, down_name)
    path.write_bytes(b"new")
    cluster.down()
    start_processes(cluster, [current_name, down_name, "manager-0"])
    confirm_disk(cluster, down_name)
    cluster.start("node-0")
    assert path.read_bytes() == b"new"
    cluster.start(missing_name)
    wait_until(lambda: get_report(cluster)["health"] == "healthy")


def test_disk_that_runs_during_the_first_start_after_a_format_is_never_accepted(make_cluster):
    cluster, (*formatted_names, earlier_name) = make_small_cluster(make_cluster, 3)
    (cluster.mounts[0] / "earlier").write_bytes(b"earlier")
    time.sleep(STAMP_SECONDS)
    cluster.kill("node-0", "manager-0", *formatted_names)
    for name in formatted_names:
        run_gyrefs("format", cluster.config_path, name, "--force")
    start_processes(cluster, [*formatted_names, "manager-0"])
    wait_for_disk_state(cluster, formatted_names, "outdated")
    # The manager has learned the instance id of the earlier cluster, and passes it on to the new one.
    cluster.terminate(earlier_name)
    cluster.start("node-0")
    (cluster.mounts[0] / "later").write_bytes(b"later")
    expect_foreign_disk_refusal(cluster, earlier_name)
    assert os.listdir(cluster.mounts[0]) == ["later"]
    cluster.expects_clean_fsck = False


def test_disk_without_an_instance_id_and_a_stamp_is_refused_after_the_upgrade(make_cluster):
    """Every cluster that format 3 has started has the instance id 0, so this disk could be of any of them."""
    cluster = make_cluster(start=False)
    expected_files = extract_image(cluster, 3)
    name = "block-server-0"
    copy_disk(cluster, name)
    cluster.up(nodes=1, address_generation=1)
    wait_until(lambda: get_report(cluster)["health"] == "healthy")
    time.sleep(STAMP_SECONDS)
    cluster.terminate(name)
    swap_disk_with_copy(cluster, name)
    expect_foreign_disk_refusal(cluster, name)
    assert describe_tree(cluster.mounts[0]) == expected_files
    swap_disk_with_copy(cluster, name)
    cluster.start(name)


def start_and_mount(cluster, server_names):
    """Starts the manager before the node, so that equal disks give the node equal incarnations."""
    start_and_wait_for_leader(cluster, [*server_names, "manager-0"])
    cluster.start("node-0")


@pytest.mark.parametrize("is_reformatted", [False, True], ids=["outdated_images", "another_cluster"])
def test_files_survive_the_return_of_all_current_disks_under_a_mounted_node(make_cluster, is_reformatted):
    cluster, server_names = make_small_cluster(make_cluster, 3)
    cluster.down()
    for name in server_names:
        copy_disk(cluster, name)
    start_and_mount(cluster, server_names)
    expected_files = {cluster.mounts[0] / f"current-{index}": os.urandom(47_008) for index in range(4)}
    for path, data in expected_files.items():
        path.write_bytes(data)
    cluster.kill_all()
    for name in server_names:
        swap_disk_with_copy(cluster, name)
    if is_reformatted:
        run_gyrefs("format", cluster.config_path, "--force")
        # This uses up as many incarnations as the first start on the current disks.
        start_and_mount(cluster, server_names)
        cluster.down()
    start_and_mount(cluster, server_names)
    # The log of this incarnation becomes longer than the one on the current disks.
    for index in range(40):
        (cluster.mounts[0] / f"abandoned-{index}").mkdir()
    cluster.kill(*server_names)
    with ThreadPoolExecutor() as executor:
        # The node retries the log write of this call until the current disks answer.
        executor.submit(os.mkdir, cluster.mounts[0] / "pending")
        time.sleep(5)
        for name in server_names:
            swap_disk_with_copy(cluster, name)
        start_processes(cluster, server_names)
    cluster.down()
    start_and_mount(cluster, server_names)
    assert [path.name for path, data in expected_files.items() if path.read_bytes() != data] == []

"""`gyrefs disk add`, `remove` and `replace`, outdated configuration files, and raw devices."""

import os
import random
import subprocess
import time

import pytest
from disk_management_support import (ADDED, DISK_SIZE, add_server, append_server, edit_config,
                                     format_with_small_disk, get_address, get_capacity, get_disk_states,
                                     get_status_report, has_contents, remove_server, run_and_start_server,
                                     run_disk_command, select_address, write_file)
from fault_support import get_leader
from harness import MIB, get_error_message, make_command, run_gyrefs, wait_until
from restart_support import CheckpointWriters


def get_refusal(cluster, subcommand, name):
    return get_error_message("disk", subcommand, cluster.config_path, name)


@pytest.mark.sanitizer
@pytest.mark.on_device
def test_add_replace_and_remove_under_load(cluster):
    writers = CheckpointWriters(cluster.mounts)
    initial_capacity = get_capacity(cluster)
    data = random.randbytes(40 * MIB)

    # The node first fills its earlier reservations, and it avoids a disk after a late shard write.
    def write_and_check_added_disk():
        (cluster.mounts[0] / "data").write_bytes(data)
        return ADDED in run_gyrefs("inspect", cluster.mounts[0] / "data").stdout

    def change_disks():
        add_server(cluster)
        wait_until(lambda: get_capacity(cluster) > initial_capacity)
        wait_until(write_and_check_added_disk)

        cluster.kill("block-server-1")
        cluster.get_disk_path("block-server-1").unlink()
        edit_config(cluster, get_address(cluster, "block-server-1"), select_address(cluster))
        assert "is in service" in run_and_start_server(cluster, "replace", "block-server-1")

        assert get_disk_states(cluster.config_path)[ADDED] == "up"
        assert ADDED in run_gyrefs("inspect", cluster.mounts[0] / "data").stdout
        assert "Draining" in remove_server(cluster)
        assert get_capacity(cluster) == initial_capacity
        assert ADDED not in get_disk_states(cluster.config_path)
        # With the fault tolerance used up, every read depends on the rebuilt and the moved shards.
        cluster.kill("block-server-0", "block-server-2")
        assert has_contents(cluster.mounts[1], "data", data)
        writers.wait_for_steps(10)

    assert writers.run_during(change_disks) == [None] * len(cluster.mounts)
    writers.verify_steps(cluster.mounts[2])
    cluster.down()
    # The launcher tolerates the entry of the removed block server.
    cluster.up(block_servers=6)
    writers.verify_steps(cluster.mounts[3])
    wait_until(lambda: cluster.get_status()[ADDED]["state"] == "dead")


def test_processes_with_an_outdated_configuration_learn_the_disks(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration="4s")
    outdated_text = cluster.config_path.read_text()
    add_server(cluster)
    cluster.kill("block-server-0")
    edit_config(cluster, get_address(cluster, "block-server-0"), select_address(cluster))
    run_and_start_server(cluster, "replace", "block-server-0")
    data = write_file(cluster, "data")

    outdated_path = cluster.directory / "outdated.toml"
    outdated_path.write_text(outdated_text)
    assert list(get_disk_states(outdated_path).values()) == ["up"] * 4
    run_gyrefs("scrub", outdated_path)
    mount = cluster.directory / "mnt" / "outdated"
    mount.mkdir()
    cluster.kill("block-server-1")
    with subprocess.Popen(make_command("mount", outdated_path, mount)) as node:
        try:
            wait_until(lambda: os.path.ismount(mount))
            assert has_contents(mount, "data", data)
            (mount / "copy").write_bytes(data)
        finally:
            node.terminate()
    assert has_contents(cluster.mounts[1], "copy", data)

    cluster.terminate("block-server-0")
    cluster.start("block-server-1")
    assert "gyrefs disk replace" in get_error_message("block-server", outdated_path, "block-server-0")


def test_removal_narrows_the_stripes_if_the_data_fits(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, disk_size="64MiB")
    add_server(cluster)
    data = write_file(cluster, "data")
    # Three disks hold two thirds of this file system's capacity.
    usage = os.statvfs(cluster.mounts[0])
    with (cluster.mounts[0] / "large").open("wb") as file:
        file.write(os.urandom(usage.f_blocks * usage.f_frsize * 7 // 10 - len(data)))
        os.fsync(file.fileno())
    assert "add a disk first" in get_refusal(cluster, "remove", ADDED)
    (cluster.mounts[0] / "large").unlink()
    wait_until(lambda: os.statvfs(cluster.mounts[0]).f_bfree > 0.9 * usage.f_bfree)
    remove_server(cluster)
    cluster.kill("block-server-0")
    assert has_contents(cluster.mounts[1], "data", data)


def test_removal_beside_a_small_disk_finishes(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=7, managers=1, disk_size="128MiB")
    format_with_small_disk(cluster, "128MiB")
    # Stripes of the full width hold about 220 MiB.
    contents = {str(index): write_file(cluster, str(index), 8 * MIB) for index in range(35)}
    remove_server(cluster, "block-server-6")
    cluster.kill("block-server-1", "block-server-2")
    cluster.terminate("node-0")
    cluster.start("node-0")
    for name, data in contents.items():
        assert has_contents(cluster.mounts[0], name, data)


def test_removal_with_a_spare_failure_group_finishes(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=11, managers=1, fault_tolerance=1, disk_size="128MiB")
    format_with_small_disk(cluster, "128MiB")
    wait_until(lambda: set(get_disk_states(cluster.config_path).values()) == {"up"})
    file_count = int(0.65 * get_capacity(cluster) / (4 * MIB))
    contents = {str(index): write_file(cluster, str(index), 4 * MIB) for index in range(file_count)}
    remove_server(cluster, "block-server-10")
    for name, data in contents.items():
        assert has_contents(cluster.mounts[0], name, data)


def test_replacement_counts_as_failed_until_it_has_caught_up(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=6, fault_tolerance=1, lease_duration="4s")
    # These disks share a placement group, and have no replica of the cluster record.
    stopped, replaced = "block-server-4", "block-server-5"
    cluster.kill(stopped, replaced)
    cluster.get_disk_path(replaced).unlink()
    cluster.start(replaced)
    expected_states = {stopped: "down", replaced: "blank"}
    wait_until(lambda: expected_states.items() <= get_disk_states(cluster.config_path).items())
    assert get_status_report(cluster.config_path)["failed_group_count"] == 2
    cluster.start(stopped)
    wait_until(lambda: get_status_report(cluster.config_path)["failed_group_count"] == 0)


def test_removal_moves_the_shards_to_a_successor(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3)
    add_server(cluster)
    data = write_file(cluster, "data")
    add_server(cluster, "block-server-successor")
    assert "entry can be deleted" in remove_server(cluster)
    # The successor keeps its disk id, although its position in the file changes.
    removed_entry = cluster.config_path.read_text().split("[[block_server]]")[-2]
    edit_config(cluster, "[[block_server]]" + removed_entry, "")
    cluster.restart("block-server-successor")
    cluster.kill("block-server-0")
    assert has_contents(cluster.mounts[1], "data", data)


def test_removal_without_redundancy_copies_the_data(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=1, fault_tolerance=0, max_data_shards=1)
    add_server(cluster)
    data = write_file(cluster, "data")
    assert "Draining" in remove_server(cluster)
    assert has_contents(cluster.mounts[1], "data", data)


def test_invalid_changes_are_refused(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, lease_duration="4s")
    original_text = cluster.config_path.read_text()
    assert "holds metadata" in get_refusal(cluster, "remove", "block-server-0")
    assert "has no disk" in get_refusal(cluster, "remove", "unknown")

    append_server(cluster)
    run_gyrefs("format", cluster.config_path, ADDED)
    assert "gyrefs disk add" in get_error_message("block-server", cluster.config_path, ADDED)
    edit_config(cluster, "data_only = true", "")
    assert "needs added = true" in get_refusal(cluster, "add", ADDED)
    cluster.config_path.write_text(original_text)

    edit_config(cluster, get_address(cluster, "block-server-1"), select_address(cluster))
    assert "is still up" in get_refusal(cluster, "replace", "block-server-1")
    edit_config(cluster, "group-2", "another-group")
    assert "cannot change" in get_refusal(cluster, "replace", "block-server-2")
    edit_config(cluster, 'failure_group = "another-group"', "")
    assert "default is the host" in get_refusal(cluster, "replace", "block-server-2")
    cluster.config_path.write_text(original_text)
    assert has_contents(cluster.mounts[0], "data", write_file(cluster, "data", MIB))


def test_replacement_disk_of_a_running_cluster_is_not_formatted(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, disk_size="64MiB", lease_duration="4s")
    data = write_file(cluster, "data", MIB)
    disk_path = cluster.get_disk_path("block-server-0")
    cluster.kill("block-server-0")
    disk_path.unlink()
    assert "is already running" in get_error_message("format", cluster.config_path, "block-server-0")
    assert not disk_path.exists()

    disk_path.write_bytes(bytes(64 * MIB))
    assert "zeroed disk" in get_error_message("format", cluster.config_path, "block-server-0", "--force")
    assert disk_path.read_bytes() == bytes(64 * MIB)
    cluster.start("block-server-0")
    run_disk_command(cluster, "replace", "block-server-0")
    cluster.kill("block-server-1")
    assert has_contents(cluster.mounts[0], "data", data)


def test_stopped_cluster_changes_all_addresses(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3)
    data = write_file(cluster, "data", MIB)
    cluster.down()
    for index in range(3):
        edit_config(cluster, get_address(cluster, f"block-server-{index}"), select_address(cluster))
    cluster.up(address_generation=1)
    assert has_contents(cluster.mounts[0], "data", data)


@pytest.fixture(params=[512, 4096], ids=lambda sector_size: f"sector_size_{sector_size}")
def loop_device(request, tmp_path):
    backing_path = tmp_path / "device.img"
    with backing_path.open("wb") as backing_file:
        backing_file.truncate(DISK_SIZE + 3 * MIB)
    result = subprocess.run(["losetup", "--find", "--show", f"--sector-size={request.param}", backing_path],
                            capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"no loop device: {result.stderr}")
    device = result.stdout.strip()
    yield device
    subprocess.run(["losetup", "--detach", device], check=True)
    backing_path.unlink()


def test_raw_device_replaces_a_file(loop_device, make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, disk_size=DISK_SIZE)
    data = write_file(cluster, "data")
    cluster.kill("block-server-0")
    edit_config(cluster, "disk/block-server-0.img", loop_device)
    run_and_start_server(cluster, "replace", "block-server-0")
    message = get_error_message("format", cluster.config_path, "block-server-0", "--force")
    assert "cannot open the disk" in message
    cluster.restart("block-server-0")
    run_disk_command(cluster, "replace", "block-server-0")
    cluster.kill("block-server-1")
    assert has_contents(cluster.mounts[1], "data", data)
    assert has_contents(cluster.mounts[1], "more", write_file(cluster, "more"))


def test_virtual_block_device_gets_no_nowait_transfers(loop_device, make_cluster):
    """Only Linux AIO uses RWF_NOWAIT, with which md RAID1 can fail a healthy member."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size=DISK_SIZE, use_direct_io=True)
    cluster.kill("block-server-0")
    edit_config(cluster, "disk/block-server-0.img", loop_device)
    run_and_start_server(cluster, "replace", "block-server-0")
    with open(f"/proc/{cluster.pids['block-server-0']}/maps") as mappings:
        assert "[aio]" not in mappings.read()


def test_added_disks_that_have_not_started_are_no_failed_groups(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    cluster.expects_clean_fsck = False
    for name in ("first-added", "second-added"):
        append_server(cluster, name, group=name, key="added")
        run_gyrefs("format", cluster.config_path, name)
        run_disk_command(cluster, "add", name, "--no-wait")
    wait_until(lambda: get_status_report(cluster.config_path)["failed_group_count"] == 0)
    assert get_status_report(cluster.config_path)["health"] != "critical"
    cluster.kill("block-server-0")
    edit_config(cluster, get_address(cluster, "block-server-0"), select_address(cluster))
    assert "may now start" in run_disk_command(cluster, "replace", "block-server-0", "--no-wait")


def test_next_leader_does_not_repeat_a_finished_addition(make_cluster):
    """The leader stops within the 0.8 s for which a standby manager holds the requests of a member."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=2)
    initial_config = cluster.config_path.read_text()
    leader = get_leader(cluster)
    append_server(cluster)
    run_gyrefs("format", cluster.config_path, ADDED)
    run_disk_command(cluster, "add", ADDED, "--no-wait")
    run_disk_command(cluster, "remove", ADDED)
    cluster.config_path.write_text(initial_config)
    cluster.terminate(leader)
    wait_until(lambda: get_leader(cluster) != leader)
    cluster.start(leader)
    assert ADDED not in get_disk_states(cluster.config_path)


def test_raw_device_is_formatted_and_added(loop_device, make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3)
    append_server(cluster, disk=loop_device)
    with open(loop_device, "r+b") as device:
        device.write(b"foreign data")
    assert "already holds data" in get_error_message("format", cluster.config_path, ADDED)
    run_gyrefs("format", cluster.config_path, ADDED, "--force")
    run_and_start_server(cluster, "add", ADDED)
    data = write_file(cluster, "data")
    cluster.kill("block-server-0")
    assert has_contents(cluster.mounts[1], "data", data)


def test_stopped_block_server_is_replaced_during_a_change_of_the_leader(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=5, managers=2, fault_tolerance=1, disk_size="64MiB")
    cluster.expects_clean_fsck = False
    name = "block-server-1"
    wait_until(lambda: get_status_report(cluster.config_path)["health"] == "healthy", timeout=20)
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

"""The old block server of a replaced disk, when it starts again with its old configuration file."""

import contextlib
import subprocess
import time

from disk_management_support import (edit_config, get_address, get_disk_states, has_contents,
                                     run_and_start_server, select_address, write_file)
from harness import MIB, make_command, wait_until
from replaced_server_support import run_in_background

REPLACED = "block-server-1"


def replace_server_and_stop(cluster):
    """Returns the path of the configuration file from before the replacement."""
    cluster.kill(REPLACED)
    disk_path = cluster.get_disk_path(REPLACED)
    disk_path.rename(disk_path.with_name("old.img"))
    old_config_path = cluster.config_path.with_name("old.toml")
    old_config_path.write_text(cluster.config_path.read_text().replace(disk_path.name, "old.img"))
    edit_config(cluster, get_address(cluster, REPLACED), select_address(cluster))
    assert "is in service" in run_and_start_server(cluster, "replace", REPLACED)
    cluster.down()
    return old_config_path


def test_replaced_server_does_not_block_a_cold_start(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    data = write_file(cluster, "data", MIB)
    old_config_path = replace_server_and_stop(cluster)
    cluster.start("block-server-0")
    with subprocess.Popen(make_command("block-server", old_config_path, REPLACED)) as old_server:
        try:
            # The old server tries to register its boots while no manager can supply the disk table.
            time.sleep(3)
            cluster.start(REPLACED)
            time.sleep(3)
            assert "rolled back" not in cluster.read_logs()[REPLACED]
            cluster.start("manager-0")
            cluster.start("node-0")
            assert has_contents(cluster.mounts[0], "data", data)
        finally:
            old_server.kill()
    cluster.start("block-server-2")


def test_peer_with_an_outdated_configuration_accepts_the_replacement(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    data = write_file(cluster, "data", MIB)
    old_config_path = replace_server_and_stop(cluster)
    with subprocess.Popen(make_command("block-server", old_config_path, "block-server-0")) as peer:
        try:
            # The election needs both of these replicas.
            for name in (REPLACED, "manager-0", "node-0"):
                cluster.start(name)
            assert has_contents(cluster.mounts[0], "data", data)
            cluster.start("block-server-2")
        finally:
            peer.kill()
    cluster.start("block-server-0")


def test_outdated_addresses_of_one_configuration_do_not_spread(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    data = write_file(cluster, "data", MIB)
    old_config_path = replace_server_and_stop(cluster)
    cluster.config_path.write_text("address_generation = 1\n" + cluster.config_path.read_text())
    old_config_path.write_text(cluster.config_path.read_text())
    for name in (REPLACED, "block-server-2"):
        edit_config(cluster, get_address(cluster, name), select_address(cluster))
    with subprocess.Popen(make_command("block-server", old_config_path, "block-server-0")) as peer:
        try:
            # The manager gets its first disk table from `peer`.
            cluster.start("manager-0")
            time.sleep(3)
            for name in (REPLACED, "block-server-2", "node-0"):
                cluster.start(name)
            assert has_contents(cluster.mounts[0], "data", data)
        finally:
            peer.kill()
    cluster.start("block-server-0")


def test_manager_advises_a_new_address_generation_after_a_replacement(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    data = write_file(cluster, "data", MIB)
    replace_server_and_stop(cluster)
    names = [f"block-server-{index}" for index in range(3)]
    for name in names:
        edit_config(cluster, get_address(cluster, name), select_address(cluster))
    log_path = cluster.directory / "log" / "manager-0.log"
    with contextlib.ExitStack() as stack:
        def start_process(role, name, stderr=None):
            process = subprocess.Popen(make_command(role, cluster.config_path, name), stderr=stderr)
            stack.callback(stack.enter_context(process).kill)

        for name in names:
            start_process("block-server", name)
        # The manager then adopts the stored disk table before its first campaign.
        time.sleep(3)
        start_process("manager", "manager-0", stack.enter_context(log_path.open("w")))
        wait_until(lambda: "raise address_generation" in log_path.read_text())
    cluster.config_path.write_text("address_generation = 1\n" + cluster.config_path.read_text())
    cluster.up()
    assert has_contents(cluster.mounts[0], "data", data)


def test_peer_that_missed_a_replacement_causes_no_rollback_report(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=5, managers=1, fault_tolerance=2, disk_size="64MiB")
    write_file(cluster, "data", MIB)
    cluster.kill("block-server-0", REPLACED)
    disk_path = cluster.get_disk_path(REPLACED)
    disk_path.rename(disk_path.with_name("old.img"))
    old_config_path = cluster.config_path.with_name("old.toml")
    old_config_path.write_text(cluster.config_path.read_text().replace(disk_path.name, "old.img"))
    edit_config(cluster, get_address(cluster, REPLACED), select_address(cluster))
    subprocess.run(make_command("disk", "replace", cluster.config_path, REPLACED, "--no-wait"), check=True,
                   timeout=60)
    cluster.start(REPLACED)
    wait_until(lambda: get_disk_states(cluster.config_path)[REPLACED] != "down")
    time.sleep(12)
    cluster.kill_all()
    with (run_in_background("block-server", old_config_path, "block-server-0"),
          run_in_background("block-server", old_config_path, REPLACED)):
        time.sleep(2)
        for index in range(1, 5):
            cluster.start(f"block-server-{index}")
        # This exceeds the catch-up timeout of 3 s.
        time.sleep(5)
        cluster.start("manager-0")
        cluster.start("node-0")
        time.sleep(15)
    cluster.start("block-server-0")
    assert "rolled back" not in cluster.read_logs()[REPLACED]


def test_outage_after_two_replacements_causes_no_address_advice(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s")
    names = [f"block-server-{index}" for index in range(3)]
    for name in names[:2]:
        cluster.kill(name)
        cluster.get_disk_path(name).unlink()
        edit_config(cluster, get_address(cluster, name), select_address(cluster))
        run_and_start_server(cluster, "replace", name)
    log_offset = len(cluster.read_logs()["manager-0"])
    cluster.kill(*names)
    wait_until(lambda: "lost the cluster manager's lease" in cluster.read_logs()["manager-0"][log_offset:])
    time.sleep(2)
    for name in names:
        cluster.start(name)
    assert "address_generation" not in cluster.read_logs()["manager-0"]

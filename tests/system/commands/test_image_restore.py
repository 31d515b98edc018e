"""The restore of disk images in docs/operations.md."""

import contextlib
import re
import shutil
import subprocess

from administration_support import wait_for_health
from disk_management_support import ADDED, add_server, has_contents, select_address, write_file
from fault_support import SHORT_LEASE
from harness import MIB, make_command, wait_until
from replaced_server_support import run_in_background


def test_images_are_restored_after_a_disk_was_added(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    data = write_file(cluster, "data", MIB)
    cluster.down()
    paths = [cluster.config_path, *cluster.directory.glob("disk/*.img")]
    for path in paths:
        shutil.copy(path, tmp_path)
    cluster.up()
    add_server(cluster, key="added")
    write_file(cluster, "data", 2 * MIB)
    cluster.down()

    cluster.get_disk_path(ADDED).unlink()
    for path in paths:
        shutil.copy(tmp_path / path.name, path)
    cluster.up()
    assert has_contents(cluster.mounts[0], "data", data)
    wait_for_health(cluster, "healthy")


def test_manager_of_a_restored_copy_is_not_elected_by_the_original(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    data = write_file(cluster, "data", MIB)
    cluster.down()
    copy_directory = shutil.copytree(cluster.directory, tmp_path / "copy")
    config_path = copy_directory / cluster.config_path.name
    config, text = cluster.load_config(), config_path.read_text()
    for entry in config["block_server"] + config["manager"]:
        while (address := select_address(cluster)) in text:
            pass
        text = text.replace(f'"{entry["address"]}"', f'"{address}"')
    config_path.write_text(text)
    log_path = tmp_path / "manager.log"
    with contextlib.ExitStack() as stack:
        for entry in config["block_server"]:
            cluster.start(entry["name"])
            stack.enter_context(run_in_background("block-server", config_path, entry["name"]))
        log = stack.enter_context(log_path.open("w"))
        manager = subprocess.Popen(make_command("manager", config_path, "manager-0"), stderr=log)
        stack.callback(stack.enter_context(manager).kill)
        wait_until(lambda: re.search("raise address_generation|became the", log_path.read_text()))
        assert "became the cluster manager" not in log_path.read_text()
        cluster.up()
        assert has_contents(cluster.mounts[0], "data", data)

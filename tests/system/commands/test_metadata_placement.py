"""Metadata moves to added disks, and any disk can be removed."""

import json
import os
import shutil

import pytest
from disk_format_support import extract_image
from disk_management_support import add_server, edit_config, remove_server
from harness import run_gyrefs, wait_until
from make_format_image import describe_tree


def get_report(cluster):
    return json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)


def get_replica_counts(cluster):
    """Returns the number of replicas on each disk, or None while a placement group is moving."""
    report = get_report(cluster)
    if report["placement_groups"]["moving_count"] > 0:
        return None
    return [disk["metadata_replica_count"] for disk in report["disks"]]


def remove_initial_server(cluster, name):
    disk_path = cluster.get_disk_path(name)
    output = remove_server(cluster, name)
    assert "add `removed = true`" in output and "can be deleted" not in output
    # This reaps the process.
    cluster.run_command("status", check=False)
    edit_config(cluster, f'name = "{name}"', f'name = "{name}"\nremoved = true')
    disk_path.unlink()


@pytest.mark.sanitizer
def test_all_initial_disks_are_replaced_by_added_ones(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, lease_duration="4s")
    shutil.copytree(os.path.dirname(json.__file__), cluster.mounts[0] / "tree")
    expected_files = describe_tree(cluster.mounts[0])
    free_inode_count = os.statvfs(cluster.mounts[0]).f_ffree
    for index in range(3):
        add_server(cluster, f"added-{index}", group=f"added-{index}", key="added")
    wait_until(lambda: get_replica_counts(cluster) == [4] * 6)
    assert os.statvfs(cluster.mounts[0]).f_ffree > 1.9 * free_inode_count
    assert describe_tree(cluster.mounts[1]) == expected_files

    for index in range(3):
        remove_initial_server(cluster, f"block-server-{index}")
    assert get_replica_counts(cluster) == [8] * 3
    cluster.kill_all()
    cluster.up()
    assert describe_tree(cluster.mounts[0]) == expected_files


def test_replica_sets_of_format_1_move(make_cluster):
    cluster = make_cluster(start=False)
    expected_files = extract_image(cluster)
    cluster.up(nodes=1, address_generation=1, flush_interval="100ms")
    add_server(cluster, group="group-0", key="added")
    remove_initial_server(cluster, "block-server-0")
    cluster.down()
    cluster.up()
    assert describe_tree(cluster.mounts[0]) == expected_files

"""Helpers that test_disk_stamps.py shares with other test modules."""

import shutil

from damage_support import get_report
from harness import run_gyrefs, wait_until

# The leader has issued the stamps of a new term, and the disks have stored them, within this time.
STAMP_SECONDS = 2


def make_small_cluster(make_cluster, block_server_count):
    cluster = make_cluster(nodes=1, block_servers=block_server_count, managers=1, fault_tolerance=1,
                           disk_size="64MiB")
    return cluster, [f"block-server-{index}" for index in range(block_server_count)]


def copy_disk(cluster, name):
    shutil.copy(cluster.get_disk_path(name), cluster.get_disk_path(name).with_suffix(".image"))


def swap_disk_with_copy(cluster, name):
    path = cluster.get_disk_path(name)
    previous_path = path.rename(path.with_suffix(".previous"))
    path.with_suffix(".image").rename(path)
    previous_path.rename(path.with_suffix(".image"))


def start_processes(cluster, names):
    for name in names:
        cluster.start(name)


def wait_for_disk_state(cluster, names, expected_state):
    def list_names():
        return [disk["name"] for disk in get_report(cluster)["disks"] if disk["state"] == expected_state]

    wait_until(lambda: list_names() == names, timeout=40)


def confirm_disk(cluster, name):
    wait_for_disk_state(cluster, [name], "unconfirmed")
    assert run_gyrefs("disk", "confirm", cluster.config_path).stdout == f"{name} is confirmed\n"

"""Helpers that test_full_disk_catch_up.py shares with other test modules."""

import os

from disk_management_support import format_with_small_disk
from disk_stamps_support import confirm_disk, start_processes
from harness import MIB
from make_format_image import make_contents

SMALL_FILE_NAMES = [f"small{index}" for index in range(3000)]
ATTRIBUTE_SIZE = 3000
LARGE_FILE_SIZE = 130 * MIB


def start_with_outdated_full_disk(make_cluster):
    """Returns a mounted cluster without block-server-2. block-server-0 has missed SMALL_FILE_NAMES."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="160MiB")
    format_with_small_disk(cluster, "160MiB")
    (cluster.mounts[0] / "large").write_bytes(make_contents("large", LARGE_FILE_SIZE))
    cluster.terminate("block-server-0")
    for name in SMALL_FILE_NAMES:
        (cluster.mounts[0] / name).touch()
        os.setxattr(cluster.mounts[0] / name, "user.value", make_contents(name, ATTRIBUTE_SIZE))
    cluster.down()
    start_processes(cluster, ["block-server-0", "block-server-1", "manager-0"])
    confirm_disk(cluster, "block-server-0")
    cluster.start("node-0")
    return cluster


def check_attributes(cluster):
    for name in SMALL_FILE_NAMES:
        assert os.getxattr(cluster.mounts[0] / name, "user.value") == make_contents(name, ATTRIBUTE_SIZE)

"""A cluster starts with a full disk that has missed more metadata than its log holds."""

import os
import subprocess

from harness import MIB, make_command
from make_format_image import make_contents
from test_disk_management import format_with_small_disk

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
    for name in ("block-server-0", "block-server-1", "manager-0", "node-0"):
        cluster.start(name)
    return cluster


def check_attributes(cluster):
    for name in SMALL_FILE_NAMES:
        assert os.getxattr(cluster.mounts[0] / name, "user.value") == make_contents(name, ATTRIBUTE_SIZE)


def test_cluster_starts_with_an_outdated_disk_that_is_full_of_live_data(make_cluster):
    cluster = start_with_outdated_full_disk(make_cluster)
    path = cluster.mounts[0] / "large"
    is_intact = path.read_bytes() == make_contents("large", LARGE_FILE_SIZE)
    assert is_intact
    path.unlink()
    check_attributes(cluster)


def test_repair_exits_beside_an_outdated_disk_that_is_full_of_live_data(make_cluster):
    cluster = start_with_outdated_full_disk(make_cluster)
    cluster.terminate("node-0")
    try:
        result = subprocess.run(make_command("fsck", cluster.config_path, "--repair"), capture_output=True,
                                text=True, timeout=30)
    finally:
        cluster.start("block-server-2")
    assert result.returncode == 1 and "start block-server-2" in result.stderr, result.stderr

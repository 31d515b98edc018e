"""A cluster starts with a full disk that has missed more metadata than its log holds."""

import subprocess

from full_disk_catch_up_support import LARGE_FILE_SIZE, check_attributes, start_with_outdated_full_disk
from harness import make_command
from make_format_image import make_contents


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
    command = make_command("fsck", cluster.config_path, "--repair", "--without", "block-server-2")
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    finally:
        cluster.start("block-server-2")
    assert result.returncode == 1 and "start block-server-2" in result.stderr, result.stderr

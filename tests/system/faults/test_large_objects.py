"""The pages of a large object are spread over the placement groups."""

import json
import os
import random

from harness import KIB, run_gyrefs, wait_until


def get_metadata_sizes(cluster):
    report = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)
    return [disk["metadata_used_bytes"] or 0 for disk in report["disks"]]


def test_one_inode_uses_every_disk_and_survives_a_crash(make_cluster):
    """Each attribute is a page, and each placement group has three of the six disks."""
    cluster = make_cluster(nodes=1, managers=1, block_servers=6, fault_tolerance=1, disk_size="256MiB",
                           log_size="64KiB", page_size="4KiB", lease_duration="4s")
    path = cluster.mounts[0] / "file"
    path.touch()
    attributes = {f"user.{index:03}": random.randbytes(3 * KIB) for index in range(800)}
    for name, value in attributes.items():
        os.setxattr(path, name, value)
    wait_until(lambda: min(get_metadata_sizes(cluster)) > 100 * KIB)
    cluster.kill_all()
    cluster.up()
    are_attributes_intact = all(os.getxattr(path, name) == value for name, value in attributes.items())
    assert are_attributes_intact
    result = cluster.fsck()
    assert result.returncode == 0, result.stdout + result.stderr

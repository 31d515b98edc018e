"""Rebalancing and widening, which the cluster does by itself."""

import errno
import json

import pytest
from disk_management_support import add_server, get_capacity, has_contents, write_file
from file_layout import wait_for_widening
from harness import MIB, run_gyrefs, wait_until

# The data mover waits for 30 s before it starts to rebalance.
MOVER_TIMEOUT_SECONDS = 120


def get_report(cluster):
    return json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)


def fill_file_system(path):
    """Returns the number of bytes that fit."""
    with open(path, "wb", buffering=0) as file, pytest.raises(OSError) as failure:
        while True:
            file.write(b"x" * MIB)
    assert failure.value.errno == errno.ENOSPC
    return path.stat().st_size


def test_added_disk_receives_old_data(make_cluster):
    # With more than six disks, placement by load may intend a difference, which the rebalancer then keeps.
    cluster = make_cluster(block_servers=5, disk_size="256MiB")
    # Each file is a region of its own, so shards are small against the disks.
    contents = {}
    for index in range(12):
        contents[str(index)] = write_file(cluster, str(index), 8 * MIB)
        run_gyrefs("scrub", cluster.config_path)
    # The widening of regions that a late shard write has narrowed would also fill the added disk.
    wait_for_widening(cluster)
    add_server(cluster)

    def is_balanced():
        report = get_report(cluster)
        fractions = [disk["used_bytes"] / disk["capacity_bytes"] for disk in report["disks"]]
        return max(fractions) - min(fractions) <= 0.05 and report["rebalance"]["moved_bytes"] > 0

    wait_until(is_balanced, MOVER_TIMEOUT_SECONDS)
    cluster.kill("block-server-0", "block-server-1")
    assert all(has_contents(cluster.mounts[1], name, data) for name, data in contents.items())


def test_capacity_returns_after_the_disks_filled_while_two_were_down(make_cluster):
    cluster = make_cluster(block_servers=6, disk_size="64MiB")
    capacity = get_capacity(cluster)
    names = ["block-server-0", "block-server-1"]
    cluster.kill(*names)
    size = fill_file_system(cluster.mounts[0] / "narrow")
    assert size < 0.6 * capacity
    for name in names:
        cluster.start(name)
    wait_for_widening(cluster)
    assert size + fill_file_system(cluster.mounts[0] / "wide") >= 0.95 * capacity
    assert has_contents(cluster.mounts[1], "narrow", b"x" * size)

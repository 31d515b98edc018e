"""A node that is paused with a write in flight, is expelled, and resumes."""

import errno
import os
import re
import time
from concurrent.futures import ProcessPoolExecutor

import pytest
from fault_support import SHORT_LEASE, get_expelled_nodes
from file_layout import get_region, split_into_sectors
from harness import MIB, open_descriptor, wait_until
from namespace_cluster import NamespaceCluster

OLD_MARKER = b"the first write."
ZOMBIE_MARKER = b"the zombie write"
NEW_MARKER = b"the other node's"


def repeat_marker(marker, size=MIB):
    return marker * (size // len(marker))


def read_disks(cluster):
    return [cluster.get_disk_path(name).read_bytes() for name in cluster.get_names("block-server")]


def list_data_sectors(disks):
    """Omits the metadata area in the first eighth of each disk, which records the rejoin."""
    return [sector for disk in disks for sector in split_into_sectors(disk[len(disk) // 8:])]


def count_refused_requests(cluster):
    return sum(max(map(int, re.findall(r"fenced_request_count is (\d+)", log)), default=0)
               for log in cluster.read_logs().values())


@pytest.mark.parametrize("settings, pause_seconds, write_size", [
    pytest.param({"expulsion_timeout": None}, 40, MIB, id="defaults"),
    pytest.param({"lease_duration": SHORT_LEASE}, 0, MIB, id="extent"),
    pytest.param({"lease_duration": SHORT_LEASE}, 0, 4096, id="logged_payload"),
])
@pytest.mark.fixed_expulsion_timeout
def test_zombie(make_cluster, settings, pause_seconds, write_size):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=2, disk_size="64MiB", **settings)
    zombie_path, other_path = cluster.get_paths("file")
    # A separate process has the descriptor, because exec would wait for its flush.
    with ProcessPoolExecutor(1) as client:
        try:
            descriptor = client.submit(os.open, zombie_path, os.O_RDWR | os.O_CREAT).result()
            client.submit(os.pwrite, descriptor, repeat_marker(OLD_MARKER), 0).result()
            assert client.submit(os.pread, descriptor, MIB, 0).result() == repeat_marker(OLD_MARKER)

            # The write stays in the node's TCP send queues until after the fence. Small requests must pass:
            # a node that has released its idle metadata credit sends no data before it has new credit.
            for name in cluster.get_names("block-server"):
                cluster.drop_large_packets("node-0", name)
            write = client.submit(os.pwrite, descriptor, repeat_marker(ZOMBIE_MARKER, write_size), 0)
            wait_until(lambda: cluster.get_unacknowledged_size("node-0") >= min(write_size, 16384))
            cluster.pause("node-0")
            resume_time = time.monotonic() + pause_seconds

            with open_descriptor(other_path) as other:
                assert os.pread(other, MIB, 0) == repeat_marker(OLD_MARKER)
                os.pwrite(other, repeat_marker(NEW_MARKER), 0)
            disks_before = read_disks(cluster)
            assert count_refused_requests(cluster) == 0
            cluster.heal()
            time.sleep(max(0, resume_time - time.monotonic()))
        finally:
            cluster.resume("node-0")
        assert write.exception().errno == errno.EIO
        assert client.submit(os.pread, descriptor, MIB, 0).exception().errno == errno.EIO

    wait_until(lambda: count_refused_requests(cluster) > 0)
    wait_until(lambda: get_expelled_nodes(cluster))
    assert get_expelled_nodes(cluster) == {"node-0"}
    assert zombie_path.read_bytes() == other_path.read_bytes() == repeat_marker(NEW_MARKER)
    disks = read_disks(cluster)
    assert any(NEW_MARKER in disk for disk in disks)
    assert not any(ZOMBIE_MARKER in disk for disk in disks)
    # Sectors of the other node's write may change later: by a write-back, a late shard write or a widening.
    sectors = list_data_sectors(disks)
    changed_regions = {get_region(sector) for sector, before in zip(sectors, list_data_sectors(disks_before))
                       if sector != before}
    assert changed_regions <= {get_region(sector) for sector in sectors if NEW_MARKER in sector}
    zombie_path.write_bytes(b"rejoined")
    assert other_path.read_bytes() == b"rejoined"

"""Block servers that are lost, replaced, corrupt or full."""

import errno
import os
import random
import re
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import pytest
from fault_disks_support import destroy_disks
from fault_support import SHORT_LEASE, Recording, get_expelled_nodes, get_nodes_with_errors
from file_layout import DIRECT_SHARD_WRITES
from harness import MIB, make_command, open_descriptor, wait_until
from namespace_cluster import NamespaceCluster

CONTENTS = random.Random(1).randbytes(24 * MIB)
SAMPLE_SIZE = 16


@pytest.mark.parametrize("indices", [(0, 1), (2, 5), pytest.param((3, 4), marks=pytest.mark.on_device)],
                         ids=str)
def test_two_block_servers_are_lost_during_a_checkpoint(make_cluster, tmp_path, indices):
    cluster = make_cluster(disk_size="384MiB")
    checkpoint = cluster.mounts[0] / "forecast-1" / "checkpoint"
    command = make_command("bench", "forecast", *cluster.mounts, "--seed=1", "--size=256MiB",
                           "--terrain-size=0", "--straggler-delay=2s")
    with Recording(cluster.mounts, tmp_path / "history", "--checkpoint-size=16MiB") as recording:
        with subprocess.Popen(command) as forecast:
            wait_until(lambda: checkpoint.exists() and checkpoint.stat().st_size > 32 * MIB)
            destroy_disks(cluster, *indices)
        assert forecast.returncode == 0
        recording.wait_for_progress()
        assert get_nodes_with_errors(recording.check()) == set()


def test_zeroed_disks_are_rebuilt_before_two_others_are_lost(make_cluster):
    cluster = make_cluster(nodes=1, disk_size="64MiB", lease_duration=SHORT_LEASE)
    files = {f"file-{size}": CONTENTS[:size] for size in [len(CONTENTS), *range(0, 99_000, 999)]}
    for name, contents in files.items():
        (cluster.mounts[0] / name).write_bytes(contents)
    # In the end, no disk has any of its original contents.
    for indices in (0, 1), (2, 3), (4, 5):
        destroy_disks(cluster, *indices)
        cluster.restart("node-0")
        assert all((cluster.mounts[0] / name).read_bytes() == contents for name, contents in files.items())
        for index in indices:
            cluster.start(f"block-server-{index}")
        # It waits for the repair, and writes nothing itself.
        assert cluster.fsck().returncode == 0
        cluster.up()


def find_samples(cluster):
    """Returns the file offset, the disk path and the disk offset of some samples of CONTENTS on two disks.

    A sample with two copies is omitted: a node that has cancelled a late shard write leaves a freed copy.
    """
    copies = {file_offset: [] for file_offset in range(1000, len(CONTENTS), MIB)}
    for disk_path in cluster.directory.glob("disk/*.img"):
        disk = disk_path.read_bytes()
        for file_offset, locations in copies.items():
            sample = re.escape(CONTENTS[file_offset:file_offset + SAMPLE_SIZE])
            locations += [(file_offset, disk_path, match.start()) for match in re.finditer(sample, disk)]
    samples = [locations[0] for locations in copies.values() if len(locations) == 1]
    (first_path, _), (second_path, _) = Counter(disk_path for _, disk_path, _ in samples).most_common(2)
    return [sample for sample in samples if sample[1] in (first_path, second_path)]


def corrupt_samples(samples):
    for file_offset, disk_path, disk_offset in samples:
        with open_descriptor(disk_path) as disk:
            os.pwrite(disk, bytes([CONTENTS[file_offset] ^ 1]), disk_offset)
            os.fsync(disk)


def is_sample_intact(file_offset, disk_path, disk_offset):
    with open_descriptor(disk_path) as disk:
        return os.pread(disk, SAMPLE_SIZE, disk_offset) == CONTENTS[file_offset:file_offset + SAMPLE_SIZE]


def test_corrupt_sectors_are_not_returned_and_are_repaired(make_cluster):
    cluster = make_cluster(nodes=2, disk_size="64MiB", block_server_cache_size=0, data_cache_size=0,
                           **DIRECT_SHARD_WRITES)
    paths = cluster.get_paths("file")
    paths[0].write_bytes(CONTENTS)
    samples = find_samples(cluster)

    def get_detection_count():
        return cluster.get_stats(1).get("probe_space_invalid_sector_read", 0)

    def are_samples_intact():
        return all(is_sample_intact(*sample) for sample in samples)

    # A hedged read can finish without the corrupt shard, so one read need not detect it.
    def read_and_check_detection(offset):
        previous_count = get_detection_count()
        with open_descriptor(paths[1], os.O_RDONLY) as descriptor:
            assert os.pread(descriptor, SAMPLE_SIZE, offset) == CONTENTS[offset:offset + SAMPLE_SIZE]
        return get_detection_count() > previous_count

    def read_file_and_check_repair():
        assert paths[1].read_bytes() == CONTENTS
        return are_samples_intact()

    # One detection of a sector suffices for its repair.
    corrupt_samples(samples)
    for offset, *_ in samples:
        wait_until(lambda: read_and_check_detection(offset))
    wait_until(are_samples_intact)

    corrupt_samples(samples)
    wait_until(read_file_and_check_repair)


def fill_file_system(path):
    """Returns the number of bytes that were written before ENOSPC. fsync and close must succeed."""
    size = 0
    with open_descriptor(path) as descriptor:
        with pytest.raises(OSError) as error:
            while True:
                size += os.write(descriptor, CONTENTS[:MIB])
        assert error.value.errno == errno.ENOSPC
        os.fsync(descriptor)
    return size


def test_enospc_comes_only_when_unequal_disks_are_full(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=12,
                           disk_size=["64MiB", "64MiB", "96MiB", "128MiB", "128MiB", "192MiB"])
    for index, mount in enumerate(cluster.mounts[1:]):
        (mount / f"small-{index}").write_bytes(CONTENTS[:100_000])
    size = fill_file_system(cluster.mounts[0] / "large")
    usage = os.statvfs(cluster.mounts[1])
    assert usage.f_bavail < 0.02 * usage.f_blocks
    assert size > 0.9 * usage.f_blocks * usage.f_frsize
    assert (cluster.mounts[1] / "large").read_bytes() == CONTENTS[:MIB] * (size // MIB)


@pytest.mark.parametrize("release_space", [os.unlink, lambda path: os.truncate(path, 0)],
                         ids=["unlink", "truncate"])
def test_space_that_another_node_releases_can_be_written_at_once(make_cluster, release_space):
    cluster = make_cluster(nodes=2, disk_size="64MiB")
    first_size = fill_file_system(cluster.mounts[0] / "first")
    release_space(cluster.mounts[1] / "first")
    assert fill_file_system(cluster.mounts[0] / "second") > 0.95 * first_size


def test_dirty_writes_are_replayed_on_a_full_file_system(make_cluster):
    cluster = make_cluster(nodes=2, disk_size="64MiB", lease_duration=SHORT_LEASE, flush_interval="1m")
    paths = cluster.get_paths("dirty")
    descriptor = os.open(paths[0], os.O_RDWR | os.O_CREAT)
    for offset in range(0, 200_000, 10_000):
        os.pwrite(descriptor, CONTENTS[offset:offset + 10_000], offset)
    fill_file_system(cluster.mounts[1] / "large")
    cluster.kill("node-0")
    with pytest.raises(OSError):
        os.close(descriptor)
    assert paths[1].read_bytes() == CONTENTS[:200_000]


@pytest.mark.parametrize("outlasts_the_timeout", [False, True])
def test_write_while_all_block_servers_are_stopped(make_cluster, outlasts_the_timeout):
    settings = {"operation_timeout": "3s"} if outlasts_the_timeout else {}
    cluster = make_cluster(nodes=2, disk_size="64MiB", **settings)
    names = [f"block-server-{index}" for index in range(6)]
    paths = cluster.get_paths("file")
    with ProcessPoolExecutor(1) as client:
        descriptor = client.submit(os.open, paths[0], os.O_RDWR | os.O_CREAT).result()
        cluster.kill(*names)
        write = client.submit(os.write, descriptor, CONTENTS[:MIB])
        close = client.submit(os.close, descriptor)
        if outlasts_the_timeout:
            assert write.exception().errno == errno.EIO
        cluster.up()
        if not outlasts_the_timeout:
            assert (write.result(), close.result()) == (MIB, None)
            assert paths[1].read_bytes() == CONTENTS[:MIB]
    assert get_expelled_nodes(cluster) == set()

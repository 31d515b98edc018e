"""posix_fallocate reserves space."""

import errno
import itertools
import os
import shutil

import pytest
from harness import MIB, open_descriptor, run_concurrently, run_gyrefs, wait_until
from system_calls import FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE, allocate_range, expect_error

RECORD_SIZE = 100_000


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=3, disk_size="64MiB")


def preallocate(path, size):
    with open_descriptor(path) as descriptor:
        os.posix_fallocate(descriptor, 0, size)


def make_record(index):
    return b"%010d" % index * (RECORD_SIZE // 10)


def test_only_one_of_three_calls_for_70_percent_succeeds(cluster):
    capacity = shutil.disk_usage(cluster.mounts[0]).free
    size = capacity * 7 // 10
    preallocate(cluster.mounts[0] / "first", size)
    for mount in cluster.mounts[1:]:
        with expect_error(errno.ENOSPC):
            preallocate(mount / f"other-{mount.name}", size)
    assert size <= (cluster.mounts[1] / "first").stat().st_blocks * 512 < size + 512
    assert shutil.disk_usage(cluster.mounts[2]).free == pytest.approx(capacity - size, abs=4096)
    run_gyrefs("scrub", cluster.config_path)
    (cluster.mounts[1] / "first").unlink()
    preallocate(cluster.mounts[2] / "second", size)
    os.truncate(cluster.mounts[0] / "second", 0)
    wait_until(lambda: shutil.disk_usage(cluster.mounts[0]).free == capacity)


@pytest.mark.sanitizer
def test_preallocated_file_is_written_on_a_full_file_system_after_a_restart(cluster):
    record_count = shutil.disk_usage(cluster.mounts[0]).free // 2 // RECORD_SIZE
    paths = cluster.get_paths("checkpoint")
    preallocate(paths[0], record_count * RECORD_SIZE)
    with open_descriptor(paths[1]) as descriptor:
        allocate_range(descriptor, FALLOC_FL_ZERO_RANGE, 0, 10 * MIB)
    cluster.down()
    cluster.up()
    with open_descriptor(cluster.mounts[1] / "other") as descriptor, expect_error(errno.ENOSPC):
        for index in itertools.count():
            os.pwrite(descriptor, bytes(MIB), index * MIB)

    def write_records(rank):
        with open_descriptor(paths[rank]) as descriptor:
            for index in range(rank, record_count, len(paths)):
                assert os.pwrite(descriptor, make_record(index), index * RECORD_SIZE) == RECORD_SIZE

    run_concurrently([lambda rank=rank: write_records(rank) for rank in range(len(paths))])
    is_intact = paths[0].read_bytes() == b"".join(map(make_record, range(record_count)))
    assert is_intact
    result = cluster.fsck()
    assert result.returncode == 0, result.stdout + result.stderr


def test_preallocation_that_keeps_the_size_sets_the_times(cluster):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(b"data")
    # Only the first call finds a hole.
    for path in paths:
        os.utime(paths[0], (1, 1))
        previous = paths[1].stat()
        with open_descriptor(path) as descriptor:
            allocate_range(descriptor, FALLOC_FL_KEEP_SIZE, 0, MIB)
        for status in map(os.stat, paths):
            assert status.st_mtime_ns > previous.st_mtime_ns and status.st_ctime_ns > previous.st_ctime_ns
            assert status.st_size == len(b"data")

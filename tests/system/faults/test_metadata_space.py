"""Full metadata areas: ENOSPC comes promptly, and removal and replay always fit."""

import errno
import functools
import itertools
import json
import os
import random
import time
from pathlib import Path

import pytest
from disk_format_support import extract_archive
from harness import KIB, open_descriptor, run_concurrently, run_gyrefs, wait_until
from system_calls import expect_error

RECORD_SIZE = 1000
ATTRIBUTE_VALUE = b"v" * (48 * KIB)
FULL_IMAGE_PATH = Path(__file__).parents[1] / "images" / "version-1-full-metadata.tar.xz"
FULL_IMAGE_SHA256 = "b10895ccd78cc11e851683e17b83c87d78e3b52c609d5fdac0f8031a10825334"
FULL_IMAGE_RECORD_COUNT = 3634


def get_report(cluster):
    return json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)


def get_max_metadata_use(cluster):
    return max(disk["metadata_used_bytes"] or 0 for disk in get_report(cluster)["disks"])


def add_attributes_until_full(path):
    with expect_error(errno.ENOSPC):
        for index in itertools.count():
            os.setxattr(path, f"user.last-{index}", ATTRIBUTE_VALUE)


def fill_metadata(path):
    """Adds records and attributes until ENOSPC, and overwrites random records, which changes many pages.

    Returns the expected contents.
    """
    contents = bytearray()
    with open_descriptor(path) as descriptor, expect_error(errno.ENOSPC):
        for index in itertools.count():
            for offset in (2 * RECORD_SIZE * index, 2 * RECORD_SIZE * random.randint(0, index)):
                record = random.randbytes(RECORD_SIZE)
                os.pwrite(descriptor, record, offset)
                contents += bytes(max(0, offset + RECORD_SIZE - len(contents)))
                contents[offset:offset + RECORD_SIZE] = record
            os.setxattr(descriptor, f"user.{index}", ATTRIBUTE_VALUE)
    # The data area is full before the disk log is.
    add_attributes_until_full(path)
    return bytes(contents)


def can_create_file(path):
    try:
        path.write_bytes(b"data")
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


@pytest.mark.parametrize("fault", ["none", "replica_down", "crash"])
def test_full_metadata_area_can_be_emptied(make_cluster, fault):
    cluster = make_cluster(nodes=3, block_servers=3, disk_size="64MiB", lease_duration="4s")
    if fault == "replica_down":
        cluster.kill("block-server-0")
    contents = {}

    def fill_file(index):
        contents[index] = fill_metadata(cluster.mounts[index] / str(index))

    run_concurrently([functools.partial(fill_file, index) for index in range(3)])
    if fault == "crash":
        cluster.kill_all()
        cluster.up()
    for index, expected_contents in contents.items():
        assert (cluster.mounts[0] / str(index)).read_bytes() == expected_contents
        (cluster.mounts[1] / str(index)).unlink()
    # The deletions run in the background, and a file can fit before they end.
    wait_until(lambda: get_max_metadata_use(cluster) < KIB * KIB)
    wait_until(lambda: can_create_file(cluster.mounts[2] / "new"))
    assert len(fill_metadata(cluster.mounts[2] / "second")) > min(map(len, contents.values()))
    (cluster.mounts[2] / "second").unlink()
    if fault == "replica_down":
        cluster.start("block-server-0")


def test_metadata_use_is_reported(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, disk_size="64MiB", lease_duration="4s")
    mount = cluster.mounts[0]
    initial_usage = os.statvfs(mount)
    assert initial_usage.f_ffree > 10_000
    for index in range(200):
        (mount / str(index)).touch()

    def count_used_inodes():
        usage = os.statvfs(mount)
        return usage.f_files - usage.f_ffree

    # The root directory and the region table count too.
    wait_until(lambda: 201 <= count_used_inodes() <= 202)
    assert 100 < initial_usage.f_ffree - os.statvfs(mount).f_ffree < 400

    add_attributes_until_full(mount / "0")
    start_time = time.monotonic()
    with expect_error(errno.ENOSPC):
        (mount / "new").touch()
    assert time.monotonic() - start_time < 10
    assert os.statvfs(mount).f_ffree == 0
    report = get_report(cluster)
    assert report["health"] == "degraded"
    assert any(disk["metadata_used_bytes"] >= disk["metadata_capacity_bytes"] for disk in report["disks"])
    (mount / "0").unlink()
    wait_until(lambda: can_create_file(mount / "new"))


def test_small_files_outgrow_the_disk_log_and_return_their_space(make_cluster):
    """The files take 37 MB on each disk, whose log has room for 3.7 MB."""
    cluster = make_cluster(nodes=1, block_servers=3, disk_size="64MiB", lease_duration="4s")
    mount = cluster.mounts[0]
    initial_free_count = os.statvfs(mount).f_bfree
    values = {mount / str(index): b"%04d" % index * (6 * KIB) for index in range(1500)}
    for path, value in values.items():
        os.mknod(path)
        os.setxattr(path, "user.value", value)
    wait_until(lambda: os.statvfs(mount).f_bfree < 0.5 * initial_free_count)
    for index in range(3):
        cluster.restart(f"block-server-{index}")
    # The new node has no file in its cache.
    cluster.unmount(0)
    cluster.start("node-0")
    for path, value in values.items():
        assert os.getxattr(path, "user.value") == value
        path.unlink()
    wait_until(lambda: os.statvfs(mount).f_bfree > 0.95 * initial_free_count)


def test_cluster_that_format_1_has_deadlocked_starts(make_cluster):
    """The image has an unreplayed log whose checkpoint does not fit beside it."""
    cluster = make_cluster(start=False)
    extract_archive(cluster, FULL_IMAGE_PATH, FULL_IMAGE_SHA256)
    cluster.up(nodes=1, address_generation=1)
    path = cluster.mounts[0] / "file-0"
    assert path.read_bytes() == bytes(RECORD_SIZE).join([b"x" * RECORD_SIZE] * FULL_IMAGE_RECORD_COUNT)
    path.unlink()
    wait_until(lambda: can_create_file(path))

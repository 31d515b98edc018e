"""Every version opens the image of each released disk format. Never regenerate one to make this pass."""

import contextlib
import errno
import json
import mmap
import os
import random
import shutil
import subprocess
import time

import pytest
from disk_format_support import (FULL_FORMAT_1_IMAGE_PATH, FULL_FORMAT_1_IMAGE_SHA256, IMAGE_DIRECTORY,
                                 IMAGE_SHA256_BY_VERSION, extract_archive, extract_image)
from harness import KIB, MIB, make_command, open_descriptor, run_gyrefs, wait_until, zero_file
from make_format_image import PROJECT_BYTE_LIMIT, SYNCED_SIZE, describe_tree, make_contents
from system_calls import expect_error

pytestmark = pytest.mark.on_device
# With the root directory, and without the file that was open and unlinked.
INODE_COUNT = 16
# Has the files `first` and `last`, a deleted file of "z", and numbered directories with one attribute each.
DIVERGENT_IMAGE_PATH = IMAGE_DIRECTORY / "version-1-divergent-replicas.tar.xz"
DIVERGENT_IMAGE_SHA256 = "dd0f049bcb1741a89c7c2c5b428093327983f2a0e2d748d96a3313617daa9ecd"
DIVERGENT_IMAGE_DIRECTORY_COUNT = 127
# Killed after writes and attributes had got ENOSPC. File data and a preallocation occupy the reserve.
FULL_FORMAT_2_IMAGE_PATH = IMAGE_DIRECTORY / "version-2-full.tar.xz"
FULL_FORMAT_2_IMAGE_SHA256 = "3df565c5e140fbb830a240458f1d15e0743dc052485c54fe76837fde7351bcd9"
# Filled by caab361 with attributes, file data, and attributes again, the last two until ENOSPC.
FULL_FORMAT_3_IMAGE_PATH = IMAGE_DIRECTORY / "version-3-full.tar.xz"
FULL_FORMAT_3_IMAGE_SHA256 = "6685183662d040720a23fd2807dcc2a6776bcaed950a33d2feb0c2e472de9a0c"
# Written and stopped with SIGTERM by d6dd66b, 8f8e13f, caab361 and d6fd493.
STOPPED_IMAGE_SHA256_BY_VERSION = {1: "97412db4cf3e53a731e05987173f50711523b51d88a1e5e01101539edd7f3f76",
                                   2: "0ccb8f730ac0940cdf6133d55407df9fd73192ea4d0d65e04fca6ef6df8210ce",
                                   3: "9f8ff5f1041f874974ee078661cca081b944e09fc8fe93e95070ed8559f1a9db",
                                   4: "99baa433b3d767e55bbdd841fb61a264813913b145a8e2fd3e40bad1a79d3580"}
FEATURE_IMAGE_SHA256_BY_VERSION = {5: "c504a54dcbdd719a44a2ea7900049ac9152ee42d492f42b5f393867d552a0241",
                                   6: "e1a02ca09584ed071426732b319b3d18a86e1d1f807ecde40ef588d5a9fd744b"}
SECTOR_SIZE = 4 * KIB


@pytest.mark.sanitizer
@pytest.mark.parametrize("lost_indices", [(), (0, 1), (2, 3), (4, 5)], ids=str)
@pytest.mark.parametrize("version", IMAGE_SHA256_BY_VERSION)
def test_released_image_is_replayed_and_intact(make_cluster, version, lost_indices):
    cluster = make_cluster(start=False)
    expected_files = extract_image(cluster, version)
    cluster.up(nodes=2, address_generation=1, flush_interval="100ms")
    # Without these disks, reads must decode the stored parity.
    lost_names = [f"block-server-{index}" for index in lost_indices]
    cluster.kill(*lost_names)
    assert describe_tree(cluster.mounts[0]) == expected_files
    for name in lost_names:
        cluster.start(name)

    contents = make_contents("later", 300 * KIB)
    (cluster.mounts[0] / "later").write_bytes(contents)
    assert (cluster.mounts[1] / "later").read_bytes() == contents
    (cluster.mounts[1] / "later").unlink()
    assert describe_tree(cluster.mounts[1]) == expected_files
    result = cluster.fsck()
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"\n{INODE_COUNT} inodes" in f"\n{result.stdout}"


def load_description(cluster, name):
    return json.loads((cluster.directory / name).read_text())


@pytest.mark.parametrize("version, sha256", STOPPED_IMAGE_SHA256_BY_VERSION.items(),
                         ids=STOPPED_IMAGE_SHA256_BY_VERSION)
def test_cleanly_stopped_image_is_intact_and_takes_a_quota_and_a_snapshot(make_cluster, version, sha256):
    cluster = make_cluster(start=False)
    extract_archive(cluster, IMAGE_DIRECTORY / f"version-{version}-stopped.tar.xz", sha256)
    expected_files = load_description(cluster, "expected.json")
    cluster.up(nodes=2, address_generation=1, flush_interval="100ms")
    local, remote = cluster.mounts
    assert describe_tree(local) == expected_files

    run_gyrefs("snapshot", "create", local, "upgrade")
    # This user owns only the file `extent`.
    run_gyrefs("quota", "set", local, "--user=1234", f"--bytes={expected_files['extent']['size'] + KIB}")
    with open_descriptor(remote / "extent", os.O_WRONLY | os.O_APPEND) as descriptor:
        assert os.write(descriptor, bytes(KIB)) == KIB
        with expect_error(errno.EDQUOT):
            os.write(descriptor, bytes(1))
    subprocess.run(["find", local, "-mindepth", "1", "-delete"], check=True)
    assert describe_tree(remote / ".snapshots/upgrade") == expected_files


@pytest.mark.parametrize("lost_indices", [(), (0, 1)], ids=str)
@pytest.mark.parametrize("version", FEATURE_IMAGE_SHA256_BY_VERSION)
def test_image_keeps_its_snapshots_limits_and_policy(make_cluster, version, lost_indices):
    cluster = make_cluster(start=False)
    extract_archive(cluster, IMAGE_DIRECTORY / f"version-{version}.tar.xz",
                    FEATURE_IMAGE_SHA256_BY_VERSION[version])
    cluster.up(nodes=2, address_generation=1, flush_interval="100ms")
    local, remote = cluster.mounts
    lost_names = [f"block-server-{index}" for index in lost_indices]
    cluster.kill(*lost_names)
    with open_descriptor(local / "buffered/unsynced", os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, SYNCED_SIZE, 0) == make_contents("synced", SYNCED_SIZE)
        with expect_error(errno.EIO):
            os.pread(descriptor, MIB, SYNCED_SIZE)
    (local / "buffered/unsynced").unlink()
    assert describe_tree(local) == load_description(cluster, "expected.json")
    snapshot_files = load_description(cluster, "snapshot.json")
    assert describe_tree(remote / ".snapshots/checkpointed") == snapshot_files
    assert describe_tree(remote / "project/.snapshots/logged") == {
        name: snapshot_files[f"project/{name}"] for name in ("changed", "removed")}
    for name in lost_names:
        cluster.start(name)

    assert run_gyrefs("policy", "get", remote / "buffered").stdout == "write_mode=buffered\n"
    with expect_error(errno.EDQUOT):
        os.chown(remote / "empty", 1234, -1)
    free_bytes = PROJECT_BYTE_LIMIT - (remote / "project/changed").stat().st_size
    with open_descriptor(remote / "project/later") as descriptor:
        assert os.write(descriptor, bytes(free_bytes)) == free_bytes
        with expect_error(errno.EDQUOT):
            os.write(descriptor, bytes(1))


def fill_unwritten_sectors(disk_paths, has_valid_trailers):
    """Replaces each zeroed sector of the data areas by a sector of the deleted file, or by random bytes."""
    sector = random.Random(1).randbytes(SECTOR_SIZE)
    if has_valid_trailers:
        for path in disk_paths:
            contents = path.read_bytes()
            if (offset := contents.find(b"z" * 4000, len(contents) // 8)) >= 0:
                sector = contents[offset:offset + SECTOR_SIZE]
        assert sector.startswith(b"z" * 4000)
    for path in disk_paths:
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
            for offset in range(len(disk) // 8, len(disk), SECTOR_SIZE):
                if disk[offset:offset + SECTOR_SIZE] == bytes(SECTOR_SIZE):
                    disk[offset:offset + SECTOR_SIZE] = sector


@pytest.mark.parametrize("has_valid_trailers", [False, True], ids=["random_bytes", "deleted_file"])
def test_divergent_full_replicas_merge_on_disks_without_zeroed_sectors(make_cluster, has_valid_trailers):
    cluster = make_cluster(start=False)
    extract_archive(cluster, DIVERGENT_IMAGE_PATH, DIVERGENT_IMAGE_SHA256)
    fill_unwritten_sectors(sorted(cluster.directory.glob("disk/*.img")), has_valid_trailers)
    cluster.up(nodes=1, address_generation=1)
    mount = cluster.mounts[0]
    for name in ("first", "last"):
        assert (mount / name).read_bytes() == make_contents(name, 300 * KIB)
    for index in range(DIVERGENT_IMAGE_DIRECTORY_COUNT):
        assert os.getxattr(mount / str(index), "user.value") == b"x" * 30_000
    result = cluster.fsck()
    assert result.returncode == 0, result.stdout + result.stderr


def crash_during_replay(cluster, crash_delay):
    """Starts all servers, and kills them `crash_delay` seconds after the fencing of node-0."""
    config = cluster.load_config()
    log_path = cluster.directory / "servers.log"
    with log_path.open("w") as log, contextlib.ExitStack() as stack:
        for role in ("block-server", "manager"):
            for server in config[role.replace("-", "_")]:
                command = make_command(role, cluster.config_path, server["name"])
                stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).kill)
        wait_until(lambda: "fenced node-0" in log_path.read_text())
        time.sleep(crash_delay)


@pytest.mark.parametrize("crash_delay", [None, 0.2, 0.5, 0.9])
def test_completely_full_cluster_of_format_1_starts(make_cluster, crash_delay):
    cluster = make_cluster(start=False)
    extract_archive(cluster, FULL_FORMAT_1_IMAGE_PATH, FULL_FORMAT_1_IMAGE_SHA256)
    cluster.config_path.write_text("address_generation = 1\n" + cluster.config_path.read_text())
    if crash_delay is not None:
        crash_during_replay(cluster, crash_delay)
    cluster.up(nodes=1)
    mount = cluster.mounts[0]
    byte_count = (mount / "large").read_bytes().count(b"z")
    assert byte_count == 231_145_472
    for index in range(126):
        assert os.getxattr(mount / str(index), "user.value") == b"x" * 30_000


def test_file_system_that_format_2_has_filled_is_intact_and_can_be_emptied(make_cluster):
    cluster = make_cluster(start=False)
    extract_archive(cluster, FULL_FORMAT_2_IMAGE_PATH, FULL_FORMAT_2_IMAGE_SHA256)
    cluster.up(nodes=1, address_generation=1)
    mount = cluster.mounts[0]
    assert shutil.disk_usage(mount).free == 0
    large_contents = b"".join(bytes([index]) * MIB for index in range(106))[:111_017_984]
    is_intact = (mount / "large").read_bytes() == large_contents
    assert is_intact
    assert (mount / "overwritten").read_bytes() == make_contents("overwritten", 2 * MIB)
    for index in range(474):
        assert os.getxattr(mount / "attributes", f"user.{index}") == b"%04d" % index * (2 * KIB)
    with open(mount / "preallocated", "r+b") as file:
        file.write(make_contents("preallocated", 2 * MIB))
    for path in mount.iterdir():
        path.unlink()
    wait_until(lambda: shutil.disk_usage(mount).free > 0.99 * shutil.disk_usage(mount).total)
    (mount / "new").write_bytes(bytes(MIB))
    result = cluster.fsck()
    assert result.returncode == 0, result.stdout + result.stderr


def test_replacement_in_a_full_upgraded_cluster_finishes(make_cluster):
    cluster = make_cluster(start=False)
    extract_archive(cluster, FULL_FORMAT_3_IMAGE_PATH, FULL_FORMAT_3_IMAGE_SHA256)
    zero_file(cluster.directory / "disk/block-server-1.img")
    cluster.up(nodes=1, address_generation=1)
    with subprocess.Popen(make_command("disk", "replace", cluster.config_path, "block-server-1")) as command:
        try:
            wait_until(lambda: command.poll() is not None)
            assert command.returncode == 0
        finally:
            command.kill()

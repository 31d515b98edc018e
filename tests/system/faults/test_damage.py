"""Damage beyond the fault tolerance on real mounts, and `gyrefs fsck --repair`."""

import contextlib
import errno
import os
import random
import re
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest
from backup_support import run_documented_backup
from damage_support import DATA_OFFSET, SECTOR_SIZE, get_report, list_object_blocks, stop_without_logs
from disk_management_support import add_server
from fault_support import SHORT_LEASE
from file_layout import list_regions, read_sectors, write_full_stripes
from harness import (KIB, MIB, get_error_message, make_command, open_descriptor, run_gyrefs, wait_until,
                     zero_file)

pytestmark = pytest.mark.sanitizer
CONTENTS = random.Random(1).randbytes(256 * KIB)


def make_crc32c_table():
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ (0x82F63B78 if value & 1 else 0) for value in table]
    return table


CRC32C_TABLE = make_crc32c_table()


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = CRC32C_TABLE[(checksum ^ byte) & 255] ^ checksum >> 8
    return checksum ^ 0xFFFFFFFF


def edit_disks(cluster, edit):
    """Calls `edit` with the contents of each disk of the stopped cluster."""
    for path in cluster.directory.glob("disk/*.img"):
        with path.open("r+b") as file:
            disk = bytearray(file.read(2 * DATA_OFFSET))
            edit(disk)
            file.seek(0)
            file.write(disk)


def corrupt_blocks(cluster, is_selected, updates_checksum=True):
    """Overwrites the first byte of each copy of the blocks for which is_selected(inode, index) is true."""
    def edit(disk):
        for inode, index, offset, begin, end in list(list_object_blocks(disk)):
            if is_selected(inode, index):
                disk[offset] = 0xFF
                if updates_checksum:
                    struct.pack_into("<I", disk, end - 4, compute_crc32c(disk[begin:end - 4]))

    edit_disks(cluster, edit)


def corrupt_sectors(disk_path, indexes):
    with open_descriptor(disk_path) as descriptor:
        for index in indexes:
            os.pwrite(descriptor, b"corrupt", index * SECTOR_SIZE)


def assert_fails_with_eio(function, *arguments):
    with pytest.raises(OSError) as error:
        function(*arguments)
    assert error.value.errno == errno.EIO


def run_repair(cluster):
    return cluster.run_command("fsck", "--repair").stdout


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    (cluster.mounts[0] / "intact").write_bytes(b"intact")
    return cluster


def test_write_to_a_file_with_lost_pages_blocks_nothing(cluster):
    first, second = cluster.get_paths("damaged")
    with open_descriptor(first) as descriptor:
        for index in range(1000):
            os.pwrite(descriptor, b"x" * 50, index * 100)
    damaged_inode = first.stat().st_ino
    stop_without_logs(cluster)
    corrupt_blocks(cluster, lambda inode, index: inode == damaged_inode and index > 0)
    cluster.up()
    assert_fails_with_eio(first.read_bytes)
    with open_descriptor(second, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"y", 0)
    cluster.kill("node-1")
    assert (cluster.mounts[0] / "intact").read_bytes() == b"intact"
    (cluster.mounts[0] / "new").write_bytes(CONTENTS)
    with open_descriptor(first, os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 1, 0) == b"y"
    wait_until(lambda: get_report(cluster)["damage"]["object_count"] == 1)
    assert get_report(cluster)["health"] == "critical"

    result = cluster.fsck()
    assert result.returncode == 1 and "/damaged: lost bytes [1, 99950)" in result.stdout
    assert "/damaged: lost bytes [1, 99950)" in run_repair(cluster)
    cluster.up()
    wait_until(lambda: get_report(cluster)["health"] == "healthy")
    assert_fails_with_eio(first.read_bytes)
    first.unlink()


def test_lost_inodes_can_be_replaced_and_removed_and_their_children_are_found(cluster):
    mount = cluster.mounts[0]
    (mount / "directory").mkdir()
    for name in ("replaced", "removed", "directory/child"):
        (mount / name).write_bytes(CONTENTS)
    child_inode = (mount / "directory/child").stat().st_ino
    lost_inodes = {(mount / name).stat().st_ino for name in ("replaced", "removed", "directory")}
    stop_without_logs(cluster)
    corrupt_blocks(cluster, lambda inode, index: inode in lost_inodes)
    cluster.up()
    assert_fails_with_eio((mount / "replaced").read_bytes)
    assert_fails_with_eio(os.listdir, mount / "directory")
    (mount / "replaced").write_bytes(b"restored")
    assert (cluster.mounts[1] / "replaced").read_bytes() == b"restored"
    subprocess.run(["rm", "-rf", mount / "removed", mount / "directory"], check=True)

    assert f"/lost+found/#{child_inode}" in run_repair(cluster)
    cluster.up()
    assert sorted(os.listdir(mount)) == ["intact", "lost+found", "replaced"]
    assert (mount / f"lost+found/#{child_inode}").read_bytes() == CONTENTS


def test_lost_rows_are_listed_by_byte_range_and_give_eio_until_they_are_overwritten(cluster):
    path = cluster.mounts[0] / "file"
    write_full_stripes(cluster, path.name, CONTENTS)
    stop_without_logs(cluster)

    def corrupt_row(disk):
        # The three sectors of a 2 + 1 row have the same row number in their trailers.
        for offset in range(DATA_OFFSET, len(disk), SECTOR_SIZE):
            if disk[offset + 4088:offset + 4092] in (b"\5\0\0\0", b"\5\0\0\2"):
                disk[offset] ^= 1

    edit_disks(cluster, corrupt_row)
    expected_line = f"/file: lost bytes [{10 * 4080}, {11 * 4080})"
    assert expected_line in cluster.fsck().stdout
    assert expected_line in run_repair(cluster)
    cluster.up()
    with open_descriptor(path) as descriptor:
        assert os.pread(descriptor, 10 * 4080, 0) == CONTENTS[:10 * 4080]
        assert os.pread(descriptor, MIB, 11 * 4080) == CONTENTS[11 * 4080:]
        assert_fails_with_eio(os.pread, descriptor, 1, 10 * 4080)
        os.pwrite(descriptor, CONTENTS[10 * 4080:11 * 4080], 10 * 4080)
    assert (cluster.mounts[1] / "file").read_bytes() == CONTENTS
    assert "lost bytes" not in cluster.fsck().stdout


def test_repair_ends_if_the_rest_of_a_lost_row_is_on_a_stopped_disk(cluster):
    path = cluster.mounts[0] / "file"
    write_full_stripes(cluster, path.name, CONTENTS)
    regions = list_regions(path)
    stop_without_logs(cluster)
    names = [f"block-server-{index}" for index in range(3)]
    sectors = {name: read_sectors(cluster.get_disk_path(name), regions) for name in names}
    [stopped_name] = [name for name in names if CONTENTS[:4080] in b"".join(sectors[name].values())]
    for name in set(names) - {stopped_name}:
        corrupt_sectors(cluster.get_disk_path(name), sectors[name])
    for name in (*names, "manager-0"):
        cluster.start(name)
    run_gyrefs("fsck", cluster.config_path, check=False)
    cluster.terminate(stopped_name)
    result = subprocess.run(make_command("fsck", cluster.config_path, "--repair", "--without", stopped_name),
                            capture_output=True, text=True, timeout=90)
    assert result.returncode == 1 and "needs a block server that is down" in result.stderr
    run_repair(cluster)
    cluster.up()
    with open_descriptor(path) as descriptor:
        assert os.pread(descriptor, 4080, 0) == CONTENTS[:4080]


def test_metadata_without_a_complete_replica_waits_for_the_repair(cluster):
    (cluster.mounts[0] / "damaged").write_bytes(b"damaged")
    damaged_inode = (cluster.mounts[0] / "damaged").stat().st_ino
    stop_without_logs(cluster)
    corrupt_blocks(cluster, lambda inode, index: inode == damaged_inode, updates_checksum=False)
    result = cluster.fsck()
    assert result.returncode == 1 and "--repair" in result.stderr
    output = run_repair(cluster)
    assert "may be outdated" in output and "Accepting the loss of metadata" in output
    cluster.up()
    (cluster.mounts[0] / "new").write_bytes(CONTENTS)
    assert (cluster.mounts[1] / "new").read_bytes() == CONTENTS
    wait_until(lambda: get_report(cluster)["health"] == "healthy")


def test_repair_merges_the_replicas_on_disks_that_its_configuration_lacks(cluster):
    old_config_path = shutil.copy(cluster.config_path, cluster.config_path.with_name("old.toml"))
    for index in range(3):
        add_server(cluster, f"added-{index}", group=f"added-{index}", key="added")
    for index in range(100):
        (cluster.mounts[0] / str(index)).write_bytes(b"damaged")
    stop_without_logs(cluster)
    corrupt_blocks(cluster, lambda inode, index: inode > 1, updates_checksum=False)
    for name in [server["name"] for server in cluster.load_config()["block_server"]] + ["manager-0"]:
        cluster.start(name)
    wait_until(lambda: "metadata are damaged" in " ".join(get_report(cluster)["problems"]))
    subprocess.run(make_command("fsck", old_config_path, "--repair"), check=True, timeout=90)
    wait_until(lambda: "metadata are damaged" not in " ".join(get_report(cluster)["problems"]))


@contextlib.contextmanager
def corrupt_replicas_while_mounted(cluster):
    """Corrupts every replica of a block, and kills the nodes at the end of the context."""
    path = cluster.mounts[0] / "damaged"
    path.write_bytes(b"damaged")
    damaged_inode = path.stat().st_ino
    stop_without_logs(cluster)
    cluster.up()
    # From then on, the leader renews its lease without a commit.
    time.sleep(5)
    for disk_path in cluster.directory.glob("disk/*.img"):
        with open_descriptor(disk_path) as descriptor:
            for inode, _, offset, *_ in list_object_blocks(os.pread(descriptor, DATA_OFFSET, 0)):
                if inode == damaged_inode:
                    os.pwrite(descriptor, b"\xff", offset)
            os.fsync(descriptor)
    with subprocess.Popen(["cat", path]):
        try:
            wait_until(lambda: "metadata are damaged" in " ".join(get_report(cluster)["problems"]))
            yield
        finally:
            # The leader cannot commit these expulsions, because its record is in the damaged set.
            cluster.kill("node-0", "node-1")


def test_repair_merges_replicas_once_the_leases_of_all_nodes_have_ended(cluster):
    with corrupt_replicas_while_mounted(cluster):
        pass
    assert "Merging" in run_gyrefs("fsck", cluster.config_path, "--repair").stdout


def test_repair_of_damaged_replicas_expels_the_mounted_nodes(cluster):
    with corrupt_replicas_while_mounted(cluster):
        output = run_gyrefs("fsck", cluster.config_path, "--repair").stdout
        assert "Merging" in output
        assert [cluster.get_stats(index)["expulsion_count"] > 0 for index in range(2)] == [True, True]


def store_and_corrupt_file(cluster):
    """Stores CONTENTS as `file`, stops the cluster, and corrupts all sectors of that file."""
    path = cluster.mounts[0] / "file"
    write_full_stripes(cluster, path.name, CONTENTS)
    regions = list_regions(path)
    stop_without_logs(cluster)
    for disk_path in cluster.directory.glob("disk/*.img"):
        corrupt_sectors(disk_path, read_sectors(disk_path, regions))


def test_repair_discards_nothing_if_its_output_cannot_be_written(cluster):
    store_and_corrupt_file(cluster)
    cluster.up(nodes=0)
    with open("/dev/full", "w") as output:
        result = subprocess.run(make_command("fsck", cluster.config_path, "--repair"), stdout=output,
                                stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "cannot write to stdout" in result.stderr
    assert f"Marking bytes [0, {len(CONTENTS)}) of /file as lost" in run_repair(cluster)


def test_documented_rsync_command_restores_lost_bytes(cluster, tmp_path):
    store_and_corrupt_file(cluster)
    run_repair(cluster)
    cluster.up()
    path, backup_path = cluster.mounts[0] / "file", tmp_path / "file"
    assert_fails_with_eio(path.read_bytes)
    backup_path.write_bytes(CONTENTS)
    os.utime(backup_path, ns=(0, path.stat().st_mtime_ns))
    manual = (Path(__file__).parents[3] / "docs/operations.md").read_text()
    [row] = [line for line in manual.splitlines() if line.startswith("| Files |")]
    subprocess.run([*re.findall("`(rsync .*?)`", row)[-1].split(), backup_path, path], check=True)
    assert path.read_bytes() == CONTENTS


@pytest.mark.parametrize("program", ["tar", "rsync"])
def test_documented_backup_fails_on_a_lost_file_and_keeps_its_copy(cluster, tmp_path, program):
    path, target = cluster.mounts[0] / "lost", tmp_path / "backup"
    path.write_bytes(CONTENTS)
    assert run_documented_backup(program, path.parent, target).returncode == 0
    lost_inode = path.stat().st_ino
    stop_without_logs(cluster)
    corrupt_blocks(cluster, lambda inode, index: inode == lost_inode)
    run_repair(cluster)
    cluster.up()
    assert path.stat().st_size == 0
    result = run_documented_backup(program, path.parent, target)
    assert result.returncode != 0 and "Input/output error" in result.stderr
    assert program == "tar" or (target / "lost").read_bytes() == CONTENTS
    path.unlink()


@pytest.mark.xfail(reason="tar does not open an empty file that everybody may read", raises=AssertionError,
                   strict=True)
def test_documented_backup_fails_on_a_placeholder_with_the_mode_of_release_0_5(cluster, tmp_path):
    path = cluster.mounts[0] / "lost"
    path.write_bytes(CONTENTS)
    lost_inode = path.stat().st_ino
    stop_without_logs(cluster)
    corrupt_blocks(cluster, lambda inode, index: inode == lost_inode)
    run_repair(cluster)
    cluster.up()
    path.chmod(0o644)
    result = run_documented_backup("tar", path.parent, tmp_path / "backup")
    path.unlink()
    assert result.returncode != 0


def test_cluster_mounts_after_the_repair_of_a_whole_replica_set(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=6, managers=1, disk_size="64MiB", fault_tolerance=1,
                           lease_duration=SHORT_LEASE)
    mount = cluster.mounts[0]
    names = {}
    for index in range(60):
        (mount / str(index)).write_text(str(index))
        names[(mount / str(index)).stat().st_ino] = str(index)
    stop_without_logs(cluster)
    # They hold the cluster record.
    for index in (1, 2, 3):
        zero_file(cluster.get_disk_path(f"block-server-{index}"))
    run_repair(cluster)
    cluster.up()
    (mount / "new").write_bytes(CONTENTS)
    assert (mount / "new").stat().st_ino not in names
    cluster.down()
    cluster.up()
    assert (mount / "new").read_bytes() == CONTENTS
    # The files are in lost+found if the root directory was on those disks too.
    paths = [path for path in mount.rglob("*") if path.stat().st_ino in names]
    assert len(names) / 2 < len(paths) < len(names)
    for path in paths:
        assert path.read_text() == names[path.stat().st_ino]


def test_repair_refuses_a_mounted_file_system(cluster):
    assert "is mounted" in get_error_message("fsck", cluster.config_path, "--repair")

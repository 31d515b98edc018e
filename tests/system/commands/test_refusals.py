"""Operator mistakes give a clear error and lose nothing."""

import hashlib
import os
import random
import socket
import subprocess

import pytest
from harness import MIB, get_error_message, list_mount_points, make_command, run_gyrefs

pytestmark = pytest.mark.sanitizer

CONTENTS = random.Random(1).randbytes(MIB)


@pytest.fixture
def stopped_cluster(make_cluster):
    """A cluster that is down and holds one file, which must be intact after the test."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s")
    (cluster.mounts[0] / "file").write_bytes(CONTENTS)
    cluster.down()
    yield cluster
    cluster.up()
    assert (cluster.mounts[0] / "file").read_bytes() == CONTENTS


def compute_disk_digests(directory):
    return {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in directory.glob("*.img")}


def get_start_error(cluster):
    """Runs a `cluster up` that must fail and leave nothing running."""
    message = get_error_message("cluster", "up", cluster.directory)
    assert {process["state"] for process in cluster.get_status().values()} == {"dead"}
    assert list_mount_points(cluster.directory) == []
    return message


def write_config(directory):
    """Writes the configuration of three block servers that are never started."""
    path = directory / "gyrefs.toml"
    path.write_text('cluster_name = "lab"\n[[manager]]\nname = "m"\naddress = "127.0.0.1:1"\n' + "".join(
        f'[[block_server]]\nname = "b{index}"\naddress = "127.0.0.1:{index + 2}"\n'
        f'failure_group = "g{index}"\ndisk = "b{index}.img"\ndisk_size = "64MiB"\n' for index in range(3)))
    return path


@pytest.mark.parametrize("command", [["format"], ["block-server", "b0"], ["manager", "m"], ["mount", "."]],
                         ids=lambda command: command[0])
def test_each_role_refuses_a_bad_configuration(tmp_path, command):
    path = write_config(tmp_path)
    path.write_text('\nlease_duraton = "5s"\n' + path.read_text())
    assert f"{path}:2: lease_duraton: unknown key" in get_error_message(command[0], path, *command[1:])
    assert list(tmp_path.iterdir()) == [path]


def test_unknown_process_name(tmp_path):
    assert "it has b0, b1, b2" in get_error_message("block-server", write_config(tmp_path), "b3")


@pytest.mark.parametrize("option, message", [
    ("--block-servers=2", "needs 3 failure groups"),
    ("--fault-tolerance=3", "needs 7 failure groups"),
    ("--disk-size=1MiB", "disk_size: 1MiB is outside the range"),
    ("--set=lease_duration", "expected KEY=VALUE"),
    ("--managers=0", "--managers"),
])
def test_cluster_up_refuses_bad_options(make_cluster, option, message):
    directory = make_cluster(start=False).directory
    assert message in get_error_message("cluster", "up", directory, option)
    assert not directory.exists()


@pytest.mark.parametrize("command", ["status", "down", "fsck"])
def test_directory_without_a_cluster(tmp_path, command):
    assert "holds no cluster" in get_error_message("cluster", command, tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_format_checks_every_disk_before_it_writes(tmp_path):
    config_path = write_config(tmp_path)
    for name, contents in (("b0.img", b""), ("b2.img", CONTENTS)):
        (tmp_path / name).write_bytes(contents)
        os.truncate(tmp_path / name, 64 * MIB)
    digests = compute_disk_digests(tmp_path)
    message = get_error_message("format", config_path)
    assert "b2.img" in message and "--force" in message
    assert compute_disk_digests(tmp_path) == digests

    run_gyrefs("format", config_path, "b1")
    assert compute_disk_digests(tmp_path).items() > digests.items()
    run_gyrefs("format", config_path, "--force")
    assert not compute_disk_digests(tmp_path).items() & digests.items()


def test_format_refuses_a_small_unrelated_file(tmp_path):
    (tmp_path / "b1.img").write_text("notes")
    assert "b1.img" in get_error_message("format", write_config(tmp_path))
    assert [path.read_text() for path in tmp_path.glob("*.img")] == ["notes"]


def test_format_refuses_existing_data(stopped_cluster):
    digests = compute_disk_digests(stopped_cluster.directory / "disk")
    assert "--force" in get_error_message("format", stopped_cluster.config_path)
    assert compute_disk_digests(stopped_cluster.directory / "disk") == digests
    stopped_cluster.up()
    assert "in use" in get_error_message("format", stopped_cluster.config_path, "--force")


def test_cluster_up_refuses_disks_without_a_configuration(stopped_cluster):
    config_text = stopped_cluster.config_path.read_text()
    stopped_cluster.config_path.unlink()
    assert "hold data" in get_error_message("cluster", "up", stopped_cluster.directory, "--disk-size=64MiB")
    stopped_cluster.config_path.write_text(config_text)


@pytest.mark.parametrize("role", ["block_server", "manager"])
def test_port_in_use(stopped_cluster, role):
    address = stopped_cluster.load_config()[role][0]["address"]
    host, port = address.split(":")
    with socket.create_server((host, int(port))):
        message = get_start_error(stopped_cluster)
    assert address in message and "in use" in message


def check_disk_is_refused(cluster, disk_contents, expected_message):
    """Replaces the disk of block-server-1 for one attempt to start."""
    path = cluster.get_disk_path("block-server-1")
    original_contents = path.read_bytes()
    path.write_bytes(disk_contents)
    message = get_start_error(cluster)
    is_unchanged = path.read_bytes() == disk_contents
    path.write_bytes(original_contents)
    assert "block-server-1 failed to start" in message and expected_message in message
    assert is_unchanged


def test_foreign_disk(stopped_cluster):
    check_disk_is_refused(stopped_cluster, CONTENTS * 64, "foreign")


def test_disk_with_a_partition_table_behind_the_magic(stopped_cluster):
    disk_contents = bytearray(stopped_cluster.get_disk_path("block-server-1").read_bytes())
    # The type of the first partition, and the MBR signature.
    disk_contents[450] = 0x83
    disk_contents[510:512] = b"\x55\xAA"
    check_disk_is_refused(stopped_cluster, disk_contents, "foreign data")


def test_disk_with_a_newer_format(stopped_cluster):
    disk_contents = bytearray(stopped_cluster.get_disk_path("block-server-1").read_bytes())
    # The version follows the 8-byte magic number, in both copies of the superblock.
    for offset in (0, 12288):
        disk_contents[offset + 8] += 1
    check_disk_is_refused(stopped_cluster, disk_contents, "newer format")


def test_disk_of_another_block_server(stopped_cluster):
    disk_contents = stopped_cluster.get_disk_path("block-server-0").read_bytes()
    check_disk_is_refused(stopped_cluster, disk_contents, "block server index 0")


def test_disk_of_another_cluster(stopped_cluster, tmp_path):
    run_gyrefs("format", write_config(tmp_path), "b1")
    check_disk_is_refused(stopped_cluster, (tmp_path / "b1.img").read_bytes(), "cluster name lab")


def test_missing_fuse_device(tmp_path):
    run_gyrefs("format", write_config(tmp_path), "b0")
    # The empty /dev is private to the new mount namespace. It hides tmp_path if that is in /dev/shm.
    command = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /dev; exec "$@"', "sh",
               *make_command("mount", "/proc/self/cwd/gyrefs.toml", ".")]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 1
    assert "/dev/fuse" in result.stderr


def test_bad_mount_point(stopped_cluster, tmp_path):
    stopped_cluster.up()
    for mount_point in (tmp_path / "missing", stopped_cluster.config_path, stopped_cluster.mounts[0]):
        assert str(mount_point) in get_error_message("mount", stopped_cluster.config_path, mount_point)

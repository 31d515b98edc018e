"""The directory below a mount refuses writes, until an administrator removes that protection."""

import contextlib
import errno
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import list_mount_points, make_command, wait_until
from system_calls import expect_error

REMOVAL_SCRIPT_PATH = Path(__file__).parents[3] / "packaging/clear-mount-points.sh"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def assert_immutable(directory):
    assert list_mount_points(directory) == []
    with expect_error(errno.EPERM):
        (directory / "file").write_bytes(b"record")


def mount_and_terminate(cluster, mount_point):
    with subprocess.Popen(make_command("mount", cluster.config_path, mount_point)) as node:
        try:
            wait_until(lambda: os.path.exists(mount_point / "shared"))
        finally:
            node.terminate()
    assert node.returncode == 0


def test_write_below_the_mount_point_of_a_stopped_node_fails(cluster):
    cluster.terminate("node-0")
    assert_immutable(cluster.mounts[0])
    cluster.start("node-0")
    (cluster.mounts[0] / "file").write_bytes(b"record")
    assert (cluster.mounts[1] / "file").read_bytes() == b"record"


def test_write_below_the_mount_point_fails_after_the_unmount_of_a_killed_node(cluster):
    cluster.kill("node-0")
    subprocess.run(["umount", "--lazy", "--no-canonicalize", cluster.mounts[0]], check=True)
    assert_immutable(cluster.mounts[0])


def test_write_below_the_mount_point_of_a_refused_node_fails(cluster, tmp_path):
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    config_path = shutil.copy(cluster.config_path, tmp_path)
    [key_path] = cluster.directory.glob("*.key")
    (tmp_path / key_path.name).touch(0o600)
    (tmp_path / key_path.name).write_text("0" * 64)
    result = subprocess.run(make_command("mount", config_path, mount_point, "--startup-timeout=60s"),
                            capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "different cluster keys" in result.stderr
    assert_immutable(mount_point)


@pytest.mark.parametrize("options", [[], ["--lazy"]], ids=["plain", "lazy"])
def test_write_below_the_mount_point_fails_after_an_unmount(cluster, options):
    mount_point = cluster.mounts[0]
    (cluster.mounts[1] / "shared").touch()
    # The next daemon finds the flag already set.
    cluster.terminate("node-0")
    assert_immutable(mount_point)
    # In the initial mount namespace, a concurrent test's new namespace could keep a copy of the mount in use.
    command = ["unshare", "--mount", *make_command("mount", cluster.config_path, mount_point)]
    with subprocess.Popen(command) as node:
        try:
            wait_until(lambda: os.path.exists(f"/proc/{node.pid}/root{mount_point}/shared"))
            subprocess.run(["nsenter", "--mount", f"--target={node.pid}", "umount", *options, mount_point],
                           check=True)
            assert node.wait(timeout=60) == 0
        finally:
            node.kill()
    assert_immutable(mount_point)
    subprocess.run(["chattr", "-i", mount_point], check=True)
    mount_point.rmdir()


def test_write_below_the_mount_point_fails_after_a_lazy_unmount_under_a_job(cluster):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=cluster.mounts[0]):
        cluster.unmount(0, "--lazy")
    assert_immutable(cluster.mounts[0])


def test_mount_points_can_be_removed_after_cluster_down(make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1)
    cluster.kill("node-0")
    cluster.terminate("node-1")
    cluster.down()
    for mount_point in cluster.mounts:
        mount_point.rmdir()


@pytest.mark.parametrize("upgrade_argument, removal_argument", [("upgrade", "remove"), ("1", "0")],
                         ids=["dpkg", "rpm"])
def test_only_the_removal_of_the_package_clears_the_flag(cluster, tmp_path, upgrade_argument,
                                                         removal_argument):
    (tmp_path / "fstab").write_text("".join(f"local {path} gyrefs _netdev 0 0\n" for path in cluster.mounts))
    environment = os.environ | {"LIBMOUNT_FSTAB": str(tmp_path / "fstab")}
    cluster.terminate("node-0")
    subprocess.run([REMOVAL_SCRIPT_PATH, upgrade_argument], env=environment, check=True)
    assert_immutable(cluster.mounts[0])
    # In this mount namespace, the script finds none of the machine's own units.
    subprocess.run(["unshare", "--mount", "sh", "-c", 'mount -t tmpfs test /etc/systemd; exec "$@"', "sh",
                    REMOVAL_SCRIPT_PATH, removal_argument], env=environment, check=True)
    cluster.mounts[0].rmdir()


def test_directory_with_entries_is_refused_and_stays_writable(cluster, tmp_path):
    (tmp_path / "local").touch()
    result = subprocess.run(make_command("mount", cluster.config_path, tmp_path), capture_output=True,
                            text=True, timeout=60)
    assert result.returncode == 1 and f"mount point {tmp_path} is not empty" in result.stderr
    (tmp_path / "local").unlink()


@contextlib.contextmanager
def mount_file_system_without_flags(directory):
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "--types", "ramfs", "test", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def assert_read_only(directory):
    with expect_error(errno.EROFS):
        (directory / "file").write_bytes(b"record")


def test_write_below_a_mount_point_without_the_flag_fails(cluster, tmp_path):
    (cluster.mounts[0] / "shared").touch()
    mount_point = tmp_path / "mount"
    with mount_file_system_without_flags(tmp_path):
        mount_point.mkdir()
        # The second daemon finds the protective mount.
        for _ in range(2):
            mount_and_terminate(cluster, mount_point)
            assert_read_only(mount_point)
            assert list_mount_points(mount_point) == [mount_point]
        (tmp_path / "fstab").write_text(f"local {mount_point} gyrefs _netdev 0 0\n")
        environment = os.environ | {"LIBMOUNT_FSTAB": str(tmp_path / "fstab")}
        subprocess.run(["unshare", "--mount", "sh", "-ec",
                        'mount -t tmpfs test /etc/systemd; "$0" remove; rmdir "$1"', REMOVAL_SCRIPT_PATH,
                        mount_point], env=environment, check=True)


def test_local_cluster_restarts_and_stops_on_mount_points_without_the_flag(cluster):
    mount_point = cluster.mounts[0]
    cluster.down()
    with mount_file_system_without_flags(mount_point.parent):
        cluster.up()
        (mount_point / "file").write_bytes(b"record")
        cluster.kill("node-0")
        cluster.start("node-0")
        assert (mount_point / "file").read_bytes() == b"record"
        cluster.unmount(0)
        assert_read_only(mount_point)
        cluster.down()
        mount_point.rmdir()


def test_dead_mount_on_a_directory_with_entries_is_replaced(cluster):
    mount_point = cluster.mounts[0]
    (mount_point / "shared").touch()
    cluster.kill("node-0")
    subprocess.run(["unshare", "--mount", "sh", "-ec", 'umount -lc "$0"; chattr -i "$0"; touch "$0/local"',
                    mount_point], check=True)
    mount_and_terminate(cluster, mount_point)
    assert_read_only(mount_point)

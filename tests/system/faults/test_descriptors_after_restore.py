"""A node that keeps running while all disks are replaced by old images."""

import errno
import os
import shutil
import subprocess

import pytest
from fault_support import SHORT_LEASE
from harness import open_descriptor, run_gyrefs, wait_until
from known_issue_support import is_successful
from lost_locks_support import Interpreter

SERVERS = [f"block-server-{index}" for index in range(3)]
PROCESSES = [*SERVERS, "manager-0"]


def restart_servers(cluster, image_directory, copy_disk):
    cluster.kill(*PROCESSES)
    for name in SERVERS:
        copy_disk(cluster.get_disk_path(name), image_directory / name)
    for name in PROCESSES:
        cluster.start(name)


def wait_until_readable(cluster):
    command = ["sh", "-c", 'until cat "$0"; do sleep 0.1; done', cluster.mounts[0] / "file"]
    with subprocess.Popen(command) as reader:
        try:
            reader.wait(40)
        except subprocess.TimeoutExpired:
            reader.kill()
            # Only this ends a request that the daemon never answers.
            cluster.kill("node-0")
            raise


def save_images(cluster, image_directory):
    """Returns once node-0 has the stamp of a term that the images lack."""
    restart_servers(cluster, image_directory, shutil.copy)
    wait_until_readable(cluster)

    def query_lock():
        with open_descriptor(cluster.mounts[0] / "file") as descriptor:
            os.lockf(descriptor, os.F_TEST, 0)

    # The lock server is the new incarnation of manager-0, which only a view of that term lists.
    wait_until(lambda: is_successful(query_lock))


def restore_images(cluster, image_directory):
    """Returns once node-0 has rejoined. Until the end of its lease, it may answer from its cache."""
    restart_servers(cluster, image_directory, lambda disk, image: shutil.copy(image, disk))
    wait_until_readable(cluster)
    wait_until(lambda: "the disks have another history" in cluster.read_logs()["node-0"])
    wait_until_readable(cluster)


@pytest.mark.fixed_expulsion_timeout
def test_read_only_descriptor_is_not_reopened_on_another_history(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    path = cluster.mounts[0] / "file"
    path.write_text("old")

    def overwrite_file():
        with path.open("r+") as file:
            file.write("new")

    with Interpreter(cluster.mounts[0]) as reader:
        reader.run_statements("file = os.open(f'{root}/file', os.O_RDONLY)")
        save_images(cluster, tmp_path)
        wait_until(lambda: is_successful(overwrite_file))
        reader.run_statements("assert os.pread(file, 3, 0) == b'new'")
        restore_images(cluster, tmp_path)
        assert path.read_text() == "old"
        assert reader.get_error("os.pread(file, 3, 0)") == errno.EIO


@pytest.mark.fixed_expulsion_timeout
def test_running_node_shows_the_size_and_modes_of_the_images(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    root = cluster.mounts[0]
    paths = [root, root / "directory", root / "file"]
    (root / "directory").mkdir()
    (root / "file").write_text("old")
    old_modes = [path.stat().st_mode for path in paths]

    def change_inodes():
        (root / "file").write_text("longer")
        for path in paths:
            path.chmod(0o700)
            os.utime(path, (1, 1))

    save_images(cluster, tmp_path)
    wait_until(lambda: is_successful(change_inodes))
    restore_images(cluster, tmp_path)
    assert (root / "file").read_text() == "old"
    assert (root / "file").stat().st_size == 3
    assert [path.stat().st_mode for path in paths] == old_modes


@pytest.fixture
def imaged_cluster(make_cluster, tmp_path):
    """Returns a cluster with disk images in `tmp_path`. Its next inode numbers recur after restore_images."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    (cluster.mounts[0] / "file").write_text("old")
    (cluster.mounts[0] / "kept" / "child").mkdir(parents=True)
    save_images(cluster, tmp_path)
    # The restore also costs one incarnation, from which the inode numbers derive.
    run_gyrefs("node", "expel", cluster.config_path, "node-0")
    wait_until(lambda: is_successful(os.utime, cluster.mounts[0]))
    return cluster


@pytest.mark.fixed_expulsion_timeout
def test_descriptor_of_another_history_affects_no_file_with_its_inode_number(imaged_cluster, tmp_path):
    path = imaged_cluster.mounts[0] / "new"
    with Interpreter(path.parent) as process:
        process.run_statements("file = os.open(root, os.O_TMPFILE | os.O_RDWR)", "os.fchmod(file, 0o777)")
        restore_images(imaged_cluster, tmp_path)
        path.touch(0o600)
        # With src_dir_fd, Python calls linkat, which follows the link in /proc.
        error = process.get_error("os.link(f'/proc/self/fd/{file}', f'{root}/link', src_dir_fd=file)")
        assert (error, path.stat().st_nlink, path.stat().st_mode & 0o777) == (errno.ESTALE, 1, 0o600)


@pytest.mark.fixed_expulsion_timeout
@pytest.mark.parametrize("is_directory", [True, False], ids=["directory", "file"])
def test_working_directory_of_another_history_is_stale(imaged_cluster, tmp_path, is_directory):
    root = imaged_cluster.mounts[0]
    (root / "lost" / "child").mkdir(parents=True)
    with (Interpreter(root, cwd=root / "lost") as lost, Interpreter(root, cwd=root / "lost/child") as child,
          Interpreter(root, cwd=root / "kept/child") as kept):
        for process in (lost, child, kept):
            process.run_statements("os.stat('.')")
        restore_images(imaged_cluster, tmp_path)
        (root / "new" / "child").mkdir(parents=True) if is_directory else (root / "new").write_text("new")
        for process in (lost, child):
            for statement in ("os.mkdir('output')", "os.rename(f'{root}/file', 'output')", "os.listdir()"):
                assert process.get_error(statement) == errno.ESTALE
        kept.run_statements("os.mkdir('output')")
        assert list(root.rglob("output")) == [root / "kept/child/output"]

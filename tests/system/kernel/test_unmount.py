"""A daemon stops once its mount namespace has no mount of its root directory."""

import errno
import functools
import operator
import os
import subprocess

import pytest
from containers import Program
from harness import (is_process_stopped, list_mount_points, make_command, open_descriptor, run_concurrently,
                     wait_until)
from system_calls import expect_error, open_on_failing_node

MOUNT_NAMESPACE_PREFIX = ["unshare", "--mount"]


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


@pytest.mark.sanitizer
@pytest.mark.parametrize("command_prefix", [[], MOUNT_NAMESPACE_PREFIX], ids=["host", "container"])
def test_lazy_unmount_fails_the_calls_of_remaining_programs(cluster, command_prefix):
    local, remote = cluster.mounts
    (remote / "job").mkdir()
    (remote / "job/file").write_bytes(b"x" * 10000)
    send_file = "os.sendfile(os.memfd_create('copy'), descriptor, 0, 20000)"
    with Program(command_prefix) as program:
        program.run_statements(f"os.chdir('{local}/job')")
        program.run_statements("descriptor = os.open('file', os.O_RDWR | os.O_APPEND)")
        program.run_statements(send_file)
        cluster.unmount(0, "--lazy")
        os.truncate(remote / "job/file", 100)
        for statement in [send_file, "os.write(descriptor, b'record')", "os.mkdir('../result')",
                          "fcntl.flock(descriptor, fcntl.LOCK_EX)"]:
            assert program.get_error(statement) == errno.ENOTCONN, statement
    assert os.listdir(remote) == ["job"] and (remote / "job/file").read_bytes() == b"x" * 100


@pytest.mark.parametrize("name", ["directory", "directory/file"])
def test_bind_mount_below_the_root_does_not_keep_the_daemon(cluster, tmp_path, name):
    source, volume = cluster.mounts[0] / name, tmp_path / name
    for root in (cluster.mounts[0], tmp_path):
        (root / "directory").mkdir()
        (root / "directory/file").touch()
    subprocess.run(["mount", "--bind", source, volume], check=True)
    try:
        cluster.unmount(0)
        with expect_error(errno.ENOTCONN):
            (tmp_path / "directory/file").read_bytes()
    finally:
        subprocess.run(["umount", "--lazy", "--no-canonicalize", volume], check=True)


def test_bind_mount_of_the_root_keeps_the_daemon_until_its_unmount(cluster, tmp_path):
    local, remote = cluster.mounts
    (remote / "old").mkdir()
    subprocess.run(["mount", "--bind", local, tmp_path], check=True)
    with open_descriptor(tmp_path / "old", os.O_PATH) as descriptor:
        try:
            subprocess.run(["umount", "--lazy", local], check=True)
            (remote / "old").rename(remote / "new")
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(tmp_path / "new")
        finally:
            subprocess.run(["umount", "--lazy", tmp_path], check=True)
        cluster.wait_for_exit("node-0")


def test_failed_correction_of_a_covered_mount_empties_the_caches_first(cluster):
    """The mount table still lists the mount, so only the agent finds that no path leads to it."""
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"x" * 10000)
    with (open_on_failing_node(local, os.O_RDONLY) as descriptor,
          open(os.memfd_create("copy"), "wb") as output):
        assert os.sendfile(output.fileno(), descriptor, 0, 20000) == 10000
        subprocess.run(["mount", "--types", "tmpfs", "test", local.parent], check=True)
        try:
            os.truncate(remote, 5000)
            # The truncation itself does not invalidate the first page.
            with expect_error(errno.ENOTCONN):
                os.sendfile(output.fileno(), descriptor, 0, 100)
            cluster.wait_for_exit("node-0")
        finally:
            subprocess.run(["umount", "--no-canonicalize", local.parent], check=True)
    assert "No path leads to the root of the mount" in cluster.read_logs()["node-0"]


def test_new_daemon_waits_for_the_exit_of_a_paused_one(cluster):
    mount = cluster.mounts[0]
    (mount / "file").write_bytes(b"data")
    old_pid = cluster.pids["node-0"]
    cluster.pause("node-0")
    subprocess.run(["umount", "--lazy", "--no-canonicalize", mount], check=True)
    with subprocess.Popen(make_command("mount", cluster.config_path, mount), stderr=subprocess.PIPE,
                          text=True) as new_node:
        try:
            assert f"previous daemon of {mount}, which has pid {old_pid}" in new_node.stderr.readline()
            assert is_process_stopped(old_pid) and list_mount_points(mount) == []
            cluster.resume("node-0")
            wait_until(lambda: list_mount_points(mount))
            assert os.waitid(os.P_PID, old_pid, os.WEXITED | os.WNOWAIT).si_status == 0
            assert (mount / "file").read_bytes() == b"data"
        finally:
            new_node.terminate()
    assert new_node.returncode == 0
    with expect_error(errno.EPERM):
        (mount / "file").touch()


def test_lazy_unmounts_during_appends_and_truncations_lose_no_returned_record(cluster):
    """The remote truncations cause agent commands, which race with each unmount."""
    local, remote = cluster.mounts
    (remote / "scratch").touch()

    def append_until_failure(writer_index):
        with open_on_failing_node(local / f"log-{writer_index}", os.O_RDWR | os.O_CREAT | os.O_APPEND) as log:
            try:
                while True:
                    os.write(log, b"record")
                    returned_counts[writer_index] += 1
            except OSError as error:
                assert error.errno in (errno.ENOTCONN, errno.ECONNABORTED)

    def unmount_after_appends():
        initial_counts = list(returned_counts)
        wait_until(lambda: all(map(operator.gt, returned_counts, initial_counts)))
        cluster.unmount(0, "--lazy")

    def change_size():
        for size in (10000, 0):
            os.truncate(remote / "scratch", size)

    returned_counts = [0, 0]
    for _ in range(10):
        with open_on_failing_node(local / "scratch"):
            appenders = [functools.partial(append_until_failure, index) for index in range(2)]
            run_concurrently([unmount_after_appends, *appenders], background=[change_size])
        for writer_index, record_count in enumerate(returned_counts):
            assert (remote / f"log-{writer_index}").read_bytes() == b"record" * record_count
        cluster.start("node-0")

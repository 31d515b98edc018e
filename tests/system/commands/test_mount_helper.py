"""The fstab line of docs/deployment.md, without systemd."""

import contextlib
import errno
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BINARY, find_agent_launcher_of, find_supervisor_of, list_mount_points, wait_until


class MountHelper:
    """Mounts a cluster on a directory that has the cluster's name."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.cluster_name = cluster.load_config()["cluster_name"]
        self.mount_point = cluster.directory / self.cluster_name
        self.mount_point.mkdir()
        self.program = cluster.directory / "sbin/mount.gyrefs"
        self.program.parent.mkdir()
        self.program.symlink_to(BINARY)
        self.options = f"config={cluster.config_path},log={cluster.directory}/log/helper.log"

    def run(self, options, source=None):
        """Passes the arguments that mount(8) passes at boot."""
        command = [self.program, source or self.mount_point, self.mount_point, "-o",
                   f"rw,{self.options},{options}"]
        return subprocess.run(command, capture_output=True, text=True)

    def find_daemons(self):
        """The daemons are children of this process, the subreaper."""
        command = ["pgrep", "--parent", str(os.getpid()), "--full", f"mount .* {self.mount_point}( |$)"]
        return [int(pid) for pid in subprocess.run(command, stdout=subprocess.PIPE).stdout.split()]

    def is_mounted(self):
        return self.mount_point in list_mount_points(self.mount_point)

    def unmount(self):
        [pid] = self.find_daemons()
        subprocess.run(["umount", self.mount_point], check=True)
        assert os.waitpid(pid, 0)[1] == 0

    def stop_daemons(self):
        for pid in self.find_daemons():
            os.kill(pid, signal.SIGTERM)
            assert os.waitpid(pid, 0)[1] == 0


@pytest.fixture
def helper(make_cluster):
    helper = MountHelper(make_cluster(nodes=1, managers=1, block_servers=3, disk_size="64MiB"))
    (helper.cluster.mounts[0] / "file").write_text("contents")
    yield helper
    helper.stop_daemons()


@pytest.mark.parametrize("is_symbolic_link", [False, True])
def test_fstab_line_mounts_from_the_parent_of_its_mount_point(helper, is_symbolic_link):
    directory, path = helper.cluster.directory, helper.mount_point
    if is_symbolic_link:
        helper.mount_point = path.rename(directory / "target")
        path.symlink_to(helper.mount_point)
    (directory / "fstab").write_text(
        f"{helper.cluster_name} {path} gyrefs _netdev,nofail,{helper.options} 0 0\n")
    # The second `mount --all` must accept the existing mount.
    script = ('mount --bind sbin /sbin && mount --no-mtab --fstab fstab --all && cat "$0/file" && '
              'mount --no-mtab --fstab fstab --all')
    output = subprocess.check_output(["unshare", "--mount", "sh", "-c", script, path],
                                     cwd=directory, text=True)
    assert output == "contents"


def test_directory_with_the_name_of_another_cluster_is_refused(helper):
    result = helper.run("_netdev", source=helper.program.parent)
    assert (result.returncode, "describes cluster" in result.stderr) == (32, True), result.stderr


def test_sloppy_mode_ignores_only_unknown_options(helper):
    exit_codes = {"unknown": 0, "ro": 1, "noexec": 1, "suid": 1, "dev": 1, "remount": 1}
    command = [helper.program, helper.cluster_name, helper.mount_point, "-f", "-s", "-o"]
    assert {option: subprocess.run([*command, f"{helper.options},{option}"]).returncode
            for option in exit_codes} == exit_codes


def test_noatime_is_reported_and_keeps_an_old_access_time(helper):
    path = helper.cluster.mounts[0] / "file"
    os.utime(path, (1, 1))
    for options, is_noatime in [("noatime", True), ("relatime", False)]:
        assert helper.run(options).returncode == 0
        assert bool(os.statvfs(helper.mount_point).f_flag & os.ST_NOATIME) == is_noatime
        assert (helper.mount_point / "file").read_text() == "contents"
        helper.unmount()
        assert (path.stat().st_atime == 1) == is_noatime


def test_source_can_be_the_configuration_file(helper):
    assert helper.run("config=/nonexistent", source=helper.cluster.config_path).returncode == 0
    assert (helper.mount_point / "file").read_text() == "contents"


def test_mount_at_boot_covers_the_directory_until_storage_starts(helper):
    helper.cluster.down()
    result = helper.run("_netdev,timeout=100ms")
    assert (result.returncode, "has not joined" in result.stderr) == (0, True), result.stderr
    with pytest.raises(OSError) as error:
        (helper.mount_point / "early").touch()
    assert error.value.errno == errno.EIO
    helper.cluster.run_command("up")
    wait_until(lambda: os.path.exists(helper.mount_point / "file"))
    assert (helper.mount_point / "file").read_text() == "contents"
    helper.unmount()
    assert os.listdir(helper.mount_point) == []


def test_waiting_mount_ends_with_umount_and_sigterm(helper):
    helper.cluster.down()
    for stop_mount in (helper.unmount, helper.stop_daemons):
        assert helper.run("_netdev,timeout=100ms").returncode == 0
        assert helper.is_mounted()
        stop_mount()
        assert not helper.is_mounted()


def test_mount_without_netdev_fails_after_its_timeout(helper):
    helper.cluster.down()
    result = helper.run("timeout=100ms")
    assert (result.returncode, "has not joined" in result.stderr) == (32, True), result.stderr
    wait_until(lambda: not helper.find_daemons())
    assert not helper.is_mounted()


def test_exit_of_the_daemon_is_reported_if_the_caller_ignores_sigchld(helper):
    options = f"{helper.options},_netdev,listen=0.0.0.0"
    result = subprocess.run(["env", "--ignore-signal=CHLD", helper.program, helper.cluster_name,
                             helper.mount_point, "-o", options], capture_output=True, text=True, timeout=30)
    assert (result.returncode, "the daemon has exited" in result.stderr) == (32, True), result.stderr


def test_agent_starts_after_an_upgrade_has_replaced_a_library(helper, tmp_path, monkeypatch):
    [library] = re.findall(r"/\S*libfuse3\S*", subprocess.check_output(["ldd", BINARY], text=True))
    bundled_library = Path(shutil.copy(library, tmp_path))
    with monkeypatch.context() as patch:
        patch.setenv("LD_LIBRARY_PATH", str(tmp_path))
        assert helper.run("").returncode == 0
    [daemon] = helper.find_daemons()
    launcher = find_agent_launcher_of(daemon)
    wait_until(lambda: str(bundled_library) in Path(f"/proc/{launcher}/maps").read_text())
    bundled_library.unlink()
    bundled_library.write_text("not loadable")
    remote = helper.cluster.mounts[0]
    (remote / "old").mkdir()
    with contextlib.chdir(helper.mount_point / "old"):
        (remote / "old").rename(remote / "new")
        assert Path.cwd() == helper.mount_point / "new"


def test_daemon_stays_in_the_process_group_of_an_automounter_until_it_is_ready(helper):
    """autofs blocks any other process that resolves the mount point before the helper has exited."""
    helper.cluster.down()
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(helper.run, "_netdev")
        wait_until(helper.is_mounted)
        pattern = f" mount .* {helper.mount_point} "
        daemon = int(subprocess.check_output(["pgrep", "--oldest", "--full", pattern]))
        assert os.getpgid(daemon) == os.getpgrp()
        helper.cluster.run_command("up")
        assert result.result().returncode == 0
    assert os.getsid(daemon) == daemon


def test_daemon_and_supervisor_have_the_oom_protection_of_the_service(helper):
    if subprocess.run(["sh", "-c", "echo -900 >/proc/self/oom_score_adj"]).returncode != 0:
        pytest.skip("the test process lacks CAP_SYS_RESOURCE")
    assert helper.run("").returncode == 0
    [daemon] = helper.find_daemons()
    for pid in (daemon, find_supervisor_of(daemon)):
        assert int(Path(f"/proc/{pid}/oom_score_adj").read_text()) == -900

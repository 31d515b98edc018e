"""A daemon mounts only if it can inspect its callers, and serves only the callers that it can see."""

import errno
import fcntl
import os
import subprocess

import pytest
from containers import PID_NAMESPACE_PREFIX, Program, run_node_in_pid_namespace
from denied_paths import deny_paths, restart_with_denied_paths
from harness import MIB, get_error_message, list_mount_points, make_command, open_descriptor
from system_calls import expect_error


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


def get_refusal_message(cluster, command_prefix):
    mount_point = cluster.directory / "refused"
    mount_point.mkdir(exist_ok=True)
    result = subprocess.run([*command_prefix, *make_command("mount", cluster.config_path, mount_point)],
                            capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and list_mount_points(mount_point) == []
    return result.stderr


@pytest.mark.parametrize("capability",
                         ["sys_admin", "sys_ptrace", "dac_read_search", "dac_override", "fowner"])
def test_daemon_without_a_required_capability_is_refused(cluster, capability):
    message = get_refusal_message(cluster, ["setpriv", f"--bounding-set=-{capability}", "--inh-caps=-all"])
    assert f"lacks CAP_{capability.upper()}; run it as root" in message


def test_daemon_in_a_user_namespace_is_refused(cluster):
    message = get_refusal_message(cluster, ["unshare", "--user", "--map-root-user", "--mount"])
    assert "not in the initial user namespace" in message


def test_daemon_that_may_inspect_no_process_is_refused(cluster):
    cluster.terminate("node-0")
    with deny_paths(cluster, "*/syscall"):
        assert "ptrace_scope" in get_error_message("mount", cluster.config_path, cluster.mounts[0])


def test_daemon_that_may_open_no_file_handle_is_refused(cluster):
    """The default seccomp filters of some container runtimes deny open_by_handle_at."""
    program_path = cluster.directory / "deny_file_handles"
    source_path = os.path.join(os.path.dirname(__file__), "../programs/deny_file_handles.c")
    subprocess.run(["gcc", "-o", program_path, source_path], check=True)
    assert "open_by_handle_at" in get_refusal_message(cluster, [program_path])


def test_append_whose_inspection_is_denied_is_refused(cluster):
    restart_with_denied_paths(cluster, "node-0", f"*/{os.getpid()}/*")
    local, remote = cluster.get_paths("log")
    remote.write_bytes(b"old")
    with open_descriptor(local, os.O_WRONLY | os.O_APPEND) as descriptor, expect_error(errno.EACCES):
        os.write(descriptor, b"new")
    assert remote.read_bytes() == b"old"
    assert "the inspection of its thread failed" in cluster.read_logs()["node-0"]


def test_caller_outside_the_pid_namespace_is_refused(cluster, capfd):
    remote = cluster.mounts[0] / "file"
    remote.write_bytes(b"old")
    with run_node_in_pid_namespace(cluster) as (mount, program):
        program.run_statements(f"descriptor = os.open('{mount}/file', os.O_RDWR)")
        descriptor = program.copy_descriptor("descriptor")
        try:
            for function, *arguments in [
                    (os.listdir, mount), (os.stat, mount / "file"), (os.mkdir, mount / "new"),
                    (os.rename, mount / "file", mount / "new"), (os.pread, descriptor, 3, 0),
                    (os.pwrite, descriptor, b"new", 0), (os.ftruncate, descriptor, 0), (os.utime, descriptor),
                    (os.posix_fallocate, descriptor, 0, 100), (fcntl.flock, descriptor, fcntl.LOCK_EX),
                    (fcntl.lockf, descriptor, fcntl.LOCK_EX)]:
                with expect_error(errno.EACCES):
                    function(*arguments)
            assert os.statvfs(mount).f_blocks > 0
        finally:
            os.close(descriptor)
        program.run_statements("assert os.pread(descriptor, 10, 0) == b'old'")
    assert os.listdir(remote.parent) == ["file"] and remote.read_bytes() == b"old"
    assert "run the daemon in the host's PID namespace" in capfd.readouterr().err


def test_last_close_outside_the_pid_namespace_releases_a_lock(cluster):
    with run_node_in_pid_namespace(cluster) as (mount, program):
        program.run_statements(f"descriptor = os.open('{mount}/file', os.O_RDWR | os.O_CREAT)")
        program.run_statements("fcntl.flock(descriptor, fcntl.LOCK_EX)")
        descriptor = program.copy_descriptor("descriptor")
        program.run_statements("os.close(descriptor)")
        os.close(descriptor)
        with open_descriptor(cluster.mounts[0] / "file") as remote_descriptor:
            fcntl.flock(remote_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_refused_caller_detaches_no_nested_mount(cluster):
    with run_node_in_pid_namespace(cluster) as (mount, program):
        program.run_statements(f"os.mkdir('{mount}/nested'); "
                               f"assert os.system('mount --types tmpfs test {mount}/nested') == 0")
        with expect_error(errno.EACCES):
            os.stat(mount / "nested")
        assert list_mount_points(mount) == [mount, mount / "nested"]


@pytest.mark.parametrize("options", [["--mount-proc"], ["--mount-proc", "--user", "--map-root-user"]],
                         ids=["privileged", "user_namespace"])
def test_application_in_a_container_below_the_daemon_is_served(cluster, options):
    local, remote = cluster.get_paths("log")
    with Program([*PID_NAMESPACE_PREFIX, *options]) as program:
        program.run_statements(f"descriptor = os.open('{local}', os.O_RDWR | os.O_CREAT)")
        remote.write_bytes(b"remote")
        program.run_statements("os.pwritev(descriptor, [b'flag'], 0, os.RWF_APPEND)")
        program.run_statements(f"os.pwrite(descriptor, b'x' * {MIB}, 10)")
        program.run_statements("fcntl.lockf(descriptor, fcntl.LOCK_EX, 10, 0, os.SEEK_END)")
        with open_descriptor(remote) as descriptor, expect_error(errno.EAGAIN):
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, MIB + 10)
    assert remote.read_bytes() == b"remoteflag" + b"x" * MIB
    statistics = cluster.get_stats(0)
    assert statistics["split_call_count"] == 1 and "refused_call_count" not in statistics


@pytest.mark.parametrize("option", ["--mount-proc", "--mount"], ids=["own_proc", "proc_of_the_host"])
def test_cluster_in_one_pid_namespace_runs_a_forecast_cycle(tmp_path, option):
    script = """
        "$0" cluster up "$1" --nodes=2 --block-servers=3 --managers=1 --disk-size=128MiB
        "$0" bench forecast "$1"/mnt/0 "$1"/mnt/1 --size=16MiB --terrain-size=4MiB
        "$0" cluster fsck "$1"
    """
    subprocess.run([*PID_NAMESPACE_PREFIX, option, "sh", "-ec", script, *make_command(tmp_path / "cluster")],
                   check=True)

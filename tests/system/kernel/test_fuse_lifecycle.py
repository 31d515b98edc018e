"""Mounting, unmounting, and what applications see when the daemon or the cluster fails."""

import errno
import fcntl
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from fuse_lifecycle_support import MAX_PAGES_LIMIT
from harness import MIB, get_error_message, list_mount_points, make_command, open_descriptor, wait_until
from system_calls import open_on_failing_node

SENDFILE_LOOP = """
import os, sys
source, target = os.open(sys.argv[1], os.O_RDONLY), os.memfd_create("output")
while True:
    os.lseek(target, 0, os.SEEK_SET)
    os.sendfile(target, source, 0, os.lseek(source, 0, os.SEEK_END))
"""


def get_error_number(function, *arguments):
    with pytest.raises(OSError) as error:
        function(*arguments)
    return error.value.errno


def make_command_with_replaced_file(tmp_path, target, content, *arguments):
    """Returns a command that sees a read-only file with `content` at `target`."""
    replacement = tmp_path / "replacement"
    replacement.write_text(content)
    return ["unshare", "--mount", "sh", "-c", 'mount --bind --read-only "$1" "$2" && shift 2 && exec "$@"',
            "sh", replacement, target, *make_command(*arguments)]


def test_mount_works_if_the_page_limit_cannot_be_raised(cluster, tmp_path):
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    command = make_command_with_replaced_file(tmp_path, MAX_PAGES_LIMIT, "256\n",
                                              "mount", cluster.config_path, mount_point)
    data = os.urandom(3 * MIB)
    with subprocess.Popen(command) as node:
        try:
            wait_until(lambda: f" {mount_point} " in Path(f"/proc/{node.pid}/mounts").read_text())
            path = Path(f"/proc/{node.pid}/root{mount_point}/file")
            path.write_bytes(data)
            assert json.loads(os.getxattr(path, "system.gyrefs.statistics"))["split_call_count"] == 1
        finally:
            node.terminate()
    assert (cluster.mounts[0] / "file").read_bytes() == data


def test_inaccessible_device_is_named(cluster, tmp_path):
    command = make_command_with_replaced_file(tmp_path, "/dev/fuse", "",
                                              "mount", cluster.config_path, tmp_path)
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "/dev/fuse" in result.stderr and "modprobe" in result.stderr


def test_mount_point_in_use_is_refused(cluster):
    assert "already mounted" in get_error_message("mount", cluster.config_path, cluster.mounts[0])
    cluster.pause("node-0")
    assert "already mounted" in get_error_message("mount", cluster.config_path, cluster.mounts[0])
    cluster.resume("node-0")
    assert list_mount_points(cluster.directory) == cluster.mounts


@pytest.mark.sanitizer
def test_killed_daemon_fails_calls_and_its_mount_is_replaced(cluster):
    path = cluster.mounts[0] / "file"
    with open_on_failing_node(path) as descriptor:
        os.write(descriptor, b"data")
        supervisor = cluster.find_supervisor("node-0")
        cluster.kill("node-0")
        # A call that races the end of the connection gets ECONNABORTED.
        assert os.waitpid(supervisor, 0)[1] == 0
        assert get_error_number(os.pread, descriptor, 4, 0) == errno.ENOTCONN
        cluster.start("node-0")
        assert path.read_bytes() == b"data"
    assert list_mount_points(cluster.directory) == cluster.mounts


@pytest.mark.sanitizer
@pytest.mark.parametrize("method", ["kill", "terminate"])
def test_daemon_ends_during_page_reads_and_invalidations(make_cluster, method):
    cluster = make_cluster(nodes=2, lease_duration="2s")
    local, remote = cluster.get_paths("file")
    remote.write_bytes(bytes(MIB))
    for _ in range(5):
        readers = [subprocess.Popen([sys.executable, "-c", SENDFILE_LOOP, local], stderr=subprocess.DEVNULL)
                   for _ in range(4)]
        with open_descriptor(remote) as writer:
            while cluster.get_stats(0).get("page_invalidation_count", 0) < 20:
                os.pwrite(writer, bytes(MIB), 0)
        getattr(cluster, method)("node-0")
        assert [reader.wait(timeout=60) for reader in readers] == [1] * len(readers)
        cluster.start("node-0")


@pytest.mark.sanitizer
def test_termination_detaches_a_busy_mount_and_releases_its_locks(cluster):
    local, remote, *_ = cluster.get_paths("file")
    with open_on_failing_node(local) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        cluster.terminate("node-0")
        assert list_mount_points(cluster.directory) == cluster.mounts[1:]
        assert get_error_number(os.write, descriptor, b"x") == errno.ENOTCONN
    with open_descriptor(remote) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.sanitizer
def test_descriptor_fails_after_expulsion(make_cluster):
    cluster = make_cluster(nodes=2, lease_duration="2s")
    local, remote = cluster.get_paths("file")
    with open_on_failing_node(local) as descriptor, open(os.memfd_create("output"), "wb") as output:
        os.write(descriptor, b"old")
        assert os.sendfile(output.fileno(), descriptor, 0, 3) == 3
        cluster.pause("node-0")
        remote.write_bytes(b"new")
        cluster.resume("node-0")
        wait_until(lambda: cluster.get_stats(0).get("expulsion_count"))
        calls = [(os.pread, 3, 0), (os.pwrite, b"x", 0), (os.fsync,), (os.ftruncate, 0),
                 (os.lseek, 0, os.SEEK_END), (os.posix_fallocate, 0, 10), (fcntl.flock, fcntl.LOCK_EX),
                 (lambda old: os.close(os.dup(old)),),
                 (lambda old: os.sendfile(output.fileno(), old, 0, 3),)]
        for function, *arguments in calls:
            assert get_error_number(function, descriptor, *arguments) == errno.EIO
    assert local.read_bytes() == b"new"


@pytest.mark.sanitizer
def test_stall_ends_with_an_error_and_statistics_stay_available(make_cluster):
    cluster = make_cluster(nodes=1, operation_timeout="3s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        cluster.pause(*block_servers)
        assert get_error_number(os.write, descriptor, b"data") == errno.EIO
        statistics = json.loads(os.getxattr(cluster.mounts[0], "system.gyrefs.statistics"))
        assert statistics["write_latency"]["count"] == 1
        cluster.resume(*block_servers)


def test_idle_node_releases_its_request_buffers(make_cluster):
    cluster = make_cluster(nodes=1, data_cache_size="1MiB")
    (cluster.mounts[0] / "file").write_bytes(bytes(128 * MIB))

    def get_status_value(name):
        status = Path(f"/proc/{cluster.pids['node-0']}/status").read_text()
        return int(re.search(rf"{name}:\s+(\d+)", status)[1])

    wait_until(lambda: get_status_value("VmRSS") <= 32 * 1024 and get_status_value("Threads") <= 12)


def test_daemons_lock_their_program_pages(cluster):
    for name, process_id in cluster.pids.items():
        mappings = Path(f"/proc/{process_id}/smaps").read_text()
        code_flags = re.findall(r"r-xp .* /.*\n(?:.*\n)*?VmFlags:(.*)", mappings)
        assert code_flags and all("lo" in flags.split() for flags in code_flags), name

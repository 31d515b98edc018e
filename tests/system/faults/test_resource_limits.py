"""Daemons whose log is blocked, or which have no free descriptor."""

import contextlib
import fcntl
import os
import resource
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import list_mount_points, make_command, wait_until


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=1, block_servers=3, managers=1)


def open_full_pipe():
    """Returns its read end and write end."""
    read_end, write_end = os.pipe()
    os.write(write_end, b"\n" * fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ))
    return read_end, write_end


def open_full_socket():
    """Returns its two ends. The journal of systemd is such a socket."""
    reader, writer = socket.socketpair()
    with contextlib.suppress(BlockingIOError):
        while True:
            writer.send(b"\n" * 4096, socket.MSG_DONTWAIT)
    return reader.detach(), writer.detach()


@pytest.mark.parametrize("open_full_log", [open_full_pipe, open_full_socket])
def test_node_with_a_full_log_serves_and_logs_later(cluster, tmp_path, open_full_log):
    read_end, write_end = open_full_log()
    command = make_command("mount", cluster.config_path, tmp_path)
    with open(read_end, errors="replace") as log, subprocess.Popen(command, stderr=write_end) as node:
        os.close(write_end)
        try:
            wait_until(lambda: list_mount_points(tmp_path))
            (tmp_path / "file").write_text("data")
            assert (cluster.mounts[0] / "file").read_text() == "data"
            assert any("Mounted at" in line for line in log)
        finally:
            node.terminate()
            log.read()
    assert node.returncode == 0


@pytest.mark.fixed_expulsion_timeout
def test_node_with_a_hung_log_file_serves_and_logs_later(make_cluster, cluster, tmp_path):
    """A paused node of another cluster blocks each write to the log file."""
    log_cluster = make_cluster(nodes=1, block_servers=3, managers=1, lease_duration="120s")
    (cluster.mounts[0] / "file").touch()
    log_path = log_cluster.mounts[0] / "log"
    command = make_command("mount", cluster.config_path, tmp_path)
    with subprocess.Popen(["sh", "-c", 'exec "$@" 2>"$0"', log_path, *command]) as node:
        try:
            wait_until(lambda: log_path.exists() and "Mounted at" in log_path.read_text())
            with ThreadPoolExecutor(1) as executor:
                log_cluster.pause("node-0")
                try:
                    os.kill(node.pid, signal.SIGSTOP)
                    try:
                        wait_until(lambda: "after its expulsion" in cluster.read_logs()["manager-0"])
                    finally:
                        os.kill(node.pid, signal.SIGCONT)
                    # The node logs its expulsion before it rejoins.
                    executor.submit(wait_until, lambda: os.path.exists(tmp_path / "file")).result(timeout=60)
                finally:
                    log_cluster.resume("node-0")
            wait_until(lambda: "rejoining" in log_path.read_text())
        finally:
            node.terminate()
    assert node.returncode == 0


def test_server_without_a_free_descriptor_logs_that_and_recovers(cluster):
    process_id = cluster.pids["block-server-0"]
    host, _, port = cluster.load_config()["block_server"][0]["address"].rpartition(":")
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        with socket.create_connection((host, int(port))):
            wait_until(lambda: "cannot accept a connection" in cluster.read_logs()["block-server-0"])
    finally:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    assert "Too many open files" in cluster.read_logs()["block-server-0"]
    # The node needs new connections, and this server for its quorum.
    cluster.kill("block-server-1")
    cluster.restart("node-0")
    (cluster.mounts[0] / "file").write_text("data")
    cluster.start("block-server-1")

"""The supervisor fails a write of a killed or stopped daemon only after the replay of its log (I14)."""

import errno
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import wait_until
from process_control import get_system_call

LEASE_SECONDS = 3
# Far below the operation_timeout of the tests that must not reach it.
EXIT_TIMEOUT_SECONDS = 60
WRITER_PROGRAM = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"old")
print(descriptor, flush=True)
sys.stdin.readline()
try:
    os.pwrite(descriptor, b"new", 100)
except OSError as error:
    os._exit(error.errno)
"""


def start_blocked_write(make_cluster, operation_timeout="10m"):
    """Returns the cluster with its servers paused, the blocked writer on node-0, and the supervisor's pid."""
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration=f"{LEASE_SECONDS}s",
                           operation_timeout=operation_timeout)
    writer = subprocess.Popen([sys.executable, "-c", WRITER_PROGRAM, cluster.mounts[0] / "file"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with writer.stdout:
        descriptor = int(writer.stdout.readline())
    supervisor = cluster.find_supervisor("node-0")
    cluster.pause(*(name for name in cluster.pids if not name.startswith("node")))
    writer.stdin.close()
    # The daemon reads requests in order, so it has started the writer's when it answers get_stats.
    # The first request of the call may be a GETXATTR.
    for _ in range(2):
        wait_until(lambda: get_system_call(writer.pid)[1:2] == [hex(descriptor)])
        cluster.get_stats(0)
    return cluster, writer, supervisor


def kill_daemon_during_write(*arguments):
    cluster, writer, supervisor = start_blocked_write(*arguments)
    cluster.kill("node-0")
    return cluster, writer, supervisor


def assert_write_fails(writer, supervisor):
    assert writer.wait(EXIT_TIMEOUT_SECONDS) == errno.ECONNABORTED
    assert os.waitpid(supervisor, 0)[1] == 0


def assert_size_is_final(cluster):
    path = cluster.mounts[1] / "file"
    size = path.stat().st_size
    cluster.start("node-0")
    assert len(path.read_bytes()) == size


@pytest.mark.sanitizer
def test_write_fails_only_after_the_replay(make_cluster):
    cluster, writer, supervisor = kill_daemon_during_write(make_cluster)
    try:
        with pytest.raises(OSError) as error:
            os.statvfs(cluster.mounts[0])
        assert error.value.errno == errno.ENOTCONN
        os.kill(supervisor, signal.SIGTERM)
        time.sleep(LEASE_SECONDS)
        assert writer.poll() is None
    finally:
        cluster.resume(*cluster.pids)
    assert_write_fails(writer, supervisor)
    assert_size_is_final(cluster)


@pytest.mark.sanitizer
def test_stopped_daemon_leaves_its_write_to_the_supervisor(make_cluster):
    cluster, writer, supervisor = start_blocked_write(make_cluster)
    try:
        cluster.terminate("node-0")
        time.sleep(LEASE_SECONDS)
        assert writer.poll() is None
    finally:
        cluster.resume(*cluster.pids)
    assert_write_fails(writer, supervisor)
    assert_size_is_final(cluster)


def test_call_without_a_change_fails_before_the_write(make_cluster):
    """Each request has its own failure time, so no call fails early or late because of another."""
    cluster, writer, supervisor = start_blocked_write(make_cluster)
    try:
        locker = subprocess.Popen(["flock", cluster.mounts[0] / "file", "true"])
        wait_until(lambda: "request_wait_answer" in Path(f"/proc/{locker.pid}/wchan").read_text())
        cluster.get_stats(0)
        cluster.kill("node-0")
        assert locker.wait(EXIT_TIMEOUT_SECONDS) != 0
        assert writer.poll() is None
    finally:
        cluster.resume(*cluster.pids)
    assert_write_fails(writer, supervisor)


@pytest.mark.parametrize("event", ["timeout", "forced_unmount", "cluster_down"])
def test_write_fails_without_a_replay_if_the_cluster_is_dead(make_cluster, event):
    cluster, writer, supervisor = kill_daemon_during_write(make_cluster,
                                                           "15s" if event == "timeout" else "10m")
    cluster.kill_all()
    if event == "forced_unmount":
        subprocess.run(["umount", "--force", "--lazy", cluster.mounts[0]], check=True)
    elif event == "cluster_down":
        cluster.down()
    assert_write_fails(writer, supervisor)


def test_dead_cluster_restarts_while_a_write_awaits_the_replay(make_cluster):
    cluster, writer, supervisor = kill_daemon_during_write(make_cluster)
    cluster.kill_all()
    cluster.up()
    assert (cluster.mounts[0] / "file").read_bytes().startswith(b"old")
    assert_write_fails(writer, supervisor)

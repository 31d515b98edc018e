"""A node whose lease ends resumes within expulsion_timeout, and its programs see only a stall."""

import errno
import fcntl
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor

import pytest
from fault_support import SHORT_LEASE, Recording, get_expelled_nodes, get_nodes_with_errors
from harness import MIB, make_command, open_descriptor, run_concurrently, run_gyrefs, wait_until
from known_issue_support import is_successful
from namespace_cluster import NamespaceCluster
from system_calls import expect_error, open_on_failing_node

pytestmark = pytest.mark.fixed_expulsion_timeout


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3, lease_duration=SHORT_LEASE,
                        expulsion_timeout=None)


@pytest.fixture
def client():
    """A process for the descriptors on node-0, because exec would wait for their flush during a pause."""
    with ProcessPoolExecutor(1) as executor:
        yield lambda *arguments: executor.submit(*arguments)


def count_lapses(cluster, name):
    return sum(log.count(f"recorded a lapse of {name} ") for log in cluster.read_logs().values())


def pause_until_lapse(cluster):
    cluster.pause("node-0")
    wait_until(lambda: count_lapses(cluster, "node-0") > 0)


def get_status_report(cluster):
    return json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)


def change_files(mount, checkpoint, log, truncated):
    run_concurrently([lambda: os.pwrite(checkpoint, b"b" * MIB, MIB), lambda: os.write(log, b"second\n"),
                      lambda: os.ftruncate(truncated, 1), lambda: os.rename(mount / "old", mount / "new")])


def test_descriptors_locks_and_calls_outlast_a_lapse(cluster, client):
    local, remote = cluster.mounts
    (local / "old").mkdir()
    checkpoint, truncated, scratch = (client(os.open, local / name, os.O_RDWR | os.O_CREAT).result()
                                      for name in ("checkpoint", "truncated", "scratch"))
    log = client(os.open, local / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND).result()
    for descriptor in (checkpoint, truncated, scratch, log):
        client(os.write, descriptor, b"first\n").result()
    (remote / "scratch").unlink()
    client(fcntl.flock, log, fcntl.LOCK_EX).result()
    client(fcntl.lockf, checkpoint, fcntl.LOCK_EX).result()

    try:
        pause_until_lapse(cluster)
        changes = client(change_files, local, checkpoint, log, truncated)
        with open_descriptor(remote / "checkpoint") as descriptor:
            os.pwrite(descriptor, b"other\n", 6)
            with expect_error(errno.EAGAIN):
                fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        report = get_status_report(cluster)
        assert [member["state"] for member in report["members"] if member["name"] == "node-0"] == ["lapsed"]
        assert any("node-0" in problem and "has lapsed" in problem for problem in report["problems"])
    finally:
        cluster.resume("node-0")

    changes.result()
    assert client(os.pread, checkpoint, 12, 0).result() == b"first\nother\n"
    assert client(os.lseek, checkpoint, 0, os.SEEK_END).result() == 2 * MIB
    assert client(os.pread, scratch, 100, 0).result() == b"first\n"
    assert (remote / "log").read_bytes() == b"first\nsecond\n"
    assert (remote / "truncated").read_bytes() == b"f"
    assert (remote / "new").is_dir()
    with open_descriptor(remote / "log") as descriptor:
        with expect_error(errno.EAGAIN):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        client(fcntl.flock, log, fcntl.LOCK_UN).result()
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    for descriptor in (checkpoint, truncated, scratch, log):
        client(os.close, descriptor).result()
    stats = cluster.get_stats(0)
    assert (stats["lapse_count"], stats["resumption_count"], stats["expulsion_count"]) == (1, 1, 0)
    assert not get_expelled_nodes(cluster)


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_running_program_continues_unless_its_file_was_overwritten(cluster, is_overwritten):
    local_path, remote_path = cluster.get_paths("cat")
    shutil.copy(shutil.which("cat"), local_path)
    with subprocess.Popen([local_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"first\n")
        assert process.stdout.readline() == b"first\n"
        try:
            pause_until_lapse(cluster)
            if is_overwritten:
                with open_descriptor(remote_path) as descriptor:
                    os.pwrite(descriptor, bytes(remote_path.stat().st_size), 0)
        finally:
            cluster.resume("node-0")
        process.stdin.write(b"second\n")
        assert process.stdout.readline() == (b"" if is_overwritten else b"second\n")
        if not is_overwritten:
            with expect_error(errno.ETXTBSY):
                os.open(remote_path, os.O_WRONLY)
    assert process.returncode == (-signal.SIGBUS if is_overwritten else 0)
    assert cluster.get_stats(0)["resumption_count"] == 1


@pytest.mark.parametrize("cause", ["timeout", "administrator"])
def test_lapse_ends_in_an_expulsion(make_cluster, client, cause):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration=SHORT_LEASE,
                           expulsion_timeout="6s" if cause == "timeout" else "1h", lost_lock_timeout="0s")
    local_path, remote_path = cluster.get_paths("file")
    descriptor = client(os.open, local_path, os.O_RDWR | os.O_CREAT).result()
    client(fcntl.flock, descriptor, fcntl.LOCK_EX).result()
    try:
        pause_until_lapse(cluster)
        write = client(os.write, descriptor, b"stale")
        if cause == "administrator":
            run_gyrefs("node", "expel", cluster.config_path, "node-0")
        with open_descriptor(remote_path) as other:
            fcntl.flock(other, fcntl.LOCK_EX)
    finally:
        cluster.resume("node-0")
    with expect_error(errno.EIO):
        write.result()
    wait_until(lambda: cluster.get_stats(0).get("lost_lock_count") == 1)
    client(os.close, descriptor).exception()
    assert remote_path.read_bytes() == b""


@pytest.mark.parametrize("isolated_count", [1, 3])
def test_isolation_under_load_fails_no_call(make_cluster, tmp_path, isolated_count):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=3, lease_duration=SHORT_LEASE,
                           expulsion_timeout=None)
    names = cluster.get_names("node")[:isolated_count]
    with Recording(cluster.mounts, tmp_path / "history") as recording:
        recording.wait_for_progress()
        for name in names:
            cluster.isolate(name)
        wait_until(lambda: all(count_lapses(cluster, name) > 0 for name in names))
        cluster.heal()
        wait_until(lambda: all("has resumed as" in cluster.read_logs()[name] for name in names))
        recording.wait_for_progress()
        assert not get_nodes_with_errors(recording.check())


def test_lapsed_node_resumes_beside_a_refused_repair(make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1, expulsion_timeout="20s")
    # The delay lets the command start before the descriptor is opened, which exec would flush.
    command = ["sh", "-c", 'sleep 7; exec "$@"', "sh", *make_command("fsck", cluster.config_path, "--repair")]
    with subprocess.Popen(command) as repair, open_on_failing_node(cluster.mounts[1] / "file") as descriptor:
        cluster.pause("node-1")
        time.sleep(9)
        cluster.resume("node-1")
        has_resumed = is_successful(os.write, descriptor, b"data")
    assert (repair.returncode, has_resumed) == (1, True)


def test_lock_after_the_restart_of_a_manager_waits_for_no_unrelated_lapse(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration=SHORT_LEASE,
                           expulsion_timeout=None)

    def is_node_lapsed():
        report = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)
        return any((member["name"], member["state"]) == ("node-0", "lapsed") for member in report["members"])

    cluster.pause("node-0")
    try:
        # The commit of the lock filter precedes the last step of the recovery.
        wait_until(lambda: "recovered node-0" in cluster.read_logs()["manager-0"])
        cluster.restart("manager-0")
        with open_descriptor(cluster.mounts[1] / "file") as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert is_node_lapsed()
    finally:
        cluster.resume("node-0")

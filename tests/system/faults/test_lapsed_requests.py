"""The FUSE requests that are in progress during a lapse, or that arrive before the resumption."""

import contextlib
import errno
import fcntl
import os
import signal
import threading
import time
from pathlib import Path

import pytest
from fault_support import SHORT_LEASE
from harness import MIB, open_descriptor, run_concurrently, run_gyrefs, wait_until
from lost_locks_support import Interpreter
from rank_operations import OPERATIONS, RankGroup
from system_calls import UNPRIVILEGED_ID, drop_privileges, get_cached_size

pytestmark = pytest.mark.fixed_expulsion_timeout

CLUSTER_OPTIONS = {"nodes": 2, "managers": 1, "block_servers": 3, "lease_duration": SHORT_LEASE,
                   "expulsion_timeout": None}


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(**CLUSTER_OPTIONS)


def count_log_messages(cluster, name, text):
    return cluster.read_logs()[name].count(text)


@contextlib.contextmanager
def pause_until_lapse(cluster, stalls_changes=False):
    """Runs the block while node-0 is paused and lapsed. With `stalls_changes`, commits precede the pause."""
    lapse_message = "recorded a lapse of node-0 "
    lapse_count = count_log_messages(cluster, "manager-0", lapse_message)
    servers = [name for name in cluster.pids if name.startswith("block-server") and stalls_changes]
    try:
        try:
            cluster.pause(*servers)
            # Only the coverage depends on this time: each rank proceeds to a request that needs a disk.
            time.sleep(0.2 if stalls_changes else 0)
            cluster.pause("node-0")
        finally:
            cluster.resume(*servers)
        wait_until(lambda: count_log_messages(cluster, "manager-0", lapse_message) > lapse_count)
        yield
    finally:
        cluster.resume("node-0")


def cause_lapse(cluster, stalls_changes=False):
    """Returns once node-0 has resumed."""
    with pause_until_lapse(cluster, stalls_changes):
        resumption_count = count_log_messages(cluster, "node-0", "has resumed as")
    wait_until(lambda: count_log_messages(cluster, "node-0", "has resumed as") > resumption_count)


@contextlib.contextmanager
def delay_resumption(cluster):
    """Runs the block while node-0 has no lease, normally in a lapse whose join the leader has delayed."""
    cause_lapse(cluster)
    with pause_until_lapse(cluster):
        lapse_count = count_log_messages(cluster, "node-0", "has lapsed")
    wait_until(lambda: count_log_messages(cluster, "node-0", "has lapsed") > lapse_count)
    cluster.pause("manager-0")
    try:
        yield
    finally:
        cluster.resume("manager-0")


def test_every_operation_outlasts_two_lapses(cluster):
    handles_per_rank = 16
    with RankGroup(cluster.mounts[0], OPERATIONS, handles_per_rank) as ranks:
        wait_until(lambda: ranks.have_advanced([0] * len(OPERATIONS)))
        cause_lapse(cluster)
        cause_lapse(cluster, stalls_changes=True)
        for _ in range(2):
            iteration_counts = ranks.get_iteration_counts()
            wait_until(lambda: ranks.have_advanced(iteration_counts))
    stats = cluster.get_stats(0)
    assert (stats["io_error_count"], stats["expulsion_count"]) == (0, 0)
    # A rank has three inodes of its own, and two ranks open a further one. The shared one has 528 handles.
    assert 0 < stats["refreshed_inode_count"] <= stats["lapse_count"] * (3 * len(OPERATIONS) + 3)
    assert stats.get("page_read_restart_count", 0) < handles_per_rank * len(OPERATIONS)


def test_write_only_files_get_the_changes_of_the_lapse(cluster):
    local, remote = cluster.mounts

    def try_to_change_mode(descriptor):
        with contextlib.suppress(PermissionError), drop_privileges():
            os.fchmod(descriptor, 0o600)
            return True

    with (open_descriptor(local / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as log,
          open_descriptor(local / "output", os.O_WRONLY | os.O_CREAT) as output):
        os.write(log, bytes(MIB))
        with pause_until_lapse(cluster):
            os.truncate(remote / "log", 1)
            os.chown(remote / "output", UNPRIVILEGED_ID, -1)
        # The kernel checks RLIMIT_FSIZE and the owner without a request.
        wait_until(lambda: get_cached_size(log) == 1)
        wait_until(lambda: try_to_change_mode(output))


def list_thread_states(pid):
    """Returns the wait channel of each thread."""
    states = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.append((thread / "wchan").read_text())
    return states


def test_killed_lock_waiters_end_before_the_resumption(cluster):
    waiter_count = 300
    local_path, remote_path = cluster.get_paths("file")
    with open_descriptor(remote_path) as holder, open_descriptor(local_path) as descriptor:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with delay_resumption(cluster):
            if (pid := os.fork()) == 0:
                try:
                    for _ in range(waiter_count):
                        threading.Thread(target=fcntl.flock, args=(descriptor, fcntl.LOCK_EX)).start()
                    signal.pause()
                finally:
                    os._exit(1)
            try:
                wait_until(lambda: list_thread_states(pid).count("request_wait_answer") == waiter_count)
                # The daemon reads requests in their order, and the kernel drops those that it has not read.
                os.getxattr(cluster.mounts[0], "system.gyrefs.statistics")
            finally:
                os.kill(pid, signal.SIGKILL)
            # The main thread remains, and the last other one closes the descriptors.
            wait_until(lambda: len(list_thread_states(pid)) <= 2, timeout=20)
        assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == -signal.SIGKILL


@pytest.mark.parametrize("statement",
                         ["os.close(os.dup(descriptor))", "fcntl.lockf(descriptor, fcntl.LOCK_UN)"])
def test_release_of_a_lock_takes_effect_after_its_timeout(make_cluster, statement):
    cluster = make_cluster(**CLUSTER_OPTIONS, operation_timeout="5s")
    local_path, remote_path = cluster.get_paths("file")

    def try_to_lock():
        with contextlib.suppress(OSError), open_descriptor(remote_path) as descriptor:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True

    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(f"descriptor = os.open('{local_path}', os.O_RDWR | os.O_CREAT)",
                              "fcntl.lockf(descriptor, fcntl.LOCK_EX)")
        with delay_resumption(cluster):
            assert holder.get_error(statement) in (0, errno.EIO)
        wait_until(try_to_lock)


def test_queries_of_closed_files_outlast_expulsions(cluster):
    path, link_path = cluster.mounts[0] / "file", cluster.mounts[0] / "symlink"
    path.write_bytes(b"data")
    os.setxattr(path, "user.name", b"value")
    link_path.symlink_to("file")

    def expel_node():
        for expulsion_count in (1, 2):
            with pause_until_lapse(cluster):
                run_gyrefs("node", "expel", cluster.config_path, "node-0")
            wait_until(lambda: cluster.get_stats(0)["expulsion_count"] >= expulsion_count)
            os.statvfs(cluster.mounts[0])

    def query_file():
        assert os.listxattr(path) == ["user.name"]
        assert os.getxattr(path, "user.name") == b"value"
        assert path.stat().st_size == len(b"data")
        assert os.readlink(link_path) == "file"

    run_concurrently([expel_node], background=[query_file] * 8)

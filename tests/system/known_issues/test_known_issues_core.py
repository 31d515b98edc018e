"""Open bugs of long queues, and of calls across lapses and outages. Each test asserts the right result."""

import contextlib
import fcntl
import multiprocessing
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import open_descriptor, wait_until
from known_issue_support import is_successful, mark_known_issue

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT
CLOCK_SOURCE = Path(__file__).parents[1] / "programs/lagging_clock.c"
CLUSTER_OPTIONS = {"nodes": 3, "block_servers": 3, "managers": 1, "expulsion_timeout": None}


@pytest.fixture
def cluster(request, make_cluster):
    return make_cluster(**CLUSTER_OPTIONS | getattr(request, "param", {}))


def count_log_lines(cluster, text):
    return sum(log.count(text) for log in cluster.read_logs().values())


@contextlib.contextmanager
def pause_process(cluster, name):
    cluster.pause(name)
    try:
        yield
    finally:
        cluster.resume(name)


def pause_until_lapse(cluster, name):
    cluster.pause(name)
    wait_until(lambda: count_log_lines(cluster, f"recorded a lapse of {name}") > 0)


def upgrade_shared_lock(path, barrier):
    with open_descriptor(path) as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_SH)
        barrier.wait()
        is_successful(fcntl.lockf, descriptor, fcntl.LOCK_EX)


@mark_known_issue("a waiter probes only at its timer, and not when its oldest holder changes")
def test_deadlock_of_many_upgrades_ends_within_seconds(cluster):
    paths = cluster.get_paths("table") * 5
    barrier = multiprocessing.Barrier(len(paths))
    ranks = [multiprocessing.Process(target=upgrade_shared_lock, args=(path, barrier)) for path in paths]
    start_time = time.monotonic()
    for rank in ranks:
        rank.start()
    for rank in ranks:
        rank.join()
    assert time.monotonic() - start_time < 10


@mark_known_issue("a lock call ignores the failure of its size query", strict=True)
@pytest.mark.parametrize("cluster", [{"operation_timeout": "5s"}], indirect=True)
def test_position_after_a_locked_append_is_exact_after_an_outage(cluster):
    path, other_path, _ = cluster.get_paths("log")
    with (open_descriptor(path, APPEND_FLAGS) as first, open_descriptor(other_path, APPEND_FLAGS) as second,
          ThreadPoolExecutor() as pool):
        # Makes node-0 the metanode.
        os.fchmod(first, 0o644)
        os.write(first, bytes(1000))
        with pause_process(cluster, "node-0"):
            is_locked = pool.submit(is_successful, fcntl.flock, second, fcntl.LOCK_EX)
            time.sleep(0.5)
            with pause_process(cluster, "manager-0"):
                time.sleep(7)
        if is_locked.result():
            os.write(second, bytes(100))
            assert os.lseek(second, 0, os.SEEK_CUR) == 1100


@mark_known_issue("the wait for the reopening of a file has the deadline of an ordinary call", strict=True)
@pytest.mark.parametrize("cluster", [{"operation_timeout": "2s"}], indirect=True)
def test_blocking_lock_call_outlasts_a_slow_resumption(cluster):
    path, other_path, _ = cluster.get_paths("lock")
    with open_descriptor(path) as descriptor:
        # Makes node-1 the metanode, for which the resumption then waits.
        other_path.chmod(0o600)
        pause_until_lapse(cluster, "node-0")
        with pause_process(cluster, "node-1"):
            cluster.resume("node-0")
            wait_until(lambda: "has lapsed" in cluster.read_logs()["node-0"])
            time.sleep(0.2)
            is_locked = is_successful(fcntl.flock, descriptor, fcntl.LOCK_EX)
        wait_until(lambda: "has resumed" in cluster.read_logs()["node-0"])
    assert is_locked


@mark_known_issue("a write that was applied before a lapse does not publish its time")
def test_write_across_a_lapse_changes_the_modification_time(cluster, tmp_path, monkeypatch):
    library_path = tmp_path / "lagging_clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, CLOCK_SOURCE], check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {library_path}")
        cluster.restart("node-1")
    metanode_path, writer_path, observer_path = cluster.get_paths("file")
    with (open_descriptor(observer_path) as observer, open_descriptor(writer_path, os.O_WRONLY) as writer,
          ThreadPoolExecutor() as pool):
        metanode_path.chmod(0o600)
        os.pwrite(writer, b"old", 5000)
        os.fstat(observer)
        # After its flush, the writer is not told the times of later writes.
        time.sleep(1)
        os.fstat(observer)
        os.pwrite(observer, b"first", 0)
        # The revoke of a dirty node would wait for the paused metanode.
        os.fsync(observer)
        old_time, old_data = os.fstat(observer).st_mtime_ns, os.pread(observer, 3, 5000)
        with pause_process(cluster, "node-0"):
            write = pool.submit(os.pwrite, writer, b"new", 5000)
            time.sleep(0.5)
            cluster.pause("node-1")
        pause_until_lapse(cluster, "node-1")
        cluster.resume("node-1")
        write.result()
        assert os.pread(observer, 3, 5000) != old_data
        assert os.fstat(observer).st_mtime_ns != old_time


@mark_known_issue("a resumed node checks its cached directories one at a time, while it serves calls")
def test_working_directory_has_its_new_path_after_a_resumption(cluster):
    mount, other_mount, _ = cluster.mounts

    def create_directories(parent_index):
        for index in range(1500):
            (mount / str(parent_index) / str(index)).mkdir(parents=True)
            (mount / str(parent_index) / str(index)).stat()

    with ThreadPoolExecutor(16) as pool, contextlib.ExitStack() as stack:
        list(pool.map(create_directories, range(16)))
        jobs = []
        for index in range(8):
            (mount / f"run-{index}").mkdir()
            jobs.append(stack.enter_context(subprocess.Popen("cat", cwd=mount / f"run-{index}",
                                                             stdin=subprocess.PIPE)))
        with pause_process(cluster, "node-0"):
            for index in range(8):
                (other_mount / f"run-{index}").rename(other_mount / f"done-{index}")
        assert "done-0" in os.listdir(mount)
        assert [Path(f"/proc/{job.pid}/cwd").readlink().name[:4] for job in jobs] == ["done"] * 8

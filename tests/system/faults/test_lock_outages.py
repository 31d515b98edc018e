"""Lock calls during an outage that exceeds operation_timeout."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import open_descriptor, wait_until
from known_issue_support import is_successful
from pause_support import pause_process, pause_until_lapse

pytestmark = pytest.mark.fixed_expulsion_timeout
APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT
CLUSTER_OPTIONS = {"nodes": 2, "block_servers": 3, "managers": 1, "expulsion_timeout": None}


def test_position_after_a_locked_append_is_exact_after_an_outage(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS, operation_timeout="5s")
    path, other_path = cluster.get_paths("log")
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
        wait_until(lambda: is_successful(os.fstat, first))
        if not is_locked.result():
            wait_until(lambda: is_successful(fcntl.flock, second, fcntl.LOCK_EX))
        os.write(second, bytes(100))
        assert os.lseek(second, 0, os.SEEK_CUR) == 1100


def test_blocking_lock_call_outlasts_a_slow_resumption(make_cluster):
    cluster = make_cluster(**CLUSTER_OPTIONS | {"nodes": 3}, operation_timeout="2s")
    path, other_path, _ = cluster.get_paths("lock")
    with open_descriptor(path) as descriptor:
        # Makes node-1 the metanode, for which the resumption then waits.
        other_path.chmod(0o600)
        pause_until_lapse(cluster, "node-0")
        with pause_process(cluster, "node-1"):
            cluster.resume("node-0")
            wait_until(lambda: "has lapsed" in cluster.read_logs()["node-0"])
            time.sleep(0.2)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        wait_until(lambda: "has resumed" in cluster.read_logs()["node-0"])

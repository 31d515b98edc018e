"""Open bugs of long queues, and of calls across lapses and outages. Each test asserts the right result."""

import fcntl
import multiprocessing
import time

import pytest
from harness import open_descriptor
from known_issue_support import is_successful, mark_known_issue

CLUSTER_OPTIONS = {"nodes": 3, "block_servers": 3, "managers": 1, "expulsion_timeout": None}


@pytest.fixture
def cluster(request, make_cluster):
    return make_cluster(**CLUSTER_OPTIONS | getattr(request, "param", {}))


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

"""Random calls race with the size marker. The daemon asserts that no reply exposes it."""

import contextlib
import os
import random
import time
from functools import partial

from fault_support import SHORT_LEASE
from harness import open_descriptor, run_concurrently, wait_until
from pause_support import pause_process

MAX_SIZE = 100_000


def make_random_change(path, descriptor):
    size = random.randrange(1, MAX_SIZE)
    random.choice([partial(os.ftruncate, descriptor, size), partial(os.truncate, path, size),
                   partial(os.posix_fallocate, descriptor, 0, size),
                   partial(os.pwrite, descriptor, b"x", size - 1)])()


def verify_random_size_query(path, descriptor):
    size = random.choice([lambda: os.lseek(descriptor, 0, os.SEEK_END), lambda: os.fstat(descriptor).st_size,
                          lambda: path.stat().st_size])()
    assert size < MAX_SIZE


def test_no_size_query_returns_a_marker_during_random_changes_and_late_leases(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration=SHORT_LEASE,
                           expulsion_timeout="600s")
    paths = cluster.get_paths("file")

    def get_total(name):
        return sum(cluster.get_stats(index).get(name, 0) for index in range(len(paths)))

    def delay_lease_until_marker():
        initial_count = get_total("lease_end_invalidation_count")
        with pause_process(cluster, "manager-0"):
            time.sleep(random.uniform(2.8, 3.5))
        time.sleep(random.uniform(0.5, 1.5))
        return get_total("lease_end_invalidation_count") > initial_count

    def run_faults():
        for _ in range(2):
            wait_until(delay_lease_until_marker, timeout=120)
        wait_until(lambda: get_total("obsolete_size_marker_count") >= 10, timeout=120)
        wait_until(lambda: get_total("probe_size_query_under_marker") >= 10, timeout=120)

    with contextlib.ExitStack() as stack:
        files = [(path, stack.enter_context(open_descriptor(path))) for path in paths]
        run_concurrently([run_faults], background=[
            partial(function, *file) for file in files
            for function in (make_random_change, verify_random_size_query, verify_random_size_query)])

"""A call takes effect once, although another node removes its file during a lapse."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_support import SHORT_LEASE
from harness import wait_until

pytestmark = pytest.mark.fixed_expulsion_timeout

THREAD_COUNT = 32
DIRECTORIES_PER_THREAD = 4
# The cleaner deletes an unlinked inode after 0.5 s. The tests pass after any delay.
DELETION_SECONDS = 2


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3, lease_duration=SHORT_LEASE,
                        expulsion_timeout=None)


def run_lapse(cluster, change_file, remove_file):
    """Pauses node-0 while its threads call change_file(thread_index, call_index) in a loop, and calls
    remove_file(thread_index) meanwhile."""
    stop_requested = threading.Event()
    call_counts = [0] * THREAD_COUNT

    def run_calls(thread_index):
        while not stop_requested.is_set():
            change_file(thread_index, call_counts[thread_index])
            call_counts[thread_index] += 1

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        calls = [executor.submit(run_calls, index) for index in range(THREAD_COUNT)]
        try:
            wait_until(lambda: min(call_counts) >= 3)
            cluster.pause("node-0")
            stop_requested.set()
            for index in range(THREAD_COUNT):
                remove_file(index)
            time.sleep(DELETION_SECONDS)
        finally:
            stop_requested.set()
            cluster.resume("node-0")
        for call in calls:
            call.result()


def test_exclusive_creation_is_not_repeated(cluster):
    local, remote = cluster.mounts
    # node-1 stays the metanode of a directory that gets few requests from node-0.
    for index in range(THREAD_COUNT * DIRECTORIES_PER_THREAD):
        (remote / str(index)).mkdir()

    def create_file(thread_index, call_index):
        directory = local / str(thread_index * DIRECTORIES_PER_THREAD + call_index % DIRECTORIES_PER_THREAD)
        os.close(os.open(directory / str(call_index), os.O_CREAT | os.O_EXCL | os.O_WRONLY))

    removed_paths = []

    def remove_files(thread_index):
        for index in range(DIRECTORIES_PER_THREAD):
            for path in (remote / str(thread_index * DIRECTORIES_PER_THREAD + index)).iterdir():
                path.unlink()
                removed_paths.append(path)

    run_lapse(cluster, create_file, remove_files)
    assert [path for path in removed_paths if path.exists()] == []


def test_chown_is_not_repeated_on_the_replacement_of_its_file(cluster):
    local, remote = cluster.mounts
    for index in range(THREAD_COUNT):
        (remote / str(index)).touch()
    old_owners = {}

    def replace_file(thread_index):
        path = remote / str(thread_index)
        old_owners[path] = path.stat().st_uid
        (remote / "new").touch()
        (remote / "new").rename(path)

    run_lapse(cluster, lambda index, count: os.chown(local / str(index), 1 + count, -1), replace_file)
    assert [path for path, owner in old_owners.items() if path.stat().st_uid == owner] == []

"""Open bugs of the FUSE adapter that programs meet in plain use, or with short faults."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from client_scripts import start_script
from harness import MIB, wait_until
from known_issue_support import mark_known_issue

READ_RANDOM_PAGES = """
import mmap, os, random, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping.madvise(mmap.MADV_RANDOM)
while True:
    mapping[random.randrange(len(mapping))]
"""


@mark_known_issue("a node that resumes checks its cached directories one at a time")
def test_getcwd_is_current_after_the_resumption_of_a_node_with_many_directories(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, expulsion_timeout="30s")
    local, remote = cluster.mounts

    def create_tree(name):
        for index in range(4000):
            (local / name / str(index)).mkdir(parents=True)

    names = list("abcdefgh")
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(create_tree, names))
    with contextlib.ExitStack() as stack:
        sleepers = []
        for name in names:
            sleepers.append(stack.enter_context(subprocess.Popen(["sleep", "600"], cwd=local / name)))
            stack.callback(sleepers[-1].send_signal, signal.SIGKILL)
        cluster.pause("node-0")
        for name in names:
            (remote / name).rename(remote / name.upper())
        cluster.resume("node-0")
        (local / "file").write_bytes(b"data")
        paths = [os.readlink(f"/proc/{sleeper.pid}/cwd") for sleeper in sleepers]
    assert paths == [str(local / name.upper()) for name in names]


@mark_known_issue("the page faults after a stall count toward the timeout of the stalled one")
def test_page_fault_after_an_earlier_stall_has_its_own_timeout(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, operation_timeout="20s",
                           lease_duration="60s", data_cache_size="0")
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"f" * 128 * MIB)
    block_servers = [f"block-server-{index}" for index in range(3)]
    with start_script(READ_RANDOM_PAGES, path) as reader:
        wait_until(lambda: cluster.get_stats(0).get("read_count", 0) > 0)
        # The pauses of 0.5 s are no stalls. They keep the reader waiting, as slow disks do.
        for pause_seconds in [1.5, *[0.5] * 28, 12]:
            cluster.pause(*block_servers)
            time.sleep(pause_seconds)
            cluster.resume(*block_servers)
            time.sleep(0.01)
        assert reader.poll() is None

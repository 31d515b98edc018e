"""Open bugs of buffered files after a crash. Each test asserts the promised result."""

import os
import time

from buffered_files_support import BLOCK_SIZE, WRITE_BUFFER_SIZE, write_until_buffered
from harness import run_gyrefs
from known_issue_support import is_successful, mark_known_issue
from system_calls import open_on_failing_node

SERVERS = [f"block-server-{index}" for index in range(3)]


def make_buffered_cluster(make_cluster, flush_interval):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, flush_interval=flush_interval,
                           write_buffer_size=WRITE_BUFFER_SIZE)
    cluster.expects_clean_fsck = False
    run_gyrefs("policy", "set", cluster.mounts[0], "write_mode=buffered")
    return cluster


@mark_known_issue("the size grows to the end of the logged intent", strict=True)
def test_size_after_a_crash_includes_only_written_bytes(make_cluster):
    cluster = make_buffered_cluster(make_cluster, "1m")
    with open_on_failing_node(cluster.mounts[0] / "file") as descriptor:
        block_count = write_until_buffered(cluster.mounts[0], descriptor)
        cluster.kill("node-0")
    assert (cluster.mounts[1] / "file").stat().st_size <= block_count * BLOCK_SIZE


@mark_known_issue("the flush waits for the disks")
def test_write_that_is_older_than_the_flush_interval_survives_a_crash(make_cluster):
    cluster = make_buffered_cluster(make_cluster, "2s")
    with open_on_failing_node(cluster.mounts[0] / "file") as descriptor:
        block_count = write_until_buffered(cluster.mounts[0], descriptor)
        cluster.kill(*SERVERS)
        time.sleep(3)
        cluster.kill("node-0")
    for name in SERVERS:
        cluster.start(name)
    with open_on_failing_node(cluster.mounts[1] / "file", os.O_RDONLY) as descriptor:
        assert is_successful(os.pread, descriptor, block_count * BLOCK_SIZE, 0)

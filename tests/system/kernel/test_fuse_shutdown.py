"""SIGTERM for a mount daemon that has work in progress."""

import contextlib
import fcntl
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import KIB, MIB, open_descriptor, wait_until
from namespace_cluster import NamespaceCluster
from node_id_modes import stop_agents
from page_readers import PageReader
from process_control import run_to_device_call, run_to_next_stop, stop_event_loop
from system_calls import open_on_failing_node

pytestmark = pytest.mark.sanitizer
LOCK_HOLDER = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
print(flush=True)
input()
os.pwrite(descriptor, b"a" * int(sys.argv[2]), 0)
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="128MiB", fuse_request_size="128KiB")


def is_agent_process(pid):
    """Returns False after the exit of `pid`, because a zombie has an empty command line."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"gyrefs\0kernel-agent")
    return False


def test_daemon_exits_cleanly_during_a_size_correction(cluster):
    """The corrections wait for stopped agents, so the node's coroutines are still in the kernel cache."""
    file_count = 8
    descriptors = []
    for index in range(file_count):
        (cluster.mounts[0] / str(index)).write_bytes(b"x" * 100)
        descriptors.append(os.open(cluster.mounts[1] / str(index), os.O_RDONLY))
    # This starts an agent.
    os.truncate(cluster.mounts[0] / "0", 50)
    paths = [cluster.mounts[0] / str(index) for index in range(file_count)]
    with stop_agents(cluster.pids["node-1"]) as stopped_pids, ThreadPoolExecutor(file_count) as executor:
        truncations = [executor.submit(os.truncate, path, 10) for path in paths]
        with pytest.raises(TimeoutError):
            truncations[-1].result(timeout=0.5)
        cluster.terminate("node-1")
        for truncation in truncations:
            truncation.result()
    for descriptor in descriptors:
        with pytest.raises(OSError):
            os.close(descriptor)
    assert cluster.unexpected_exits == []
    assert [path.stat().st_size for path in paths] == [10] * file_count
    wait_until(lambda: not any(map(is_agent_process, stopped_pids)))


def test_split_read_returns_its_full_count(cluster):
    data = random.Random(1).randbytes(48 * MIB)
    (cluster.mounts[1] / "file").write_bytes(data)
    pid = cluster.pids["node-0"]
    with (open_on_failing_node(cluster.mounts[0] / "file", os.O_RDONLY) as descriptor,
          ThreadPoolExecutor(1) as executor):
        with stop_event_loop(pid):
            read = executor.submit(os.pread, descriptor, len(data), 0)
            for _ in range(3):
                run_to_device_call(pid, "writev")
                run_to_next_stop(pid)
            assert not read.done()
            cluster.send_signal(signal.SIGSTOP, "node-0")
        cluster.send_signal(signal.SIGTERM, "node-0")
        cluster.resume("node-0")
        cluster.wait_for_exit("node-0")
        assert len(read.result()) == len(data)
    assert read.result() == data


def test_lock_is_released_only_after_the_stalled_write_of_its_holder(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=2, disk_size="64MiB")
    next_path, holder_path = cluster.get_paths("file")
    size = 512 * KIB
    next_path.write_bytes(bytes(size))

    def write_under_lock(descriptor):
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"b" * size, 0)

    with (subprocess.Popen([sys.executable, "-c", LOCK_HOLDER, holder_path, str(size)], stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE, bufsize=0) as holder,
          open_descriptor(next_path) as next_holder, ThreadPoolExecutor(1) as executor):
        holder.stdout.readline()
        next_write = executor.submit(write_under_lock, next_holder)
        cluster.partition(["node-1"], cluster.get_names("block-server"))
        holder.stdin.write(b"\n")
        time.sleep(0.3)
        cluster.send_signal(signal.SIGTERM, "node-1")
        # The first step of the shutdown waits 5 s for the requests.
        time.sleep(5.7)
        cluster.heal()
        holder.wait()
        next_write.result()
        cluster.wait_for_exit("node-1")
        assert set(os.pread(next_holder, size, 0)) == set(b"b")


def test_node_that_is_expelled_during_its_shutdown_drops_its_pages_first(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=2, block_servers=3, managers=1)
    (cluster.mounts[0] / "data").write_bytes(b"old")
    # The truncation makes node-0 the metanode.
    (cluster.mounts[0] / "log").write_bytes(b"x")
    os.truncate(cluster.mounts[0] / "log", 0)
    with (PageReader(cluster.mounts[1] / "data") as reader, ThreadPoolExecutor(1) as executor,
          open_on_failing_node(cluster.mounts[1] / "log", os.O_WRONLY | os.O_APPEND) as log):
        assert reader.run("mapping", 0) == "old"
        os.write(log, b"record")
        cluster.partition(["node-1"], ["node-0"])
        executor.submit(os.write, log, b"record")
        time.sleep(0.1)
        cluster.send_signal(signal.SIGTERM, "node-1")
        time.sleep(0.1)
        # The node may have left already.
        subprocess.run(cluster.make_administration_command("node expel", "node-1"))
        with open_descriptor(cluster.mounts[0] / "data") as descriptor:
            os.pwrite(descriptor, b"new", 0)
        assert reader.run("mapping", 0) in ("new", "SIGBUS")
        cluster.wait_for_exit("node-1")

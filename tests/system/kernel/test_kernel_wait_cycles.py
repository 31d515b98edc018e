"""A notice from another node must not wait for a kernel lock whose holder waits for the sender."""

import contextlib
import errno
import json
import os
import signal
import struct
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from fault_support import SHORT_LEASE
from harness import list_agents_of, open_descriptor, wait_until
from page_readers import PageReader
from process_control import get_system_call, run_to_device_call, run_to_next_stop, stop_event_loop
from system_calls import RENAME_EXCHANGE, RENAME_NOREPLACE, expect_error, rename_with_flags

pytestmark = pytest.mark.sanitizer

# struct fuse_out_header and struct fuse_attr_out.
ATTRIBUTE_REPLY_SIZE = 16 + 104


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3)


def get_cached_path(descriptor):
    return os.readlink(f"/proc/self/fd/{descriptor}")


def get_counter(mount, name):
    """Starts no process, whose exec would flush the descriptors of a stopped node."""
    return json.loads(os.getxattr(mount, "system.gyrefs.statistics")).get(name, 0)


@contextlib.contextmanager
def stop_agent(pid):
    """The daemon `pid` has exactly one agent."""
    [agent] = list_agents_of(pid)
    os.kill(agent, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(agent, signal.SIGCONT)


def run_to_attribute_reply(pid):
    """Within stop_event_loop, runs until the daemon is about to send a reply with attributes."""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        while True:
            run_to_device_call(pid, "writev")
            vector_address = int(get_system_call(pid)[2], 16)
            [header_address] = struct.unpack("P", os.pread(memory.fileno(), 8, vector_address))
            if struct.unpack("I", os.pread(memory.fileno(), 4, header_address)) == (ATTRIBUTE_REPLY_SIZE,):
                return
            run_to_next_stop(pid)


def test_remote_removal_of_a_directory_whose_local_rename_is_unanswered(cluster):
    local, remote = cluster.mounts
    for name in ["initial", "second"]:
        (local / name).mkdir()
        os.stat(remote / name)
    (local / "initial").rename(local / "first")
    with (open_descriptor(local / "first", os.O_PATH) as directory,
          open_descriptor(local / "second", os.O_PATH) as other_directory, ThreadPoolExecutor(3) as executor):
        inode_number = os.fstat(directory).st_ino
        with stop_agent(cluster.pids["node-1"]):
            # This call holds the kernel's lock of the parent until the agent continues.
            exchange = executor.submit(rename_with_flags, local / "first", local / "second", RENAME_EXCHANGE)
            wait_until(lambda: os.stat(remote / "second").st_ino == inode_number)
            # The reply to this revalidation names the directory, whose entry in the kernel is still "first".
            executor.submit(os.path.exists, local / "second")
            wait_until(lambda: get_cached_path(other_directory).endswith("(deleted)"))
            removal = executor.submit(os.rmdir, remote / "second")
            wait_until(lambda: get_counter(remote, "probe_rename_waits_for_permit") > 0)
            assert not exchange.done() and not removal.done()
        removal.result()
        assert get_cached_path(directory) == f"{local / 'second'} (deleted)"
        exchange.result()
        assert get_cached_path(directory) == f"{local / 'second'} (deleted)"
    assert cluster.get_stats(0)["expulsion_count"] == cluster.get_stats(1)["expulsion_count"] == 0


@contextlib.contextmanager
def block_rename_retry(cluster, executor, rename, blocked_node="node-2"):
    """Yields the future of `rename` on node 1, whose retry waits for the move permit within this context."""
    local, remote, watcher = cluster.mounts[:3]
    (local / "initial").mkdir()
    (local / "a/source").mkdir(parents=True)
    os.stat(local / "a/source")
    for mount in (remote, watcher):
        os.stat(mount / "initial")
    (local / "initial").rename(local / "first")
    with stop_agent(cluster.pids[blocked_node]):
        holder = executor.submit(os.rename, local / "first", local / "second")
        wait_until(lambda: get_counter(local, "directory_notice_count") == 4)
        retry = executor.submit(rename, remote / "a/source", remote / "a/target")
        wait_until(lambda: get_counter(remote, "probe_rename_waits_for_permit") > 0)
        yield retry
    holder.result()


def test_permit_of_a_retry_that_the_kernel_refuses_is_released(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3)
    remote = cluster.mounts[1]
    with ThreadPoolExecutor(2) as executor:
        with block_rename_retry(cluster, executor,
                                lambda *paths: rename_with_flags(*paths, RENAME_NOREPLACE)) as retry:
            (remote / "a/target").touch()
        with expect_error(errno.EEXIST):
            retry.result()
        wait_until(lambda: get_counter(remote, "probe_unused_move_permit") > 0)


def test_retry_still_waits_for_the_permit_after_an_expulsion(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3, lease_duration=SHORT_LEASE)
    with ThreadPoolExecutor(2) as executor, block_rename_retry(cluster, executor, os.rename) as retry:
        cluster.pause("node-1")
        try:
            wait_until(lambda: "recovered node-1" in cluster.read_logs()["manager-0"])
        finally:
            cluster.resume("node-1")
        # Gives the second RENAME time to find the permit in use.
        wait([retry], timeout=2)
    # The expulsion may fail the call, but the kernel does not retry a second ESTALE.
    assert retry.exception() is None or retry.exception().errno == errno.EIO
    assert os.listdir(cluster.mounts[0] / "a") == ["source" if retry.exception() else "target"]


def test_retry_waits_for_the_permit_beyond_a_stalled_notice(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3, lease_duration=SHORT_LEASE)
    with ThreadPoolExecutor(2) as executor:
        with block_rename_retry(cluster, executor, os.rename, blocked_node="node-1") as retry:
            wait_until(lambda: retry.done()
                       or get_counter(cluster.mounts[1], "probe_retry_outlasts_stalled_notice"))
        retry.result()
    assert os.listdir(cluster.mounts[0] / "a") == ["target"]


def test_retry_keeps_its_permit_while_a_paused_node_stalls_its_lookups(make_cluster):
    cluster = make_cluster(nodes=4, managers=1, block_servers=3, lease_duration="8s")
    local, remote, _, metanode = cluster.mounts
    with ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as stack:
        with block_rename_retry(cluster, executor,
                                lambda source, _: source.rename(remote / "moved")) as retry:
            # The retry looks this directory up under the kernel's rename locks, and has to ask node 3.
            os.utime(metanode / "a/source", (1, 1))
            cluster.pause("node-3")
            stack.callback(cluster.resume, "node-3")
        # With the permit, this rename would wait for those locks.
        (local / "second").rename(local / "third")
        retry.result()
    assert sorted(os.listdir(remote)) == ["a", "moved", "third"]


def test_remote_truncation_while_a_local_one_waits_for_a_page(cluster):
    """The kernel applies no other size until the local call has locked the page, which a READ holds."""
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"a" * 100)
    pid = cluster.pids["node-0"]
    with (PageReader(local_path) as reader, open_descriptor(local_path, os.O_WRONLY) as local,
          open_descriptor(remote_path, os.O_WRONLY) as remote, ThreadPoolExecutor(2) as executor):
        # The READ will need this node's token.
        os.pwrite(remote, b"abc", 0)
        with stop_event_loop(pid):
            truncations = [executor.submit(os.ftruncate, local, 50)]
            run_to_attribute_reply(pid)
            reader.start("sendfile", 0)
            request_count = get_counter(cluster.mounts[1], "token_request_count")
            truncations.append(executor.submit(os.ftruncate, remote, 20))
            wait_until(lambda: get_counter(cluster.mounts[1], "token_request_count") > request_count)
        for truncation in truncations:
            truncation.result()
        assert reader.get_result() in ("abc", "EIO")
        assert (reader.run("sendfile", 18), reader.run("sendfile", 20)) == ("aa", "EOF")
    assert "attribute_refresh_failure_count" not in cluster.get_stats(0)

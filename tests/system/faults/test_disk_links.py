"""A node loses only its links to block servers."""

import contextlib
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from namespace_cluster import NamespaceCluster

DATA_ONLY_SERVERS = ("block-server-5", "block-server-6", "block-server-7")


class ClusterWithDataOnlyDisks(NamespaceCluster):
    def _format_block_server_entry(self, name, size):
        entry = super()._format_block_server_entry(name, size)
        return f"{entry}\ndata_only = true" if name in DATA_ONLY_SERVERS else entry


@contextlib.contextmanager
def partition_first_node(cluster, block_servers):
    try:
        cluster.partition(["node-0"], block_servers)
        yield
    finally:
        cluster.heal()


def open_files(stack, mount, file_count, flags):
    return [stack.enter_context(open_descriptor(mount / f"file-{index}", flags))
            for index in range(file_count)]


def overwrite_files(descriptors):
    for descriptor in descriptors:
        os.pwrite(descriptor, os.urandom(2 * MIB), 0)
        os.fsync(descriptor)


def write_record(path, offset):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"x" * 100, offset)


def record_call_error(errors, delay, function, *arguments):
    """Calls `function` after `delay` seconds, and appends its OSError to `errors`."""
    time.sleep(delay)
    try:
        function(*arguments)
    except OSError as error:
        errors.append(error)


def run_client(path, write_offset, stat_interval, duration):
    """Repeats `stat`, reads and writes of `path` for `duration` seconds, and returns their errors."""
    errors = []
    with open_descriptor(path, os.O_RDONLY) as reader:
        run_concurrently([partial(time.sleep, duration)], background=[
            partial(record_call_error, errors, stat_interval, os.stat, path),
            partial(record_call_error, errors, 0.3, os.pread, reader, 64 * KIB, 0),
            partial(record_call_error, errors, 0.2, write_record, path, write_offset)])
    return errors


def count_manager_messages(cluster, text):
    logs = cluster.read_logs()
    return sum(logs[name].count(text) for name in cluster.get_names("manager"))


def test_reader_without_disk_links_fails_no_remote_write(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=2, disk_size="64MiB")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(6) as executor:
        writers = open_files(stack, cluster.mounts[1], 2, os.O_RDWR | os.O_CREAT)
        readers = open_files(stack, cluster.mounts[0], 2, os.O_RDONLY)
        for writer in writers:
            os.fchmod(writer, 0o644)  # Makes node-1 the metanode.
        overwrite_files(writers)
        # node-0 finishes the metadata I/O of its start, which would detect the partition.
        time.sleep(6)
        with partition_first_node(cluster, cluster.get_names("block-server")):
            for reader in readers:
                executor.submit(os.pread, reader, MIB, 0)
            time.sleep(1)
            # This frees the extents of the stalled reads, which then retry with a pinned token.
            overwrite_files(writers)
            time.sleep(8)
            writes = [executor.submit(os.pwrite, writer, os.urandom(2 * MIB), 0) for writer in writers]
            time.sleep(1)
            # The token requests of these reads wait behind those of the writes.
            for reader in readers:
                executor.submit(os.pread, reader, MIB, MIB)
            results = [write.exception() or write.result() for write in writes]
    assert results == [2 * MIB, 2 * MIB]


def test_rejoin_without_disk_links_fails_no_remote_call(make_cluster):
    # operation_timeout exceeds get_max_stall_duration, which is 30.7 s.
    cluster = make_cluster(cluster_type=NamespaceCluster, disk_size="64MiB", operation_timeout="32s")
    for index in range(4):
        with open_descriptor(cluster.mounts[0] / f"file-{index}") as descriptor:
            os.fchmod(descriptor, 0o600)  # Makes node-0 the metanode.
    # In this process, a writable descriptor on node-0 would block the subprocesses of `heal`.
    with ProcessPoolExecutor(6) as executor:
        clients = [executor.submit(run_client, path, (index + 1) * MIB, stat_interval=0.1, duration=50)
                   for index, path in enumerate(cluster.get_paths("file-0"))]
        for index in range(1, 4):
            path = cluster.mounts[0] / f"file-{index}"
            executor.submit(run_client, path, MIB, stat_interval=0.005, duration=50)
        time.sleep(5)
        with partition_first_node(cluster, cluster.get_names("block-server")):
            errors = [error for client in clients[1:] for error in client.result()]
    assert errors == []


def test_reader_without_links_to_data_only_disks_stalls_no_revoke(make_cluster):
    cluster = make_cluster(cluster_type=ClusterWithDataOnlyDisks, nodes=2, block_servers=8, disk_size="64MiB")

    def call_after_random_delay(function, *arguments):
        record_call_error([], random.uniform(0.2, 2), function, *arguments)

    def run_partition():
        time.sleep(3)
        with partition_first_node(cluster, DATA_ONLY_SERVERS), contextlib.suppress(AssertionError):
            wait_until(lambda: count_manager_messages(cluster, "expelled node-0") >= 2, timeout=80)
            wait_until(lambda: count_manager_messages(cluster, "times in a row") > 0, timeout=6)

    with contextlib.ExitStack() as stack:
        calls = [partial(call_after_random_delay, os.pwrite, writer, os.urandom(MIB), 0)
                 for writer in open_files(stack, cluster.mounts[1], 3, os.O_WRONLY | os.O_CREAT)]
        calls += [partial(call_after_random_delay, os.pread, reader, MIB, 0)
                  for reader in open_files(stack, cluster.mounts[0], 3, os.O_RDONLY)]
        run_concurrently([run_partition], background=calls)
    expulsion_count = count_manager_messages(cluster, "expelled node-0")
    delayed_join_count = count_manager_messages(cluster, "times in a row")
    assert delayed_join_count >= expulsion_count - 1
    assert count_manager_messages(cluster, "has not completed a token revoke") == 0

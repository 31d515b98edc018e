"""Open bugs that fail calls on hundreds of nodes. Each test asserts a bound on counts in a small cluster."""

import concurrent.futures
import contextlib
import os
import time

from harness import KIB, MIB, open_descriptor
from known_issue_support import mark_known_issue

NODE_COUNT = 12
OPTIONS = {"nodes": NODE_COUNT, "block_servers": 3, "managers": 1}


def sum_counter(cluster, name):
    return sum(cluster.get_stats(index).get(name, 0) for index in range(NODE_COUNT))


@contextlib.contextmanager
def open_on_all_nodes(cluster, name):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(path)) for path in cluster.get_paths(name)]


def run_during_pause(cluster, process_names, duration, function):
    """Calls `function` with each node index concurrently, while the processes pause for `duration` s."""
    with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as executor:
        cluster.pause(*process_names)
        try:
            futures = [executor.submit(function, index) for index in range(NODE_COUNT)]
            time.sleep(duration)
        finally:
            cluster.resume(*process_names)
    for future in futures:
        future.result()


@mark_known_issue("each stalled writer notifies every node that has the file open")
def test_stall_of_all_writers_causes_a_linear_number_of_size_notices(make_cluster):
    cluster = make_cluster(operation_timeout="16s", lease_duration="30s", **OPTIONS)
    with open_on_all_nodes(cluster, "checkpoint") as descriptors:
        def write_region(index, step):
            os.pwrite(descriptors[index], bytes(4 * KIB), (step * NODE_COUNT + index) * 4 * KIB)

        for index in range(NODE_COUNT):
            write_region(index, 0)
        initial_count = sum_counter(cluster, "size_notice_count")
        # A call reports its stall after half of operation_timeout.
        block_servers = [name for name in cluster.pids if name.startswith("block-server")]
        run_during_pause(cluster, block_servers, 10, lambda index: write_region(index, 1))
    assert sum_counter(cluster, "size_notice_count") - initial_count <= 4 * NODE_COUNT


@mark_known_issue("each truncation takes the metanode role, and rebuilds the size from all nodes")
def test_truncation_to_the_current_size_by_every_node_keeps_the_metanode(make_cluster):
    cluster = make_cluster(**OPTIONS)
    with open_on_all_nodes(cluster, "checkpoint") as descriptors:
        os.ftruncate(descriptors[0], MIB)
        initial_count = sum_counter(cluster, "size_rebuild_count")
        for descriptor in descriptors:
            os.ftruncate(descriptor, MIB)
        assert sum_counter(cluster, "size_rebuild_count") - initial_count <= 2

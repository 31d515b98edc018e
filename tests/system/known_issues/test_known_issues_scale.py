"""Open bugs that fail calls on hundreds of nodes. Each test asserts a bound on counts in a small cluster."""

import contextlib
import os

from harness import MIB, open_descriptor
from known_issue_support import mark_known_issue

NODE_COUNT = 12
OPTIONS = {"nodes": NODE_COUNT, "block_servers": 3, "managers": 1}


def sum_counter(cluster, name):
    return sum(cluster.get_stats(index).get(name, 0) for index in range(NODE_COUNT))


@contextlib.contextmanager
def open_on_all_nodes(cluster, name):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(path)) for path in cluster.get_paths(name)]


@mark_known_issue("each truncation takes the metanode role, and rebuilds the size from all nodes")
def test_truncation_to_the_current_size_by_every_node_keeps_the_metanode(make_cluster):
    cluster = make_cluster(**OPTIONS)
    with open_on_all_nodes(cluster, "checkpoint") as descriptors:
        os.ftruncate(descriptors[0], MIB)
        initial_count = sum_counter(cluster, "size_rebuild_count")
        for descriptor in descriptors:
            os.ftruncate(descriptor, MIB)
        assert sum_counter(cluster, "size_rebuild_count") - initial_count <= 2

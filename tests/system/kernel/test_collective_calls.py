"""Calls that every rank of a job makes on one file."""

import contextlib
import os

from harness import MIB, open_descriptor

NODE_COUNT = 12


def sum_counter(cluster, name):
    return sum(cluster.get_stats(index).get(name, 0) for index in range(NODE_COUNT))


def test_truncation_to_the_current_size_by_every_node_keeps_the_metanode(make_cluster):
    cluster = make_cluster(nodes=NODE_COUNT, block_servers=3, managers=1)
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for path in cluster.get_paths("checkpoint")]
        os.ftruncate(descriptors[0], MIB)
        initial_count = sum_counter(cluster, "size_rebuild_count")
        for descriptor in descriptors:
            for change_times in (lambda: os.ftruncate(descriptor, MIB), lambda: os.utime(descriptor)):
                previous_time = os.fstat(descriptors[1]).st_mtime_ns
                change_times()
                assert os.fstat(descriptors[1]).st_mtime_ns > previous_time
        assert sum_counter(cluster, "size_rebuild_count") - initial_count <= 2

"""A link on which only small packets arrive counts as broken."""

import os
import subprocess
import sys

import pytest
from fault_support import get_expelled_nodes
from harness import open_descriptor, wait_until
from namespace_cluster import NamespaceCluster

# Keeps the file open, so that only a revoke sends its write to the metanode.
WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print(flush=True)
input()
print(os.pwrite(descriptor, b"x" * 2000, 0), flush=True)
input()
"""


@pytest.mark.fixed_expulsion_timeout
def test_file_is_readable_although_its_writer_cannot_flush(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=3, block_servers=3, managers=1)
    paths = cluster.get_paths("file")
    with open_descriptor(paths[0]) as descriptor:
        os.ftruncate(descriptor, 2000)
    with subprocess.Popen([sys.executable, "-c", WRITER, paths[1]], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as writer:
        try:
            writer.stdout.readline()
            cluster.drop_large_packets("node-1", "node-0")
            writer.stdin.write(b"\n")
            assert writer.stdout.readline() == b"2000\n"
            assert paths[2].read_bytes() == b"x" * 2000
        finally:
            cluster.heal()
            writer.kill()
    # The expelled node can log its rejoin after the reader has returned.
    wait_until(lambda: get_expelled_nodes(cluster))
    assert len(get_expelled_nodes(cluster)) == 1

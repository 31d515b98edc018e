"""During a truncation, some kernels return their cached size from stat instead of that of the reply."""

import os
import random
import time

import pytest
from harness import MIB, open_descriptor, run_concurrently

LOCAL_SIZE = 512 * MIB


@pytest.mark.parametrize("sizes", [range(1, 801), range(800, 0, -1)], ids=["ascending", "descending"])
def test_stat_sees_a_remote_size_change_during_a_local_truncation(make_cluster, sizes):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    local, remote = cluster.get_paths("file")

    def truncate_locally():
        os.ftruncate(local_descriptor, LOCAL_SIZE)
        time.sleep(random.random() * 0.01)

    def check_remote_sizes():
        for size in sizes:
            os.ftruncate(remote_descriptor, size)
            assert os.stat(local if size % 2 else local_descriptor).st_size in (size, LOCAL_SIZE)

    with (open_descriptor(remote, os.O_WRONLY | os.O_CREAT) as remote_descriptor,
          open_descriptor(local, os.O_WRONLY) as local_descriptor):
        run_concurrently([check_remote_sizes], background=[truncate_locally])

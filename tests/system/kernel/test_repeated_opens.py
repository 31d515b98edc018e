"""The open of a file that is being written asks no writer for the size."""

import os
import signal
import subprocess
import sys

import pytest
from harness import open_descriptor
from system_calls import get_cached_size

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3)


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY | os.O_APPEND])
def test_further_opens_make_no_query_of_the_size(cluster, flags):
    remote_path, path = cluster.get_paths("file")
    with open_descriptor(remote_path, os.O_WRONLY | os.O_CREAT) as remote, open_descriptor(path, flags):
        os.close(os.open(path, flags))
        reuse_count = cluster.get_stats(1).get("reused_lookup_count", 0)
        for size in range(1, 11):
            os.write(remote, b"x")
            with open_descriptor(path, flags) as descriptor:
                assert flags != os.O_RDWR or get_cached_size(descriptor) == size
        # One for each LOOKUP and GETATTR. The file's first write may change its cached attributes.
        assert cluster.get_stats(1)["reused_lookup_count"] - reuse_count >= 18
        assert path.stat().st_size == 10


def test_further_open_under_a_file_size_limit_gets_the_exact_size(cluster):
    remote_path, path = cluster.get_paths("file")
    program = """
import os, resource, signal, sys
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_FSIZE, (50, 50))
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), b"y")
"""
    with open_descriptor(remote_path, os.O_WRONLY | os.O_CREAT) as remote, open_descriptor(path, os.O_WRONLY):
        os.write(remote, b"x" * 100)
        process = subprocess.run([sys.executable, "-c", program, path], check=False)
    assert process.returncode == -signal.SIGXFSZ
    assert remote_path.read_bytes() == b"x" * 100


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDONLY])
def test_first_open_beside_two_watchers_gets_the_size_without_a_recall(make_cluster, flags):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3)
    writer_path, watcher_path, path = cluster.get_paths("file")

    def get_total(name):
        return sum(cluster.get_stats(index).get(name, 0) for index in range(3))

    with open_descriptor(writer_path, os.O_RDWR | os.O_CREAT) as writer, \
            open_descriptor(watcher_path, os.O_RDWR) as watcher:
        for step in range(10):
            os.pwrite((writer, watcher)[step % 2], b"x", step)
        query_count = get_total("query_without_recall_count")
        with open_descriptor(path, flags) as descriptor:
            assert get_cached_size(descriptor) == 10
            assert get_total("query_without_recall_count") > query_count
            os.pwrite(writer, b"y", 10)
            assert get_cached_size(descriptor) == 11
            assert os.fstat(descriptor).st_mtime_ns == os.fstat(writer).st_mtime_ns

"""The invalidation at the end of a lease, beside a large read-ahead or restarts of the leader."""

import contextlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, open_descriptor, wait_until
from known_issue_support import is_successful

READ_ON_REQUEST = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_SEQUENTIAL)
mapping = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
for line in sys.stdin:
    print(mapping[int(line)], flush=True)
"""
HOLD_MAPPING = """
import mmap, os, sys
descriptors = [os.open(sys.argv[1], os.O_RDONLY) for _ in range(900)]
mapping = mmap.mmap(descriptors[0], 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(mapping.find(b"x"), flush=True)
sys.stdin.read()
"""


class MappingReader:
    """A process that reads single bytes of a private mapping."""

    def __init__(self, stack, path):
        self.process = stack.enter_context(subprocess.Popen(
            [sys.executable, "-c", READ_ON_REQUEST, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        os.set_blocking(self.process.stdout.fileno(), False)
        self.request_byte(0)
        wait_until(self.process.stdout.read)

    def request_byte(self, offset):
        os.write(self.process.stdin.fileno(), b"%d\n" % offset)


def create_sparse_file(path, size):
    with open(path, "wb") as file:
        file.truncate(size)


def test_mapping_is_invalidated_behind_a_read_ahead_of_several_requests(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, fuse_request_size="128KiB",
                           operation_timeout="12s")
    writer_mount, reader_mount = cluster.mounts
    create_sparse_file(writer_mount / "terrain", 64 * MIB)
    (writer_mount / "status").write_bytes(b"0")
    with contextlib.ExitStack() as stack:
        rank, poller = (MappingReader(stack, reader_mount / name) for name in ("terrain", "status"))
        cluster.pause("node-1")
        stack.callback(cluster.resume, "node-1")
        rank.request_byte(40 * MIB)
        with open_descriptor(writer_mount / "status") as writer:
            os.pwrite(writer, b"1", 0)
        poller.request_byte(0)
        time.sleep(1)
        # The read must wait for the lease.
        assert poller.process.stdout.read() is None


def test_write_outlasts_restarts_of_the_leader_behind_a_silent_node(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="2s", operation_timeout="20s")
    survivor_mount, silent_mount = cluster.mounts
    create_sparse_file(survivor_mount / "terrain", 1024 * MIB)
    with contextlib.ExitStack() as stack:
        holder = stack.enter_context(subprocess.Popen(
            [sys.executable, "-c", HOLD_MAPPING, silent_mount / "terrain"], stdin=subprocess.PIPE,
            stdout=subprocess.PIPE))
        holder.stdout.readline()
        writer = stack.enter_context(open_descriptor(survivor_mount / "terrain", os.O_WRONLY))
        pool = stack.enter_context(ThreadPoolExecutor())
        cluster.pause("node-1")
        stack.callback(cluster.resume, "node-1")
        is_written = pool.submit(is_successful, os.pwrite, writer, b"new", 1023 * MIB)
        for _ in range(2):
            time.sleep(6)
            cluster.restart("manager-0")
        assert is_written.result()

"""The large calls of a user share inspection threads and memory, and must not block or fail each other."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

from client_scripts import start_script
from harness import KIB, MIB, wait_until

WRITE_FROM_MAPPING = """
import mmap, os, sys
for _ in range(3):
    mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    assert os.write(os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT | os.O_TRUNC), mapping) == len(mapping)
"""
SEEK_REPEATEDLY = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
while True:
    os.lseek(descriptor, 0, os.SEEK_END)
    time.sleep(0.005)
"""
READ_IN_THREADS = """
import mmap, os, sys, threading
def read_repeatedly():
    buffer = mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE)
    descriptor = os.open(sys.argv[1], os.O_RDONLY)
    while True:
        os.preadv(descriptor, [buffer], 0)
for _ in range(6):
    threading.Thread(target=read_repeatedly).start()
"""


def test_large_writes_from_a_mapping_succeed_beside_a_seek(make_cluster):
    """The copies of the writes wait for page READs, and those for an inspection of the seeking thread."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="512MiB", fuse_request_size="1MiB")
    source, contents = cluster.mounts[0] / "source", b"s" * 24 * MIB
    source.write_bytes(contents)
    targets = [source.with_name(name) for name in "abc"]
    with contextlib.ExitStack() as stack:
        stack.enter_context(start_script(SEEK_REPEATEDLY, source))
        writers = [stack.enter_context(start_script(WRITE_FROM_MAPPING, source, path)) for path in targets]
        # After a deadlock, a writer in a page fault cannot be killed before the daemon.
        stack.callback(cluster.kill, "node-0")
        assert [writer.wait(timeout=90) for writer in writers] == [0, 0, 0]
        assert all(path.read_bytes() == contents for path in targets)


@contextlib.contextmanager
def start_large_reads(cluster):
    """Yields a process whose threads request more than the memory bound of their user."""
    path = cluster.mounts[0] / "large"
    path.write_bytes(bytes(8 * MIB))
    initial_count = cluster.get_stats(0).get("split_call_count", 0)
    with start_script(READ_IN_THREADS, path) as reader:
        wait_until(lambda: cluster.get_stats(0).get("split_call_count", 0) > initial_count + 12)
        yield reader


def test_killed_threaded_reader_delays_no_other_read(make_cluster):
    """The split calls of the killed threads expire only at operation_timeout, which outlasts this test."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="1MiB",
                           operation_timeout="3600s")
    path = cluster.mounts[0] / "small"
    path.write_bytes(bytes(128 * KIB))
    for _ in range(3):
        with (start_large_reads(cluster) as reader, ThreadPoolExecutor(1) as executor,
              contextlib.ExitStack() as stack):
            # A waiting read cannot be interrupted, so a failure of the test must end the daemon.
            stack.callback(cluster.kill, "node-0")
            reader.kill()
            assert executor.submit(path.read_bytes).result(timeout=120) == bytes(128 * KIB)
            reader.wait(timeout=40)
            stack.pop_all()


def test_sendfile_succeeds_beside_large_reads(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="1MiB")
    source, target, contents = cluster.mounts[0] / "source", cluster.mounts[0] / "target", os.urandom(MIB)
    source.write_bytes(contents)
    with start_large_reads(cluster), source.open("rb") as reader, target.open("wb") as writer:
        for _ in range(5):
            assert os.sendfile(writer.fileno(), reader.fileno(), 0, MIB) == MIB
    assert target.read_bytes() == contents * 5

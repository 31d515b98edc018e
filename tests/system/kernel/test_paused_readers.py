"""Reads through the page cache while the reader's mount daemon is paused."""

import contextlib
import os
import subprocess
import sys
import threading
import time

from harness import MIB, open_descriptor

SEND_FILE = """
import os, sys
descriptor, target = os.open(sys.argv[1], os.O_RDONLY), os.memfd_create("target")
print(flush=True)
sys.stdin.readline()
assert os.sendfile(target, descriptor, int(sys.argv[2]), 1 << 20) == 1 << 20
"""

START_BUSY_RANKS = """
import os, resource, sys
rank_count, descriptor_count = map(int, sys.argv[1:])
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count + 64,) * 2)
for _ in range(descriptor_count):
    os.open("/dev/null", os.O_RDONLY)
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
os.nice(19)
read_end, write_end = os.pipe()
parent_id = os.getpid()
for _ in range(rank_count):
    if os.fork() == 0:
        os.read(read_end, 1)
        while os.getppid() == parent_id:
            pass
        os._exit(0)
print(flush=True)
os.write(write_end, bytes(rank_count))
sys.stdin.readline()
"""


@contextlib.contextmanager
def start_waiting_script(script, *arguments):
    """Yields the process once it has printed a line. It continues after a line on its standard input."""
    with subprocess.Popen([sys.executable, "-c", script, *map(str, arguments)], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            process.stdout.readline()
            yield process
        finally:
            process.kill()


def test_sendfile_outlasts_a_pause_of_its_daemon(make_cluster):
    cluster = make_cluster(nodes=8, block_servers=3, managers=1, expulsion_timeout="30s")
    (cluster.mounts[0] / "file").write_bytes(b"x" * 8 * MIB)
    names = [f"node-{index}" for index in range(len(cluster.mounts))]
    for _ in range(4):
        with contextlib.ExitStack() as stack:
            readers = [stack.enter_context(start_waiting_script(SEND_FILE, mount / "file", offset))
                       for mount in cluster.mounts for offset in range(MIB, 8 * MIB, 2 * MIB)]
            cluster.pause(*names)
            time.sleep(0.5)
            for reader in readers:
                print(file=reader.stdin, flush=True)
            time.sleep(5)
            cluster.resume(*names)
            assert [reader.wait() for reader in readers] == [0] * len(readers)


def test_sendfile_sees_a_remote_append_beside_busy_ranks_with_many_descriptors(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, expulsion_timeout="30s")
    local, remote = (mount / "log" for mount in cluster.mounts)
    remote.write_bytes(b"a" * 100)
    with contextlib.ExitStack() as stack:
        reader = stack.enter_context(open_descriptor(local, os.O_RDONLY))
        writer = stack.enter_context(open_descriptor(remote, os.O_WRONLY | os.O_APPEND))
        target = stack.enter_context(open_descriptor(os.devnull, os.O_WRONLY))
        if os.sendfile(target, reader, 0, 1000) != 100:
            raise RuntimeError("sendfile has not returned the first 100 bytes")
        stack.enter_context(start_waiting_script(START_BUSY_RANKS, 128, 2800))
        cluster.pause("node-0")
        resumption = threading.Timer(10, cluster.resume, ["node-0"])
        resumption.start()
        stack.callback(resumption.join)
        os.write(writer, b"b" * 100)
        os.fsync(writer)
        assert os.sendfile(target, reader, 100, 1000) == 100

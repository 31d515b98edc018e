"""Reads through the page cache while the reader's mount daemon is paused."""

import contextlib
import subprocess
import sys
import time

from harness import MIB

SEND_FILE = """
import os, sys
descriptor, target = os.open(sys.argv[1], os.O_RDONLY), os.memfd_create("target")
print(flush=True)
sys.stdin.readline()
assert os.sendfile(target, descriptor, int(sys.argv[2]), 1 << 20) == 1 << 20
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

"""splice takes a cached page, and then reads the size. Its thread may be preempted between the two."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from harness import open_descriptor

# Prints its process id once it has the descriptor, and then stays runnable.
SPINNER = """
import os, socket, sys
if sys.argv[1] == "passed":
    socket.recv_fds(socket.socket(fileno=0), 1, 1)
if sys.argv[1] == "orphaned" and os.fork() != 0:
    os._exit(0)
print(os.getpid(), flush=True)
while True:
    pass
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


@contextlib.contextmanager
def run_spinner(descriptor, origin):
    """Yields the id of a process that is always runnable, has `descriptor`, and sends no request for it."""
    sender, receiver = socket.socketpair()
    inherited = [] if origin == "passed" else [descriptor]
    with sender, receiver, subprocess.Popen([sys.executable, "-c", SPINNER, origin], stdin=receiver,
                                            stdout=subprocess.PIPE, pass_fds=inherited) as process:
        if origin == "passed":
            socket.send_fds(sender, [b"x"], [descriptor])
        pid = int(process.stdout.readline())
        try:
            if origin == "orphaned":
                process.wait()
            yield pid
        finally:
            os.kill(pid, signal.SIGKILL)
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)


def splice_page(descriptor):
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as output, open(write_end, "wb"):
        return output.read(os.splice(descriptor, write_end, 4096, offset_src=0))


def get_tick_count(pid):
    """The file of the whole process rounds the user and system times differently."""
    return sum(map(int, Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


@pytest.mark.parametrize("writer_index, origin", [(0, "inherited"), (1, "inherited"), (1, "orphaned"),
                                                  (1, "passed")])
def test_append_to_a_cached_page_waits_for_each_runnable_holder_of_the_file(cluster, writer_index, origin):
    """The daemon cannot tell this process from one that was preempted in splice."""
    paths = cluster.get_paths("file")
    paths[writer_index].write_bytes(b"x")
    with (open_descriptor(paths[0], os.O_RDONLY) as reader,
          open_descriptor(paths[writer_index], os.O_WRONLY | os.O_APPEND) as writer,
          run_spinner(reader, origin) as pid):
        timeout_count = 0
        for size in range(1, 6):
            assert splice_page(reader) == b"x" * size
            tick_count = get_tick_count(pid)
            os.write(writer, b"x")
            if get_tick_count(pid) < tick_count + 2:
                timeout_count += 1
                assert cluster.get_stats(0).get("splice_barrier_timeout_count", 0) >= timeout_count

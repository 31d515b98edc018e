"""Helpers that test_splice_barrier.py shares with other test modules."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

# The barrier passes a runnable thread once it has used this many nanoseconds of processor time.
SECTION_CPU_TIME = 20_000_000
# After this many seconds, it also passes a thread whose kernel stack shows that it is not in splice.
STACK_CHECK_DELAY = 0.05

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


def get_cpu_time(pid):
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])


def start_barrier_check(pid, stack_check_delay=STACK_CHECK_DELAY):
    """Returns a function that asserts that a barrier which starts after this call may have passed `pid`."""
    end_cpu_time, end_time = get_cpu_time(pid) + SECTION_CPU_TIME, time.monotonic() + stack_check_delay

    def assert_barrier_has_waited():
        assert get_cpu_time(pid) >= end_cpu_time or time.monotonic() >= end_time

    return assert_barrier_has_waited

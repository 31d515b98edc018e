"""Signals during a lock wait on a node whose lease has ended."""

import ctypes
import fcntl
import os
import signal
import time
from pathlib import Path

from harness import open_descriptor, wait_until
from system_calls import LIBC

# Exceeds the default lease of 4 s by more than the 2 s for which an interrupted request waits for it.
OUTAGE_SECONDS = 9


def test_lock_wait_is_restarted_after_a_signal_without_a_lease(make_cluster):
    cluster = make_cluster(nodes=2)
    managers = [name for name in cluster.pids if name.startswith("manager")]
    holder_path, waiter_path = cluster.get_paths("file")
    with open_descriptor(holder_path) as holder, open_descriptor(waiter_path) as waiter:
        fcntl.flock(holder, fcntl.LOCK_EX)
        previous_handler = signal.signal(signal.SIGUSR1, lambda *_: None)
        signal.siginterrupt(signal.SIGUSR1, False)
        waiter_pid = os.fork()
        if waiter_pid == 0:
            os._exit(ctypes.get_errno() if LIBC.flock(waiter, fcntl.LOCK_EX) else 0)
        signal.signal(signal.SIGUSR1, previous_handler)
        wait_until(lambda: "request_wait_answer" in Path(f"/proc/{waiter_pid}/wchan").read_text())
        cluster.pause(*managers)
        try:
            for _ in range(OUTAGE_SECONDS):
                os.kill(waiter_pid, signal.SIGUSR1)
                time.sleep(1)
        finally:
            cluster.resume(*managers)
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert os.waitstatus_to_exitcode(os.waitpid(waiter_pid, 0)[1]) == 0


def test_signal_does_not_interrupt_a_downgrade(make_cluster):
    cluster = make_cluster(nodes=2)
    managers = [name for name in cluster.pids if name.startswith("manager")]
    holder_path, other_path = cluster.get_paths("file")
    with open_descriptor(holder_path) as holder, open_descriptor(other_path) as other:
        fcntl.flock(holder, fcntl.LOCK_EX)
        cluster.pause(*managers)
        try:
            holder_pid = os.fork()
            if holder_pid == 0:
                signal.signal(signal.SIGALRM, lambda *_: None)
                signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
                os._exit(ctypes.get_errno() if LIBC.flock(holder, fcntl.LOCK_SH) else 0)
            # Exceeds the 2 s after which any other interrupted request fails.
            time.sleep(3)
        finally:
            cluster.resume(*managers)
        assert os.waitstatus_to_exitcode(os.waitpid(holder_pid, 0)[1]) == 0
        fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)

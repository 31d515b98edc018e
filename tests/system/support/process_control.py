"""Ways to stop a daemon other than SIGSTOP."""

import contextlib
import ctypes
import os
import platform
import secrets
import signal
import threading
from pathlib import Path

import pytest
from harness import wait_until
from system_calls import raise_if_failed

PTRACE_DETACH = 17
PTRACE_SYSCALL = 24
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
SYSTEM_CALL_NUMBERS = {"x86_64": {"readv": 19, "writev": 20}, "aarch64": {"readv": 65, "writev": 66}}


def call_ptrace(request, thread_id, data=0):
    raise_if_failed(ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, ctypes.c_long(data)))


def get_system_call(thread_id):
    """Returns the fields of /proc/TID/syscall. The first is "running", a number, or -1 in a page fault."""
    return Path(f"/proc/{thread_id}/syscall").read_text().split()


@contextlib.contextmanager
def stop_event_loop(pid):
    """Stops only the main thread, with ptrace."""
    call_ptrace(PTRACE_SEIZE, pid)
    try:
        call_ptrace(PTRACE_INTERRUPT, pid)
        os.waitpid(pid, 0)
        yield
    finally:
        call_ptrace(PTRACE_DETACH, pid)


@contextlib.contextmanager
def use_realtime_priority(thread_id):
    """Each ptrace stop wakes both threads. On a busy machine, thousands of those outlast a lease."""
    os.sched_setscheduler(thread_id, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
    try:
        yield
    finally:
        os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))


def run_to_device_call(pid, name):
    """Within stop_event_loop, runs until the thread enters the system call `name` on /dev/fuse."""
    while True:
        run_to_next_stop(pid)
        number, descriptor, *_ = get_system_call(pid)
        if (int(number) == SYSTEM_CALL_NUMBERS[platform.machine()][name]
                and os.readlink(f"/proc/{pid}/fd/{int(descriptor, 16)}") == "/dev/fuse"):
            return


def run_to_next_stop(pid, signal_number=0):
    """Within stop_event_loop, runs until the thread enters or leaves a system call, or receives a signal.

    That signal is discarded, unless the next call passes it as `signal_number`.
    """
    call_ptrace(PTRACE_SYSCALL, pid, signal_number)
    assert os.WIFSTOPPED(os.waitpid(pid, 0)[1])


@contextlib.contextmanager
def stop_process_group(pid):
    os.killpg(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.killpg(pid, signal.SIGCONT)


class Cgroup:
    """A new cgroup of version 1 or 2 that has a freezer."""

    def __init__(self, version):
        table = Path("/proc/self/mounts").read_text(errors="surrogateescape")
        mounts = [line.split() for line in table.splitlines()]
        expected = {"cgroup2", "rw"} if version == 2 else {"cgroup", "rw", "freezer"}
        roots = [Path(path) for _, path, file_system, options, *_ in mounts
                 if expected <= {file_system, *options.split(",")}]
        if not roots:
            pytest.skip(f"no writable cgroup hierarchy of version {version} has a freezer")
        self.version = version
        self.path = roots[0] / f"gyrefs-{secrets.token_hex(4)}"
        self.path.mkdir()

    def list_processes(self):
        return [int(pid) for pid in (self.path / "cgroup.procs").read_text().split()]

    def add_process(self, pid):
        (self.path / "cgroup.procs").write_text(str(pid))

    def remove(self):
        for pid in self.list_processes():
            (self.path.parent / "cgroup.procs").write_text(str(pid))
        self.path.rmdir()

    @contextlib.contextmanager
    def freeze(self):
        control, frozen, thawed = (("cgroup.freeze", "1", "0") if self.version == 2
                                   else ("freezer.state", "FROZEN", "THAWED"))
        state, expected = ("cgroup.events", "frozen 1") if self.version == 2 else (control, frozen)
        (self.path / control).write_text(frozen)
        try:
            wait_until(lambda: expected in (self.path / state).read_text())
            yield
        finally:
            (self.path / control).write_text(thawed)


def start_blocked_call(executor, function, descriptor, *arguments):
    """Returns the future of `function`, once that has ended or waits in a system call on `descriptor`."""
    thread_ids = []
    future = executor.submit(
        lambda: thread_ids.append(threading.get_native_id()) or function(descriptor, *arguments))
    wait_until(lambda: future.done() or
               thread_ids and get_system_call(thread_ids[0])[1:2] == [hex(descriptor)])
    return future

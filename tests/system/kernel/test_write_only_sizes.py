"""Calls that the kernel resolves against a cached size that is not kept current."""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import struct
import subprocess
import sys
import threading
import time

import pytest
from harness import open_descriptor, wait_until
from system_calls import call_fcntl_lock, expect_error, get_cached_size

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT
# Appends to argv[1] under a limit of 1 MiB, which it sets before or after the open, once for each input line.
# With "after_fork", the opener exits, and its child sets O_APPEND.
LIMITED_APPENDER_PROGRAM = """
import fcntl, os, resource, sys
def set_limit():
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
if sys.argv[2] == "before_open":
    set_limit()
if sys.argv[2] == "after_fork":
    descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
    if os.fork() != 0:
        os._exit(0)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
else:
    descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
set_limit()
for line in sys.stdin:
    print(os.write(descriptor, line.encode()), flush=True)
"""
REOPENING_PROGRAM = """
import os, sys, time
while True:
    os.close(os.open(sys.argv[1], os.O_RDONLY))
    time.sleep(0.003)
"""
# Opens one file as argv[1] and argv[2]. Afterwards only CAP_SYS_PTRACE permits an inspection.
NON_DUMPABLE_PROLOGUE = """
import ctypes, errno, fcntl, os, sys
PR_SET_DUMPABLE = 4
first, second = (os.open(path, os.O_WRONLY | os.O_CREAT) for path in sys.argv[1:])
assert ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0) == 0
def lock_range(descriptor, *arguments):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, *arguments)
    except OSError as error:
        return error.errno
    return 0
"""
# Locks the end of the file through both descriptors.
NON_DUMPABLE_PROGRAM = NON_DUMPABLE_PROLOGUE + """
os.write(second, bytes(1000))
assert lock_range(first) == 0
fcntl.lockf(first, fcntl.LOCK_UN)
assert lock_range(first, 10, 0, os.SEEK_END) == 0
assert lock_range(second, 10, 0, os.SEEK_END) == errno.EAGAIN
os.write(second, bytes(1000))
assert lock_range(first, 10, 0, os.SEEK_END) == 0
assert lock_range(second, 10, 0, os.SEEK_END) == errno.EAGAIN
"""
# Locks the whole file, and unlocks what follows its end.
UNLOCKING_PROGRAM = NON_DUMPABLE_PROLOGUE + """
assert lock_range(first) == 0
os.write(second, bytes(1000))
fcntl.lockf(first, fcntl.LOCK_UN, 0, 0, os.SEEK_END)
assert lock_range(second, 1, 999) == errno.EAGAIN
assert lock_range(second, 1, 1000) == 0
"""
# Makes the first lock of each of many descriptors while another thread calls fstat.
RACING_PROGRAM = """
import os, sys, threading
descriptors = [os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT) for _ in range(300)]
""" + NON_DUMPABLE_PROLOGUE + """
for descriptor in descriptors:
    os.write(second, bytes(100))
    thread = threading.Thread(target=os.fstat, args=[first])
    thread.start()
    assert lock_range(descriptor, 10, 0, os.SEEK_END) == 0
    thread.join()
    assert lock_range(second, 10, 0, os.SEEK_END) == errno.EAGAIN
    os.close(descriptor)
"""
# Several threads make the first lock of each descriptor at once. No byte before the end may be locked.
CONCURRENT_LOCK_PROGRAM = """
import os, sys, threading
descriptors = [os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT) for _ in range(300)]
""" + NON_DUMPABLE_PROLOGUE + """
def lock_end():
    barrier.wait()
    errors.append(lock_range(descriptor, 10, 0, os.SEEK_END))
barrier, size = threading.Barrier(8), 0
for descriptor in descriptors:
    size += os.write(second, bytes(100))
    errors, threads = [], [threading.Thread(target=lock_end) for _ in range(8)]
    for method in (threading.Thread.start, threading.Thread.join):
        list(map(method, threads))
    assert errors == [0] * 8 and lock_range(second, size) == 0
    fcntl.lockf(second, fcntl.LOCK_UN)
    os.close(descriptor)
"""
# Another thread unlocks the range of the first lock.
UNLOCKING_THREAD_PROGRAM = NON_DUMPABLE_PROLOGUE + """
from concurrent.futures import ThreadPoolExecutor
os.write(second, bytes(1000))
assert lock_range(first, 10) == 0
ThreadPoolExecutor().submit(fcntl.lockf, first, fcntl.LOCK_UN, 10).result()
assert lock_range(second, 10) == 0
"""
# No other node changes the size, so no first lock may fail.
LOCAL_CHANGE_PROGRAM = """
import os, sys
descriptors = [os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | flag) for flag in [0, 0, os.O_APPEND, 0, 0, 0]]
""" + NON_DUMPABLE_PROLOGUE + """
calls = [(os.fstat,), (os.write, b"data"), (os.write, b"data"), (os.ftruncate, 500), (os.ftruncate, 100),
         (os.posix_fallocate, 0, 9000)]
for descriptor, (function, *arguments) in zip(descriptors, calls):
    function(descriptor, *arguments)
    assert lock_range(descriptor, 10, 0, os.SEEK_END) == 0, function
    os.close(descriptor)
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2)


def call_at_end(descriptor, command, lock_type):
    """Applies `command` to the 100 bytes after the end of the file, and returns the resulting l_type."""
    request = struct.pack("hhqqi4x", lock_type, os.SEEK_END, 0, 100, 0)
    return struct.unpack_from("h", fcntl.fcntl(descriptor, command, request))[0]


@pytest.mark.parametrize("new_size", [1000, 9000])
@pytest.mark.parametrize("command", [fcntl.F_SETLK, fcntl.F_OFD_SETLK])
def test_lock_relative_to_the_end_follows_a_remote_size_change(cluster, command, new_size):
    path, other_path = cluster.get_paths("log")
    other_path.write_bytes(bytes(5000))
    with open_descriptor(path, APPEND_FLAGS) as first, open_descriptor(other_path, APPEND_FLAGS) as second:
        os.ftruncate(second, new_size)
        call_at_end(first, command, fcntl.F_WRLCK)
        assert call_fcntl_lock(second, fcntl.F_GETLK, fcntl.F_WRLCK) == (fcntl.F_WRLCK, new_size, 100)
        with expect_error(errno.EAGAIN):
            call_at_end(second, command, fcntl.F_WRLCK)

        call_fcntl_lock(first, command, fcntl.F_WRLCK, 20_000, 100)
        os.ftruncate(second, 20_000)
        call_at_end(first, command, fcntl.F_UNLCK)
        call_at_end(second, command, fcntl.F_WRLCK)

        call_fcntl_lock(second, command, fcntl.F_WRLCK, 30_000, 100)
        os.ftruncate(second, 30_000)
        assert call_at_end(first, fcntl.F_GETLK, fcntl.F_WRLCK) == fcntl.F_WRLCK


def test_lock_relative_to_the_end_is_exact_while_another_process_opens_the_file(cluster):
    path, other_path = cluster.get_paths("log")
    with (open_descriptor(path, APPEND_FLAGS) as first, open_descriptor(other_path, APPEND_FLAGS) as second,
          subprocess.Popen([sys.executable, "-c", REOPENING_PROGRAM, path]) as reader):
        try:
            size, deadline = 0, time.monotonic() + 15
            while time.monotonic() < deadline:
                size += os.write(second, bytes(100))
                call_at_end(first, fcntl.F_SETLK, fcntl.F_WRLCK)
                assert call_fcntl_lock(second, fcntl.F_GETLK, fcntl.F_WRLCK) == (fcntl.F_WRLCK, size, 100)
                fcntl.lockf(first, fcntl.LOCK_UN)
        finally:
            reader.kill()


@pytest.mark.parametrize("limit_time", ["before_open", "after_open", "after_fork"])
def test_append_under_a_file_size_limit_survives_a_late_lease(cluster, limit_time):
    managers = [name for name in cluster.pids if name.startswith("manager")]
    path = cluster.mounts[0] / "log"
    with (open_descriptor(cluster.mounts[0] / "watched") as watched,
          subprocess.Popen([sys.executable, "-c", LIMITED_APPENDER_PROGRAM, path, limit_time], text=True,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as appender):
        print("first", file=appender.stdin, flush=True)
        assert appender.stdout.readline() == "6\n"
        if limit_time == "after_fork":
            appender.wait()
            (cluster.mounts[1] / "log").write_text("first\n")
        cluster.pause(*managers)
        try:
            wait_until(lambda: get_cached_size(watched) > 1 << 62)
            time.sleep(0.2)
            print("second", file=appender.stdin, flush=True)
            time.sleep(0.3)
        finally:
            cluster.resume(*managers)
        assert appender.stdout.readline() == "7\n"
    assert path.read_text() == "first\nsecond\n"


def run_non_dumpable_program(cluster, program):
    """Returns its exit code."""
    return subprocess.call([sys.executable, "-c", program, *cluster.get_paths("log")])


def test_non_dumpable_program_gets_no_lock_at_a_stale_end(cluster):
    assert run_non_dumpable_program(cluster, NON_DUMPABLE_PROGRAM) == 0


def test_non_dumpable_thread_unlocks_the_range_of_another_thread(cluster):
    assert run_non_dumpable_program(cluster, UNLOCKING_THREAD_PROGRAM) == 0


def test_non_dumpable_program_does_not_unlock_at_a_stale_end(cluster):
    (cluster.mounts[0] / "log").write_bytes(bytes(10))
    assert run_non_dumpable_program(cluster, UNLOCKING_PROGRAM) == 0


@pytest.mark.parametrize("program",
                         [RACING_PROGRAM, UNLOCKING_PROGRAM, CONCURRENT_LOCK_PROGRAM, LOCAL_CHANGE_PROGRAM],
                         ids=["race", "empty_file", "concurrent_locks", "local_changes"])
def test_lock_range_of_a_non_dumpable_program_starts_at_the_true_end(cluster, program):
    assert run_non_dumpable_program(cluster, program) == 0


@pytest.mark.parametrize("uses_threads", [False, True], ids=["one_thread", "many_threads"])
def test_remote_truncation_does_not_inspect_an_opener_for_each_descriptor(cluster, uses_threads):
    descriptor_count = 500
    path, other_path = cluster.get_paths("log")

    def get_read_call_count():
        with open(f"/proc/{cluster.pids['node-0']}/io") as file:
            return int(dict(line.split() for line in file)["syscr:"])

    def count_reads_of_truncation(size):
        initial_count = get_read_call_count()
        os.truncate(other_path, size)
        return get_read_call_count() - initial_count

    path.write_bytes(bytes(1000))
    with contextlib.ExitStack() as stack:
        for _ in range(descriptor_count):
            if uses_threads:
                executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(1))
                stack.callback(os.close, executor.submit(os.open, path, os.O_WRONLY).result())
            else:
                stack.enter_context(open_descriptor(path, os.O_WRONLY))
        assert min(map(count_reads_of_truncation, (900, 800, 700))) < descriptor_count


def test_append_corrects_the_size_after_a_remote_truncation(cluster):
    """The kernel compares this size with an RLIMIT_FSIZE that the writer may get after its open."""
    path, other_path = cluster.get_paths("log")
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        os.write(descriptor, bytes(5000))
        os.truncate(other_path, 0)
        os.write(descriptor, bytes(10))
        wait_until(lambda: get_cached_size(descriptor) == 10)
        os.write(descriptor, bytes(10))
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 20


def test_lock_relative_to_the_end_ignores_the_marker_of_an_ended_lease(cluster):
    managers = [name for name in cluster.pids if name.startswith("manager")]
    path, other_path = cluster.get_paths("log")
    path.write_bytes(bytes(1000))
    with open_descriptor(path) as first, open_descriptor(other_path) as second:
        cluster.pause(*managers)
        try:
            wait_until(lambda: get_cached_size(first) > 1 << 62)
        finally:
            threading.Timer(0.5, cluster.resume, managers).start()
        call_at_end(first, fcntl.F_SETLKW, fcntl.F_WRLCK)
        assert call_fcntl_lock(second, fcntl.F_GETLK, fcntl.F_WRLCK) == (fcntl.F_WRLCK, 1000, 100)

"""The kernel reuses the id of a lock owner, and reports its end only after close has returned."""

import contextlib
import errno
import fcntl
import multiprocessing
import os
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from harness import open_descriptor, wait_until
from lock_owners_support import (WAITER_PROGRAM, close_descriptor_of_waiter, is_byte_locked,
                                 start_second_waiter)
from lost_locks_support import Interpreter, drop_locks_of_first_node
from node_id_modes import look_up_changed_file
from system_calls import call_fcntl_lock, expect_error, open_on_failing_node

MANAGERS = ["manager-0", "manager-1", "manager-2"]
# Locks argv[1], and after the end of its input argv[2]. Exits with the errno value.
TWO_LOCK_PROGRAM = """
import fcntl, sys
first, second = (open(path, "a") for path in sys.argv[1:])
fcntl.lockf(first, fcntl.LOCK_EX)
print("locked", flush=True)
sys.stdin.read()
try:
    fcntl.lockf(second, fcntl.LOCK_EX)
except OSError as error:
    sys.exit(error.errno)
"""
# Takes a shared lock on each of `names`. Each element of `threads` repeats or upgrades one of these locks.
UPGRADE_PROGRAM = """
import contextlib, threading
def call_flock(file, operation):
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(file, operation | fcntl.LOCK_NB)
files = {name: open(f"{root}/{name}") for name in names}
for file in files.values():
    fcntl.flock(file, fcntl.LOCK_SH)
threads = [threading.Thread(target=call_flock, args=(file, operation))
           for file in files.values() for operation in (fcntl.LOCK_SH, fcntl.LOCK_EX)]
"""
# `race_with_read_lock` calls `function` at about the time of another thread's read lock on byte 0. The close
# of a duplicate makes the daemon inspect that thread after its grant.
RACE_PROGRAM = """
import ctypes, signal, threading, time
signal.signal(signal.SIGALRM, lambda *_: None)
def set_lock(descriptor, lock_type, command=fcntl.F_SETLK, length=1):
    request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, length, 0)
    return ctypes.CDLL(None, use_errno=True).fcntl(descriptor, command, request) and ctypes.get_errno()
def race_with_read_lock(descriptor, delay, function):
    os.close(os.dup(descriptor))
    thread = threading.Thread(target=set_lock, args=(descriptor, fcntl.F_RDLCK))
    thread.start()
    time.sleep(delay)
    function()
    thread.join()
def interrupt_wait(descriptor):
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    assert set_lock(descriptor, fcntl.F_WRLCK, fcntl.F_SETLKW, 2) == errno.EINTR
    signal.setitimer(signal.ITIMER_REAL, 0)
first, second = (os.open(f"{root}/file", os.O_RDWR | os.O_CREAT) for _ in range(2))
"""
RACE_DELAYS = [index * 0.00002 for index in range(50)]


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2)


def get_holder_process_id(descriptor):
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    return struct.unpack("hhqqi4x", fcntl.fcntl(descriptor, fcntl.F_GETLK, request))[-1]


def test_late_release_leaves_the_lock_of_the_next_description(cluster):
    path, other_path = cluster.get_paths("file")
    with open_descriptor(other_path) as contender:
        for _ in range(10):
            with open_descriptor(path) as first:
                fcntl.flock(first, fcntl.LOCK_EX)
                call_fcntl_lock(first, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK)
                cluster.pause(*MANAGERS)
                threading.Timer(0.02, cluster.resume, MANAGERS).start()
            with open_descriptor(path, os.O_RDWR) as second:
                fcntl.flock(second, fcntl.LOCK_EX)
                time.sleep(0.05)
                with expect_error(errno.EWOULDBLOCK):
                    fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_of_a_closed_description_is_no_conflict(cluster):
    path, other_path = cluster.get_paths("file")
    with open_descriptor(other_path) as contender:
        for _ in range(20):
            with open_descriptor(path) as holder, contextlib.ExitStack() as stack:
                call_fcntl_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
                # The RELEASE requests of these files precede that of the holder.
                for _ in range(50):
                    stack.enter_context(open_descriptor(path))
            call_fcntl_lock(contender, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
            call_fcntl_lock(contender, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)


def test_description_lock_names_no_process(cluster):
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        call_fcntl_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 1)
        assert get_holder_process_id(descriptor) <= 0


@pytest.mark.sanitizer
@pytest.mark.parametrize("node_indexes", [(0, 0), (0, 1), (0, 1, 0)])
def test_exactly_one_request_of_a_deadlock_fails(cluster, node_indexes):
    processes = []
    for index, node_index in enumerate(node_indexes):
        paths = [cluster.mounts[node_index] / str((index + step) % len(node_indexes)) for step in (0, 1)]
        processes.append(subprocess.Popen([sys.executable, "-c", TWO_LOCK_PROGRAM, *paths],
                                          stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    try:
        assert [process.stdout.readline() for process in processes] == [b"locked\n"] * len(processes)
        for process in processes:
            process.stdin.close()
        exit_codes = sorted(process.wait(60) for process in processes)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    assert exit_codes == [0] * (len(processes) - 1) + [errno.EDEADLK]


def upgrade_shared_lock(path, barrier):
    with open_descriptor(path) as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_SH)
        barrier.wait()
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
        except OSError as error:
            sys.exit(error.errno)


def test_deadlock_of_many_upgrades_ends_within_seconds(cluster):
    paths = cluster.get_paths("table")[:2] * 8
    barrier = multiprocessing.Barrier(len(paths))
    ranks = [multiprocessing.Process(target=upgrade_shared_lock, args=(path, barrier)) for path in paths]
    start_time = time.monotonic()
    for rank in ranks:
        rank.start()
    for rank in ranks:
        rank.join()
    # One timer takes 0.5 s. A timer for each deadlock would take about 40 s.
    assert time.monotonic() - start_time < 10
    assert sorted(rank.exitcode for rank in ranks) == [0] + [errno.EDEADLK] * (len(ranks) - 1)


@pytest.mark.parametrize("closed_index", [0, 1], ids=["older", "newer"])
def test_close_releases_the_posix_lock_of_another_node_id(cluster, closed_index):
    path, other_path = cluster.get_paths("file")
    with open(path, "wb") as older_file, open_descriptor(other_path) as contender:
        other_path.chmod(0o666)
        look_up_changed_file(cluster, 0, "file", adds_node_id=True)
        with open(path, "ab") as newer_file:
            files = [older_file, newer_file]
            fcntl.lockf(files[1 - closed_index], fcntl.LOCK_EX)
            with expect_error(errno.EAGAIN):
                fcntl.lockf(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
            files[closed_index].close()
            fcntl.lockf(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_interrupted_wait_through_a_closed_descriptor_leaves_other_locks(cluster):
    with (open_descriptor(cluster.mounts[1] / "file") as contender,
          close_descriptor_of_waiter(cluster, contender) as process):
        process.run_statements("signal.pthread_kill(waiter.ident, signal.SIGUSR1)", "waiter.join()",
                               "assert waiter.error == errno.EINTR")
        # The RELEASE request is asynchronous.
        time.sleep(0.5)
        assert is_byte_locked(contender, 100)


@pytest.mark.parametrize("statement", ["pass", "os.dup2(second, first)"], ids=["closed", "reused"])
def test_granted_wait_through_a_closed_descriptor_leaves_no_lock(cluster, statement):
    path, other_path = cluster.get_paths("file")
    with (open_descriptor(other_path) as contender, open_descriptor(path) as shared,
          close_descriptor_of_waiter(cluster, contender, pass_fds=[shared]) as process):
        process.run_statements(statement)
        fcntl.lockf(contender, fcntl.LOCK_UN)
        process.run_statements("waiter.join()", "assert waiter.error == errno.EBADF")
        wait_until(lambda: not is_byte_locked(contender, 0))


@pytest.mark.parametrize(("start", "is_granted"), [
    (50, True), (0, True), pytest.param(0, False, marks=pytest.mark.sanitizer)],
    ids=["disjoint", "overlapping_granted", "overlapping_interrupted"])
def test_wait_through_a_closed_descriptor_leaves_only_the_lock_of_a_second_wait(cluster, start, is_granted):
    with open_descriptor(cluster.mounts[1] / "file") as contender:
        fcntl.lockf(contender, fcntl.LOCK_EX, 1, 50)
        with close_descriptor_of_waiter(cluster, contender) as process:
            start_second_waiter(process, start, 51 - start)
            fcntl.lockf(contender, fcntl.LOCK_UN, 1)
            process.run_statements("first_waiter.join()")
            if start > 0:
                wait_until(lambda: not is_byte_locked(contender, 0))
            if is_granted:
                fcntl.lockf(contender, fcntl.LOCK_UN)
            else:
                process.run_statements("signal.pthread_kill(waiter.ident, signal.SIGUSR1)")
            process.run_statements("waiter.join()")
            # A withdrawal is asynchronous.
            time.sleep(0.5)
            wait_until(lambda: is_byte_locked(contender, 0) == (is_granted and start == 0))
            assert [is_byte_locked(contender, offset) for offset in (50, 100)] == [is_granted, True]


@pytest.mark.parametrize("closed_name", ["first", "duplicate"])
def test_close_that_overtakes_a_lock_request_fails_only_its_own_descriptor(make_cluster, closed_name):
    cluster = make_cluster(nodes=2, lease_duration="60s")
    with open_descriptor(cluster.mounts[1] / "file") as contender, Interpreter(cluster.mounts[0]) as process:
        fcntl.lockf(contender, fcntl.LOCK_EX, 1)
        process.run_statements("first = os.open(f'{root}/file', os.O_RDWR)", "duplicate = os.dup(first)")
        cluster.pause("node-0")
        try:
            process.run_statements(f"exec({WAITER_PROGRAM.replace('time.sleep(2)', '')!r})",
                                   f"closer = threading.Thread(target=os.close, args=[{closed_name}])",
                                   "closer.start()", "time.sleep(0.1)")
        finally:
            cluster.resume("node-0")
        process.run_statements("closer.join()")
        fcntl.lockf(contender, fcntl.LOCK_UN)
        expected_error = errno.EBADF if closed_name == "first" else 0
        process.run_statements("waiter.join()", f"assert waiter.error == {expected_error}")
        wait_until(lambda: is_byte_locked(contender, 0) == (expected_error == 0))


@pytest.mark.parametrize("lock_type", [fcntl.F_WRLCK, fcntl.F_UNLCK], ids=["upgrade", "unlock"])
def test_interrupted_wait_leaves_the_result_of_concurrent_requests(cluster, lock_type):
    with open_descriptor(cluster.mounts[1] / "file") as contender, Interpreter(cluster.mounts[0]) as process:
        fcntl.lockf(contender, fcntl.LOCK_EX, 1, 1)
        process.run_statements(f"exec({RACE_PROGRAM!r})")
        for delay in RACE_DELAYS:
            process.run_statements("set_lock(second, fcntl.F_UNLCK)",
                                   f"race_with_read_lock(first, {delay}, "
                                   f"lambda: set_lock(second, {lock_type}))")
            expected_lock = call_fcntl_lock(contender, fcntl.F_GETLK, fcntl.F_WRLCK, 0, 1)
            process.run_statements("interrupt_wait(second)")
            # A withdrawal is asynchronous.
            time.sleep(0.02)
            assert call_fcntl_lock(contender, fcntl.F_GETLK, fcntl.F_WRLCK, 0, 1) == expected_lock


def test_process_whose_grants_were_released_by_concurrent_closes_is_not_refused(cluster):
    with Interpreter(cluster.mounts[0]) as process:
        process.run_statements(f"exec({RACE_PROGRAM!r})")
        for index, delay in enumerate(RACE_DELAYS * 6):
            with open_descriptor(cluster.mounts[1] / str(index)) as contender:
                process.run_statements(f"first = os.open(f'{{root}}/{index}', os.O_RDWR)",
                                       f"race_with_read_lock(first, {delay}, "
                                       "lambda: os.close(os.dup(first)))")
                if is_byte_locked(contender, 0):
                    process.run_statements("os.close(first)")
        drop_locks_of_first_node(cluster, "expulsion")
        process.run_statements("os.mkdir(f'{root}/directory')")


def test_query_with_f_unlck_returns_only_locks_of_the_description(cluster):
    path, other_path = cluster.get_paths("file")
    with open_descriptor(path) as own, open_descriptor(other_path) as other:
        def find_own_lock(start, length=0):
            return call_fcntl_lock(own, fcntl.F_OFD_GETLK, fcntl.F_UNLCK, start, length)

        call_fcntl_lock(other, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 5)
        try:
            assert find_own_lock(0)[0] == fcntl.F_UNLCK
        except OSError as error:
            assert error.errno == errno.EINVAL
            pytest.skip("F_OFD_GETLK with F_UNLCK needs Linux 6.6")
        call_fcntl_lock(own, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 10, 0)
        call_fcntl_lock(own, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 20, 5)
        assert [find_own_lock(start) for start in (0, 22, 30)] == [
            (fcntl.F_RDLCK, 10, 10), (fcntl.F_WRLCK, 20, 5), (fcntl.F_RDLCK, 25, 0)]
        assert find_own_lock(0, 10)[0] == fcntl.F_UNLCK


def test_interrupted_flock_wait_leaves_a_later_shared_lock_of_its_description(cluster):
    path, other_path = cluster.get_paths("file")
    with open_descriptor(path) as shared, open_descriptor(other_path) as contender:
        fcntl.flock(contender, fcntl.LOCK_SH)
        with subprocess.Popen(["flock", "--exclusive", str(shared)], pass_fds=[shared]) as waiter:
            try:
                wait_until(lambda: "request_wait_answer" in Path(f"/proc/{waiter.pid}/wchan").read_text())
                # Nothing shows when the daemon has registered the request.
                time.sleep(2)
                fcntl.flock(shared, fcntl.LOCK_SH | fcntl.LOCK_NB)
            finally:
                waiter.kill()
        fcntl.flock(contender, fcntl.LOCK_UN)
        # The withdrawal of a request is asynchronous.
        time.sleep(0.5)
        with expect_error(errno.EWOULDBLOCK):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_query_with_f_unlck_fails_for_a_lost_lock(cluster):
    with open_on_failing_node(cluster.mounts[0] / "file") as descriptor:
        call_fcntl_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0, 10)
        drop_locks_of_first_node(cluster, "expulsion")
        with pytest.raises(OSError) as error:
            call_fcntl_lock(descriptor, fcntl.F_OFD_GETLK, fcntl.F_UNLCK, 0, 10)
        if error.value.errno == errno.EINVAL:
            pytest.skip("F_OFD_GETLK with F_UNLCK needs Linux 6.6")
        assert error.value.errno == errno.EIO


def test_process_whose_lock_was_released_by_a_failed_upgrade_is_not_refused(make_cluster):
    cluster = make_cluster(nodes=2)
    names = [f"lock-{index}" for index in range(16)]
    with Interpreter(cluster.mounts[0]) as process, contextlib.ExitStack() as stack:
        contenders = {name: stack.enter_context(open_descriptor(cluster.mounts[1] / name)) for name in names}
        for contender in contenders.values():
            fcntl.flock(contender, fcntl.LOCK_SH)
        process.run_statements(f"{names=}", f"exec({UPGRADE_PROGRAM!r})")
        cluster.pause(*MANAGERS)
        try:
            # Both requests of a description then wait for the renewal of the lease.
            time.sleep(3.9)
            process.run_statements("for thread in threads: thread.start()")
            time.sleep(0.3)
        finally:
            cluster.resume(*MANAGERS)
        process.run_statements("for thread in threads: thread.join()")
        for name, contender in contenders.items():
            try:
                fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError:
                process.run_statements(f"files[{name!r}].close()")
        drop_locks_of_first_node(cluster, "expulsion")
        assert process.get_error("os.mkdir(f'{root}/directory')") == 0

"""fcntl and flock locks across mounts, also while managers and holders fail."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import json
import os
import queue
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from fault_support import get_leader
from harness import open_descriptor, run_concurrently, run_gyrefs, wait_until
from system_calls import call_fcntl_lock, expect_error, open_on_failing_node

LOCK_FAMILIES = ["posix", "ofd", "flock"]
MANAGERS = {"manager-0", "manager-1", "manager-2"}
# Enough files for every token server to serve the locks of some.
FILE_COUNT = 24
# How long a call must stay unanswered to count as waiting.
BLOCKING_TIMEOUT = 0.5
RECOVERY_TIMEOUT = 60
HDF5_READER_COUNT = int(os.environ.get("GYREFS_HDF5_READER_COUNT", 32))
H5F_ACC_RDONLY, H5F_ACC_RDWR, H5F_ACC_TRUNC = 0, 1, 2
HOLDER_PROGRAM = """
import fcntl, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: sys.exit(3))
file = open(sys.argv[1], "r+")
print("requested", flush=True)
getattr(fcntl, sys.argv[2])(file, fcntl.LOCK_EX)
print("granted", flush=True)
signal.pause()
"""


def set_lock(family, descriptor, lock_type, should_wait=False):
    """Locks or unlocks the whole file. A conflict raises BlockingIOError unless `should_wait`."""
    if family == "flock":
        operations = {fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX,
                      fcntl.F_UNLCK: fcntl.LOCK_UN}
        fcntl.flock(descriptor, operations[lock_type] | (0 if should_wait else fcntl.LOCK_NB))
    else:
        commands = {"posix": (fcntl.F_SETLK, fcntl.F_SETLKW), "ofd": (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)}
        call_fcntl_lock(descriptor, commands[family][should_wait], lock_type)


def is_blocked(future):
    return not concurrent.futures.wait([future], BLOCKING_TIMEOUT).done


@pytest.fixture
def executor():
    pool = concurrent.futures.ThreadPoolExecutor(4 * FILE_COUNT)
    yield pool
    pool.shutdown(wait=False)


@pytest.fixture
def open_on_each_mount(cluster):
    """Returns a function that opens one name through every mount, until the end of the test."""
    with contextlib.ExitStack() as stack:
        yield lambda name: [stack.enter_context(open_on_failing_node(path))
                            for path in cluster.get_paths(name)]


@pytest.mark.sanitizer
@pytest.mark.parametrize("family", LOCK_FAMILIES)
def test_conflicting_lock_is_refused_until_the_release(open_on_each_mount, family):
    first, second, third, _ = open_on_each_mount("file")
    set_lock(family, first, fcntl.F_WRLCK)
    for lock_type in (fcntl.F_RDLCK, fcntl.F_WRLCK):
        with expect_error(errno.EWOULDBLOCK):
            set_lock(family, second, lock_type)
    set_lock(family, first, fcntl.F_RDLCK)
    set_lock(family, second, fcntl.F_RDLCK)
    set_lock(family, first, fcntl.F_UNLCK)
    with expect_error(errno.EWOULDBLOCK):
        set_lock(family, third, fcntl.F_WRLCK)
    set_lock(family, second, fcntl.F_UNLCK)
    set_lock(family, third, fcntl.F_WRLCK)


def test_byte_ranges_split_and_only_fcntl_families_conflict(open_on_each_mount):
    holder, contender, *_ = open_on_each_mount("file")
    call_fcntl_lock(holder, fcntl.F_SETLK, fcntl.F_WRLCK, 100, 100)
    call_fcntl_lock(holder, fcntl.F_SETLK, fcntl.F_UNLCK, 140, 20)
    assert call_fcntl_lock(contender, fcntl.F_OFD_GETLK, fcntl.F_RDLCK, 0, 150) == (fcntl.F_WRLCK, 100, 40)
    assert call_fcntl_lock(contender, fcntl.F_OFD_GETLK, fcntl.F_RDLCK, 150, 0) == (fcntl.F_WRLCK, 160, 40)
    for start, length in ((0, 100), (140, 20), (200, 0)):
        call_fcntl_lock(contender, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, start, length)
    with expect_error(errno.EAGAIN):
        call_fcntl_lock(contender, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 139, 2)
    set_lock("flock", contender, fcntl.F_WRLCK)


@pytest.mark.sanitizer
@pytest.mark.parametrize("family", LOCK_FAMILIES)
def test_locked_increments_are_not_lost(cluster, open_on_each_mount, family):
    def increment_counter(descriptor):
        for _ in range(200):
            set_lock(family, descriptor, fcntl.F_WRLCK, should_wait=True)
            os.pwrite(descriptor, b"%d" % (int(os.pread(descriptor, 16, 0) or 0) + 1), 0)
            set_lock(family, descriptor, fcntl.F_UNLCK)

    run_concurrently([lambda descriptor=descriptor: increment_counter(descriptor)
                      for descriptor in open_on_each_mount("counter")])
    assert (cluster.mounts[0] / "counter").read_bytes() == b"800"


@pytest.mark.parametrize("family", LOCK_FAMILIES)
def test_overlapping_readers_do_not_starve_a_writer(open_on_each_mount, executor, family):
    writer, *readers = open_on_each_mount("file")
    set_lock(family, readers[0], fcntl.F_RDLCK)
    write_request = executor.submit(set_lock, family, writer, fcntl.F_WRLCK, True)
    # Each reader releases its lock only after the next one holds its own, or waits behind the writer.
    for index in range(100):
        read_request = executor.submit(set_lock, family, readers[(index + 1) % 3], fcntl.F_RDLCK, True)
        concurrent.futures.wait([read_request], BLOCKING_TIMEOUT)
        assert not write_request.done()
        set_lock(family, readers[index % 3], fcntl.F_UNLCK)
        concurrent.futures.wait([read_request, write_request], RECOVERY_TIMEOUT,
                                concurrent.futures.FIRST_COMPLETED)
        if write_request.done():
            break
        read_request.result(0)
    write_request.result(0)
    assert not read_request.done()
    set_lock(family, writer, fcntl.F_UNLCK)
    read_request.result(RECOVERY_TIMEOUT)


@pytest.mark.parametrize("function_name", ["lockf", "flock"])
def test_interrupted_waiter_and_killed_holder_leave_no_lock(cluster, open_on_each_mount, function_name):
    def start_holder(path):
        process = subprocess.Popen([sys.executable, "-c", HOLDER_PROGRAM, path, function_name],
                                   stdout=subprocess.PIPE, bufsize=0)
        assert process.stdout.readline() == b"requested\n"
        return process

    descriptor = open_on_each_mount("file")[0]
    paths = cluster.get_paths("file")
    holder = start_holder(paths[1])
    assert holder.stdout.readline() == b"granted\n"
    waiter = start_holder(paths[2])
    with pytest.raises(subprocess.TimeoutExpired):
        waiter.wait(BLOCKING_TIMEOUT)
    waiter.send_signal(signal.SIGUSR1)
    assert (waiter.communicate(timeout=RECOVERY_TIMEOUT)[0], waiter.returncode) == (b"", 3)
    holder.kill()
    holder.communicate()
    getattr(fcntl, function_name)(descriptor, fcntl.LOCK_EX)


def test_hdf5_file_opens_on_other_nodes_directly_after_its_close(make_cluster):
    """HDF5 takes a flock lock without waiting: exclusive for a writer, shared for a reader."""
    cluster = make_cluster(nodes=HDF5_READER_COUNT)
    paths = [bytes(path) for path in cluster.get_paths("file.h5")]
    library = ctypes.CDLL("libhdf5_serial.so.103")
    identifier = ctypes.c_int64
    library.H5Fcreate.restype = library.H5Fopen.restype = identifier
    library.H5Fclose.argtypes = [identifier]

    file = library.H5Fcreate(paths[0], H5F_ACC_TRUNC, identifier(0), identifier(0))
    assert library.H5Fopen(paths[1], H5F_ACC_RDONLY, identifier(0)) < 0, "the writer holds no lock"
    for index in range(1, 200):
        assert library.H5Fclose(file) == 0
        file = library.H5Fopen(paths[index % len(paths)], H5F_ACC_RDWR, identifier(0))
    assert library.H5Fclose(file) == 0
    files = [library.H5Fopen(path, H5F_ACC_RDONLY, identifier(0)) for path in paths]
    assert [library.H5Fclose(file) for file in files] == [0] * len(paths)


def test_locks_of_a_killed_node_are_released(cluster, open_on_each_mount, executor):
    requests = []
    for family in LOCK_FAMILIES:
        holder, waiter, *_ = open_on_each_mount(family)
        set_lock(family, holder, fcntl.F_RDLCK)
        requests.append(executor.submit(set_lock, family, waiter, fcntl.F_WRLCK, True))
    assert all(is_blocked(request) for request in requests)
    cluster.kill("node-0")
    list(concurrent.futures.as_completed(requests, RECOVERY_TIMEOUT))
    assert [request.exception() for request in requests] == [None] * len(requests)


@pytest.mark.sanitizer
def test_expelled_holder_cannot_write_under_its_lost_lock(cluster, open_on_each_mount):
    descriptors = {family: open_on_each_mount(family) for family in LOCK_FAMILIES}
    for family, (holder, *_) in descriptors.items():
        set_lock(family, holder, fcntl.F_WRLCK)
        os.pwrite(holder, b"old", 0)
    cluster.pause("node-0")
    for family, (_, successor, *_) in descriptors.items():
        set_lock(family, successor, fcntl.F_WRLCK, should_wait=True)
        assert os.pread(successor, 3, 0) == b"old"
        os.pwrite(successor, b"new", 0)
    cluster.resume("node-0")
    for family, (holder, successor, *_) in descriptors.items():
        with expect_error(errno.EIO):
            os.pwrite(holder, b"bad", 0)
        wait_until(lambda: cluster.get_stats(0)["expulsion_count"] == 1)
    for family, (holder, *_) in descriptors.items():
        with expect_error(errno.EIO):
            (cluster.mounts[0] / family).read_bytes()
        with expect_error(errno.EIO):
            set_lock(family, holder, fcntl.F_UNLCK)
    for family, (holder, *_) in descriptors.items():
        with open_descriptor(cluster.mounts[0] / family) as reopened:
            with expect_error(errno.EIO):
                os.pwrite(holder, b"bad", 0)
            with expect_error(errno.EWOULDBLOCK):
                set_lock(family, reopened, fcntl.F_WRLCK)
            assert os.pread(reopened, 3, 0) == b"new"


def start_blocked_lock_calls(executor, argument_lists):
    """Submits `set_lock` with each of `argument_lists`. Returns the futures once all wait for a mount."""
    thread_ids = queue.Queue()

    def report_thread_and_set_lock(arguments):
        thread_ids.put(threading.get_native_id())
        set_lock(*arguments)

    futures = [executor.submit(report_thread_and_set_lock, arguments) for arguments in argument_lists]
    for _ in futures:
        path = Path(f"/proc/self/task/{thread_ids.get(timeout=RECOVERY_TIMEOUT)}/wchan")
        wait_until(lambda: "request_wait_answer" in path.read_text())
    return futures


def get_token_server(path):
    return json.loads(run_gyrefs("inspect", path, "--json").stdout)["token_server"]


@pytest.mark.parametrize("victim_role", ["leader", "leader_and_token_server", "token_server"])
def test_locks_and_lock_calls_outlast_a_manager_failover(cluster, open_on_each_mount, executor, victim_role):
    families = [LOCK_FAMILIES[index % len(LOCK_FAMILIES)] for index in range(FILE_COUNT)]
    held_files = [(family, *open_on_each_mount(f"held-{index}")) for index, family in enumerate(families)]
    free_files = [(family, open_on_each_mount(f"free-{index}")[3]) for index, family in enumerate(families)]
    victim = first_leader = get_leader(cluster)
    if victim_role != "leader":
        # The first leader gets no token shard. After a handover, each of the other two serves some.
        cluster.terminate(first_leader)
        # A manager that restarts before the election can win it.
        wait_until(lambda: get_leader(cluster) != first_leader)
        cluster.start(first_leader)
        victim = get_leader(cluster)
        if victim_role == "token_server":
            [victim] = MANAGERS - {first_leader, victim}
        for prefix in ("held", "free"):
            assert victim in (get_token_server(cluster.mounts[0] / f"{prefix}-{index}")
                              for index in range(FILE_COUNT))
    for family, holder, *_ in held_files:
        set_lock(family, holder, fcntl.F_WRLCK)
    waits = start_blocked_lock_calls(executor, [(family, waiter, fcntl.F_WRLCK, True)
                                                for family, _, waiter, *_ in held_files])
    assert is_blocked(waits[-1])

    # These calls do not wait for other locks, but must wait for the recovery: ROMIO aborts on a lock error.
    # While the other managers are stopped, no call can end and the recovery cannot start.
    conflicting_calls = [(family, contender, fcntl.F_RDLCK) for family, _, _, contender, _ in held_files]
    cluster.pause(*MANAGERS - {victim})
    try:
        cluster.kill(victim)
        conflicts = start_blocked_lock_calls(executor, conflicting_calls)
        grants = start_blocked_lock_calls(executor, [(*file, fcntl.F_WRLCK) for file in free_files])
        assert not any(call.done() for call in conflicts + grants)
    finally:
        cluster.resume(*MANAGERS - {victim})
    assert [grant.exception(RECOVERY_TIMEOUT) for grant in grants] == [None] * FILE_COUNT
    assert all(isinstance(conflict.exception(RECOVERY_TIMEOUT), BlockingIOError) for conflict in conflicts)

    # The death of a leader without shards delays lock calls only later, when the other managers' leases end.
    def repeat_lock_calls():
        for conflicting_call, free_file in zip(conflicting_calls, free_files):
            with expect_error(errno.EWOULDBLOCK):
                set_lock(*conflicting_call)
            set_lock(*free_file, fcntl.F_UNLCK)
            set_lock(*free_file, fcntl.F_WRLCK)

    def is_victim_recovered():
        return any(f"recovered {victim} " in log for log in cluster.read_logs().values())

    run_concurrently([lambda: wait_until(is_victim_recovered)], background=[repeat_lock_calls])
    repeat_lock_calls()

    assert not any(wait.done() for wait in waits)
    for (family, holder, *_), wait in zip(held_files, waits):
        os.pwrite(holder, b"data", 0)
        set_lock(family, holder, fcntl.F_UNLCK)
        wait.result(RECOVERY_TIMEOUT)

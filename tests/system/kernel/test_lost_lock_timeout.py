"""After lost_lock_timeout, the daemon terminates the holders of lost locks, and no other process."""

import contextlib
import errno
import fcntl
import os
import select
import signal
import struct
import subprocess
import time

import pytest
from harness import find_agent_launcher_of, open_descriptor, run_gyrefs, wait_until
from known_issue_support import is_successful
from lost_locks_support import (HIDE_STATEMENT, LOCK_STATEMENTS, MAP_STATEMENT, MKDIR_STATEMENT,
                                OPEN_STATEMENT, Interpreter, drop_locks_of_first_node, find_holder_file,
                                is_detached_worker_terminated)

TIMEOUT_SECONDS = 2
INHERITED_LOCK_STATEMENT = "subprocess.check_call(['flock', str(lock)], pass_fds=[lock])"
# Only a thread with a private descriptor table keeps the open file description.
PRIVATE_TABLE_STATEMENT = (
    "import ctypes, signal, threading; CLONE_FILES = 0x400; is_private = threading.Event(); "
    "threading.Thread(target=lambda: [ctypes.CDLL(None).unshare(CLONE_FILES), is_private.set(), "
    "signal.pause()], daemon=True).start(); is_private.wait(); os.close(lock)")
REOPEN_STATEMENT = "os.open(f'{root}/lock', os.O_RDONLY)"
THREAD_CLOSE_STATEMENT = ("import threading; thread = threading.Thread(target=os.close, args=[lock]); "
                          "thread.start(); thread.join()")
# The first child prints the id of its own child. Neither has the locked descriptor.
START_DESCENDANTS_STATEMENT = (
    "child = subprocess.Popen(['sh', '-c', 'sleep 600 & echo $!; wait'], stdout=subprocess.PIPE, "
    "start_new_session=True); print(child.pid, int(child.stdout.readline()), flush=True)")
# The handler closes the lock, and then tries a change until SIGKILL arrives.
CLEANUP_PROGRAM = """
import contextlib, signal, time
def clean_up(*_):
    with contextlib.suppress(OSError):
        os.close(lock)
    print("closed", flush=True)
    while True:
        with contextlib.suppress(OSError):
            os.unlink(f"{root}/journal")
        time.sleep(0.05)
signal.signal(signal.SIGTERM, clean_up)
"""
# Each rank keeps a shared lock on each file until its parent exits.
SHARED_LOCKS_PROGRAM = """
def start_ranks(count, names):
    exit_reader, exit_writer = os.pipe()
    ready_reader, ready_writer = os.pipe()
    for _ in range(count):
        if os.fork() == 0:
            os.close(exit_writer)
            for name in names:
                fcntl.flock(os.open(f"{root}/{name}", os.O_RDONLY), fcntl.LOCK_SH)
            os.close(ready_writer)
            os.read(exit_reader, 1)
            os._exit(0)
    os.close(ready_writer)
    os.read(ready_reader, 1)
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=3, lost_lock_timeout=f"{TIMEOUT_SECONDS}s")


def list_helper_ids(cluster):
    return [cluster.find_supervisor("node-0"), find_agent_launcher_of(cluster.pids["node-0"])]


def has_exited(pidfd):
    return bool(select.select([pidfd], [], [], 0)[0])


@pytest.mark.sanitizer
@pytest.mark.parametrize(("fault", "family"), [("expulsion", "flock"), ("expulsion", "posix"),
                                               ("kill", "ofd"), ("termination", "posix")])
def test_only_the_holder_and_its_descendants_are_terminated(cluster, fault, family):
    root = cluster.mounts[0]
    with contextlib.ExitStack() as stack:
        holder, other_user = (stack.enter_context(Interpreter(root)) for _ in range(2))
        other_mount_user = stack.enter_context(Interpreter(cluster.mounts[2]))
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS[family])
        print(START_DESCENDANTS_STATEMENT, file=holder.process.stdin, flush=True)
        descendant_ids = [int(word) for word in holder.process.stdout.readline().split()]
        pidfds = [os.pidfd_open(process_id) for process_id in descendant_ids]
        for pidfd in pidfds:
            stack.callback(os.close, pidfd)
        other_user.run_statements("os.open(f'{root}/other', os.O_RDWR | os.O_CREAT)",
                                  "os.open(f'{root}/lock', os.O_PATH)")
        if family == "posix":
            other_user.run_statements(OPEN_STATEMENT)
        other_mount_user.run_statements(OPEN_STATEMENT, MAP_STATEMENT)
        drop_locks_of_first_node(cluster, fault)
        helper_ids = list_helper_ids(cluster)

        assert holder.process.wait(60) == -signal.SIGTERM
        wait_until(lambda: all(has_exited(pidfd) for pidfd in pidfds))
        other_user.run_statements(MKDIR_STATEMENT)
        other_mount_user.run_statements("os.write(lock, b'data')")
        assert helper_ids == list_helper_ids(cluster)
        wait_until(lambda: cluster.get_stats(0).get("lost_lock_signal_count", 0) > 0)
        assert cluster.get_stats(0)["lost_lock_signal_count"] <= 3
        wait_until(lambda: any(f"sent SIGTERM to process {holder.process.pid} " in line and "/lock " in line
                               for line in cluster.read_logs()["node-0"].splitlines()))


@pytest.mark.parametrize(("fault", "lock_statement", "reader_statement"), [
    ("expulsion", LOCK_STATEMENTS["flock"], MAP_STATEMENT), ("expulsion", LOCK_STATEMENTS["ofd"], "pass"),
    ("expulsion", INHERITED_LOCK_STATEMENT, "pass"),
    ("kill", LOCK_STATEMENTS["flock"], "pass")], ids=["mapping", "ofd", "exited_locker", "restart"])
def test_reader_of_the_locked_file_is_not_terminated(cluster, fault, lock_statement, reader_statement):
    with Interpreter(cluster.mounts[0]) as holder, Interpreter(cluster.mounts[0]) as reader:
        holder.run_statements(OPEN_STATEMENT, lock_statement)
        reader.run_statements(OPEN_STATEMENT, reader_statement)
        drop_locks_of_first_node(cluster, fault)
        assert holder.process.wait(60) == -signal.SIGTERM
        # The mount serves again once every signalled process has exited.
        wait_until(lambda: reader.get_error(MKDIR_STATEMENT) == 0)


@pytest.mark.parametrize("fault", ["expulsion", "kill"])
def test_holder_with_only_a_mapping_is_terminated(cluster, fault):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"], MAP_STATEMENT, "os.close(lock)")
        drop_locks_of_first_node(cluster, fault)
        assert holder.process.wait(60) == -signal.SIGTERM
    (cluster.mounts[0] / "directory").mkdir()


def test_orphan_with_the_lock_of_an_opener_that_has_reopened_the_file_is_terminated(cluster):
    script = 'exec 9>>"$0"; flock 9; (sleep 600 >/dev/null & echo $!); exec 9>>"$0"; echo; exec cat'
    with subprocess.Popen(["sh", "-c", script, cluster.mounts[0] / "lock"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as shell, contextlib.ExitStack() as stack:
        # This process is a subreaper, and so the parent of the orphan.
        pidfd = os.pidfd_open(int(shell.stdout.readline()))
        stack.callback(os.close, pidfd)
        stack.callback(is_successful, signal.pidfd_send_signal, pidfd, signal.SIGKILL)
        shell.stdout.readline()
        drop_locks_of_first_node(cluster, "kill")
        wait_until(lambda: is_successful(os.mkdir, cluster.mounts[0] / "directory"))
        assert has_exited(pidfd)


@pytest.mark.parametrize("arguments", [
    ("pass", f"os.close(lock); {REOPEN_STATEMENT}", "pass"), ("pass", REOPEN_STATEMENT, "os.close(lock)"),
    (REOPEN_STATEMENT, "pass", "os.close(lock)"), ("pass", THREAD_CLOSE_STATEMENT, "pass", True)],
    ids=["reopen", "late_close", "early_open", "inherited"])
def test_orphan_with_the_lock_of_a_requester_that_has_another_description_is_terminated(cluster, arguments):
    assert is_detached_worker_terminated(cluster, *arguments)


def test_reader_is_spared_after_the_holder_has_read_its_file_by_path(cluster):
    root = cluster.mounts[0]
    with Interpreter(root) as holder, Interpreter(root) as reader:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        reader.run_statements(REOPEN_STATEMENT)
        record = find_holder_file(cluster).read_bytes()
        holder.run_statements(f"os.close({REOPEN_STATEMENT})")
        # The kernel sends the RELEASE after the return of the close.
        wait_until(lambda: find_holder_file(cluster).read_bytes() == record)
        drop_locks_of_first_node(cluster, "kill")
        assert holder.process.wait(60) == -signal.SIGTERM
        # The mount serves again once every signalled process has exited.
        wait_until(lambda: is_successful(os.mkdir, root / "directory"))
    assert reader.process.returncode == 0


def test_holders_of_many_shared_locks_are_terminated(cluster):
    root = cluster.mounts[0]
    names = ["lock", *map(str, range(7))]
    for name in names:
        (root / name).touch()
    with Interpreter(root) as job:
        job.run_statements(f"exec({SHARED_LOCKS_PROGRAM!r})", f"start_ranks(768, {names})")
        cluster.pause("node-0")
        run_gyrefs("node", "expel", cluster.config_path, "node-0")
        for name in names:
            with open_descriptor(cluster.mounts[1] / name) as descriptor:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
        cluster.resume("node-0")
        wait_until(lambda: is_successful(os.mkdir, root / "directory"), timeout=60)
        job.run_statements("assert {os.wait()[1] for _ in range(768)} == {15}")


def test_locker_without_a_visible_descriptor_is_terminated(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"], HIDE_STATEMENT)
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.process.wait(60) == -signal.SIGTERM
    wait_until(lambda: is_successful(os.mkdir, cluster.mounts[0] / "directory"))


@pytest.mark.parametrize(("fault", "lock_statement", "hide_statement"), [
    ("expulsion", INHERITED_LOCK_STATEMENT, HIDE_STATEMENT),
    ("kill", INHERITED_LOCK_STATEMENT, HIDE_STATEMENT), ("kill", LOCK_STATEMENTS["flock"], HIDE_STATEMENT),
    ("kill", LOCK_STATEMENTS["flock"], PRIVATE_TABLE_STATEMENT)],
    ids=["exited_locker", "exited_locker_and_restart", "restart", "private_table"])
def test_hidden_holder_is_terminated(cluster, fault, lock_statement, hide_statement):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, lock_statement, hide_statement)
        drop_locks_of_first_node(cluster, fault)
        assert holder.process.wait(60) == -signal.SIGTERM
    wait_until(lambda: is_successful(os.mkdir, cluster.mounts[0] / "directory"))


@pytest.mark.parametrize("fault", ["expulsion", "kill"])
def test_mount_stays_stopped_until_a_signalled_process_has_exited(cluster, fault):
    (cluster.mounts[1] / "journal").touch()
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"], f"exec({CLEANUP_PROGRAM!r})")
        drop_locks_of_first_node(cluster, fault)
        assert holder.process.stdout.readline() == "closed\n"
        assert holder.process.wait(60) == -signal.SIGKILL
    assert (cluster.mounts[1] / "journal").exists()
    (cluster.mounts[0] / "directory").mkdir()


@pytest.mark.parametrize("is_superblock_recorded", [True, False])
def test_user_of_a_mount_that_has_reused_the_device_number_is_not_terminated(cluster, is_superblock_recorded):
    """The test edits the record, because any mount of the machine can take a free device number first."""
    with Interpreter(cluster.mounts[2]) as unrelated:
        unrelated.run_statements(OPEN_STATEMENT)
        with Interpreter(cluster.mounts[0]) as holder:
            holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
            path = find_holder_file(cluster)
            cluster.kill("node-0")
        _, inode, superblock_id, *fields = struct.unpack("6Q", path.read_bytes())
        path.write_bytes(struct.pack("6Q", cluster.mounts[2].stat().st_dev, inode,
                                     superblock_id if is_superblock_recorded else 0, *fields))
        cluster.start("node-0")
        time.sleep(TIMEOUT_SECONDS + 2)
        unrelated.run_statements("os.write(lock, b'data')")
        if is_superblock_recorded:
            (cluster.mounts[0] / "other").mkdir()
    (cluster.mounts[0] / "directory").mkdir()


def test_process_that_has_released_its_lost_lock_is_not_terminated(make_cluster):
    cluster = make_cluster(nodes=2, lost_lock_timeout="8s")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.get_error("fcntl.flock(lock, fcntl.LOCK_UN)") == errno.EIO
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        time.sleep(11)
        holder.run_statements("os.write(lock, b'data')")


def test_timeout_of_zero_terminates_no_process(make_cluster):
    cluster = make_cluster(nodes=2, lost_lock_timeout="0s")
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["flock"])
        drop_locks_of_first_node(cluster, "kill")
        time.sleep(3)
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO

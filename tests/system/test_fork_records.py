"""The orphan of a lock holder is refused although the daemon has missed the fork of its exited parent."""

import contextlib
import ctypes
import errno
import os
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import MIB, make_command, wait_until
from test_lost_locks import (DAEMONIZE_STATEMENT, LOCK_STATEMENTS, NETLINK_CONNECTOR, OPEN_STATEMENT,
                             Interpreter, drop_locks_of_first_node, skip_without_process_connector)

SYS_PIDFD_GETFD = 438
SO_RCVBUFFORCE = 33
MKDIR_STATEMENT = "os.mkdir(f'{root}/directory')"
FLOCK_COMMAND_STATEMENT = "subprocess.run(['flock', str(lock)], pass_fds=[lock], check=True)"
REPARENT_STATEMENTS = ["parent_id = os.getpid()", DAEMONIZE_STATEMENT,
                       "while os.getppid() == parent_id: os.sched_yield()"]
# The subshell can start its job within one clock tick of its own start. The forks cause a compaction.
SHORT_LOCKER_SCRIPT = """
exec 8<&0 9>"$0/lock"
(flock 9; (read line <&8; touch "$0/new"; echo $?; kill $$) 9>&- &)
for index in $(seq 1200); do (:); done
echo locked; exec sleep 300
"""
# After one line of input, starts a job for `create_in_orphan` without the descriptor $1, and exits.
LATE_ORPHAN_SCRIPT = """
lock=$1; exec 8<&0; read line
(read line <&8; LC_ALL=C touch "$0/new" 2>&1 && echo) {lock}>&- &
"""
# After `continue_in_child`, descendants evaluate the statements of an Interpreter. The parent keeps its
# descriptors until they have exited. `fork_with_id` replaces the wait for a wraparound of the process ids.
FORK_PROGRAM = """
import ctypes, signal
read_end, write_end = os.pipe()
def continue_in_child(fork_result):
    if fork_result:
        os.close(write_end)
        os.wait()
        os.read(read_end, 1)
        os._exit(0)
def fork_with_id(process_id):
    SYS_CLONE3 = 435
    set_tid = ctypes.c_int(process_id)
    arguments = (ctypes.c_uint64 * 10)(0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(set_tid), 1)
    result = ctypes.PyDLL(None, use_errno=True).syscall(SYS_CLONE3, arguments, ctypes.sizeof(arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), f"clone3 failed with set_tid={process_id}")
    return result
"""


@pytest.fixture
def cluster(make_cluster):
    skip_without_process_connector()
    return make_cluster(nodes=2)


def continue_in_orphan(interpreter):
    interpreter.run_statements("parent_id = os.getpid()", DAEMONIZE_STATEMENT)
    wait_until(lambda: interpreter.get_error("os.kill(parent_id, 0)") == errno.ESRCH)


def wait_for_start_times(cluster):
    wait_until(lambda: "read the start times" in cluster.read_logs()["node-0"])


@pytest.mark.parametrize(("fault", "lock_statement", "variant"), [
    pytest.param("expulsion", FLOCK_COMMAND_STATEMENT, "unrecorded", marks=pytest.mark.sanitizer),
    ("expulsion", LOCK_STATEMENTS["flock"], "recorded"), ("kill", LOCK_STATEMENTS["ofd"], "orphaned"),
    ("termination", LOCK_STATEMENTS["flock"], "late_job")],
    ids=["unrecorded", "recorded", "orphaned", "late_job"])
def test_job_of_an_exited_locker_changes_nothing(cluster, fault, lock_statement, variant):
    """Equals `exec 9>lock; (flock 9; job 9>&- &)`. The late job starts after the fault."""
    root = cluster.mounts[0]
    with Interpreter(root, start_new_session=True) as program, Interpreter(root) as other_holder:
        if variant == "recorded":
            other_holder.run_statements("lock = open(f'{root}/other', 'w')", LOCK_STATEMENTS["posix"])
        program.run_statements(OPEN_STATEMENT, f"exec({FORK_PROGRAM!r})", "continue_in_child(os.fork())")
        if variant == "orphaned":
            continue_in_orphan(program)
        # The start times in /proc have a resolution of 10 ms.
        time.sleep(0.02)
        program.run_statements(lock_statement)
        if variant == "late_job":
            drop_locks_of_first_node(cluster, fault)
            wait_for_start_times(cluster)
        if variant == "orphaned":
            # The locker remains a zombie, because this process has adopted it.
            program.run_statements(*REPARENT_STATEMENTS)
        else:
            continue_in_orphan(program)
        program.get_error("os.close(lock)")
        if variant != "late_job":
            drop_locks_of_first_node(cluster, fault)
        assert program.get_error(MKDIR_STATEMENT) == errno.EIO


def test_job_of_a_short_lived_locker_changes_nothing_after_a_compaction(cluster):
    with subprocess.Popen(["sh", "-c", SHORT_LOCKER_SCRIPT, cluster.mounts[0]], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == "locked\n"
        drop_locks_of_first_node(cluster, "termination")
        assert shell.communicate("\n")[0] == "1\n"


def assert_job_of_an_earlier_child_is_refused(cluster, holder):
    holder.run_statements(f"script = {LATE_ORPHAN_SCRIPT!r}",
                          "child = subprocess.Popen(['bash', '-c', script, root, str(lock)], text=True, "
                          "pass_fds=[lock], stdin=subprocess.PIPE, stdout=subprocess.PIPE)",
                          LOCK_STATEMENTS["flock"], "print(file=child.stdin, flush=True)", "child.wait()")
    drop_locks_of_first_node(cluster, "expulsion")
    assert holder.get_error("create_in_orphan(child)") == errno.EIO


@pytest.mark.skipif(not os.path.exists("/proc/thread-self/children"), reason="needs CONFIG_PROC_CHILDREN")
def test_job_of_an_unrecorded_child_that_shares_the_lock_changes_nothing(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements(OPEN_STATEMENT)
        assert_job_of_an_earlier_child_is_refused(cluster, holder)


def test_exit_of_a_lazily_unmounted_daemon_leaves_the_records_of_its_successor(cluster):
    root = cluster.directory / "remounted"
    root.mkdir()
    (cluster.mounts[1] / "lock").touch()
    with contextlib.ExitStack() as stack:
        def start_daemon():
            daemon = stack.enter_context(subprocess.Popen(make_command("mount", cluster.config_path, root)))
            stack.callback(daemon.terminate)
            wait_until((root / "lock").exists)
            return daemon

        first_daemon = start_daemon()
        with Interpreter(root) as former_holder, Interpreter(root) as holder:
            former_holder.run_statements("lock = open(f'{root}/other', 'w')", LOCK_STATEMENTS["posix"],
                                         "os.system('true')")
            subprocess.run(["umount", "--lazy", root], check=True)
            second_daemon = start_daemon()
            holder.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"], "job = start_orphan()")
            former_holder.get_error("lock.close()")
            for daemon in (first_daemon, second_daemon):
                daemon.terminate()
                daemon.wait(60)
            start_daemon()
            assert holder.get_error("create_in_orphan(job)") == errno.EIO


def test_orphan_from_between_the_open_and_the_grant_is_not_refused(cluster):
    with Interpreter(cluster.mounts[0]) as holder:
        holder.run_statements("other = open(f'{root}/other', 'w')", "fcntl.lockf(other, fcntl.LOCK_EX)",
                              OPEN_STATEMENT, "job = start_orphan()", FLOCK_COMMAND_STATEMENT,
                              "other.close()")
        drop_locks_of_first_node(cluster, "expulsion")
        assert holder.get_error(MKDIR_STATEMENT) == errno.EIO
        holder.run_statements("create_in_orphan(job)")


@contextlib.contextmanager
def start_child_with_reused_id(cluster, begin_gap, end_gap):
    """Yields the child of a holder. Between the two callbacks, it got the id of an unrelated process."""
    with Interpreter(cluster.mounts[0], start_new_session=True) as program:
        program.run_statements(OPEN_STATEMENT, LOCK_STATEMENTS["posix"], f"exec({FORK_PROGRAM!r})")
        with Interpreter(cluster.mounts[0]) as unrelated:
            unrelated.run_statements("os.mkdir(f'{root}/unrelated')")
            # The daemon receives the fork event asynchronously.
            time.sleep(0.2)
            begin_gap()
        clone_error = program.get_error(f"continue_in_child(fork_with_id({unrelated.process.pid}))")
        end_gap()
        if clone_error:
            pytest.skip(f"clone3 with set_tid={unrelated.process.pid} failed: {os.strerror(clone_error)}")
        yield program


def copy_connector_socket(process_id):
    pidfd = os.pidfd_open(process_id)
    try:
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(OSError, ValueError):
                if not os.readlink(path).startswith("socket:"):
                    continue
                descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, pidfd, int(path.name), 0)
                with socket.socket(fileno=descriptor) as copy:
                    if (copy.family, copy.proto) == (socket.AF_NETLINK, NETLINK_CONNECTOR):
                        # socket.dup would clear O_NONBLOCK of the daemon.
                        return socket.socket(fileno=os.dup(descriptor))
    finally:
        os.close(pidfd)
    pytest.skip(f"pidfd_getfd returned no connector socket of process_id={process_id}")


def overflow_connector_buffer(cluster):
    """Leaves node-0 paused. The kernel drops its events until it has read the queued ones."""
    with copy_connector_socket(cluster.pids["node-0"]) as connector:
        cluster.pause("node-0")
        # The minimum size replaces 40,000 forks.
        connector.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)
        subprocess.run(["sh", "-c", "for index in $(seq 20); do (:); done"], check=True)
        connector.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 * MIB)


@pytest.mark.parametrize("gap", ["restart", "dropped_events"])
def test_orphan_of_a_child_with_a_reused_id_changes_nothing(cluster, gap):
    callbacks = {"restart": (lambda: cluster.terminate("node-0"), lambda: cluster.start("node-0")),
                 "dropped_events": (lambda: overflow_connector_buffer(cluster),
                                    lambda: cluster.resume("node-0"))}
    with start_child_with_reused_id(cluster, *callbacks[gap]) as child:
        wait_for_start_times(cluster)
        continue_in_orphan(child)
        if gap == "dropped_events":
            drop_locks_of_first_node(cluster, "termination")
        assert child.get_error(MKDIR_STATEMENT) == errno.EIO

"""Helpers that test_fork_records.py shares with other test modules."""

import contextlib
import errno
import os
import signal
import subprocess
import time

import pytest
from harness import wait_until
from lost_locks_support import (DAEMONIZE_STATEMENT, LOCK_STATEMENTS, OPEN_STATEMENT, Interpreter,
                                drop_locks_of_first_node)

MKDIR_STATEMENT = "os.mkdir(f'{root}/directory')"
REPARENT_STATEMENTS = ["parent_id = os.getpid()", DAEMONIZE_STATEMENT,
                       "while os.getppid() == parent_id: os.sched_yield()"]
# `run_job` waits for a line of input, and prints the exit code of `touch`. The forks cause a compaction.
JOB_SCRIPT_TEMPLATE = """
exec 7<&0
run_job() { exec 8<&- 9<&-; echo ready; read line <&7; touch "$0/new"; echo $?; }
%s
for index in $(seq 1200); do (:); done
echo ready; exec sleep 300
"""
requires_proc_children = pytest.mark.skipif(not os.path.exists("/proc/thread-self/children"),
                                            reason="needs CONFIG_PROC_CHILDREN")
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


def continue_in_orphan(interpreter):
    interpreter.run_statements("parent_id = os.getpid()", DAEMONIZE_STATEMENT)
    wait_until(lambda: interpreter.get_error("os.kill(parent_id, 0)") == errno.ESRCH)


def wait_for_start_times(cluster):
    wait_until(lambda: "read the start times" in cluster.read_logs()["node-0"])


def run_job_after_restart(cluster, script):
    """Returns the exit code of the change in `run_job`. `script` gets the mount as $0, and a FIFO as $1."""
    for name in ("lock", "other"):
        (cluster.mounts[0] / name).touch()
    os.mkfifo(fifo_path := cluster.directory / "barrier")
    with subprocess.Popen(["bash", "-c", JOB_SCRIPT_TEMPLATE % script, cluster.mounts[0], fifo_path],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          start_new_session=True) as shell:
        try:
            assert [shell.stdout.readline() for _ in range(2)] == ["ready\n"] * 2
            drop_locks_of_first_node(cluster, "termination")
            wait_for_start_times(cluster)
            print(file=shell.stdin, flush=True)
            return int(shell.stdout.readline())
        finally:
            os.killpg(shell.pid, signal.SIGKILL)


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


def continue_in_orphan_that_shares_the_lock(program):
    """The opener locks the description after the exit of the orphan's parent."""
    program.run_statements(OPEN_STATEMENT, f"exec({FORK_PROGRAM!r})", "holder_id = os.getpid()",
                           "grant_pipe = os.pipe()",
                           f"signal.signal(signal.SIGUSR1, lambda *_: [{LOCK_STATEMENTS['flock']}, "
                           "os.write(grant_pipe[1], b'1')])", "continue_in_child(os.fork())")
    continue_in_orphan(program)
    program.run_statements("os.kill(holder_id, signal.SIGUSR1)", "os.read(grant_pipe[0], 1)")

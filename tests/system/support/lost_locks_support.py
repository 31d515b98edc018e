"""Programs that hold locks, and the faults that take those locks away."""

import contextlib
import fcntl
import json
import os
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import list_children, make_command, open_descriptor, run_gyrefs, wait_until
from known_issue_support import is_successful
from system_calls import call_fcntl_lock, open_on_failing_node

# Evaluates each line of its input, and prints the errno value or 0.
INTERPRETER_PROGRAM = """
import errno, fcntl, os, sqlite3, struct, subprocess, sys
os.umask(0)
root = sys.argv[1]
def lock_description(descriptor):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
def start_orphan(**options):
    script = 'exec 8<&0; (while read line <&8; do LC_ALL=C touch "$0/new" 2>&1 && echo; done) &'
    shell = subprocess.Popen(["sh", "-c", script, root], text=True, stdin=subprocess.PIPE,
                             stdout=subprocess.PIPE, **options)
    shell.wait()
    return shell
def create_in_orphan(shell):
    print(file=shell.stdin, flush=True)
    if (message := shell.stdout.readline()) != os.linesep:
        raise OSError(errno.EIO if "Input/output error" in message else -1, message)
for line in sys.stdin:
    try:
        exec(line)
        print(0, flush=True)
    except (OSError, sqlite3.Error) as error:
        print(getattr(error, "errno", -1), flush=True)
"""
LOCK_STATEMENTS = {"posix": "fcntl.lockf(lock, fcntl.LOCK_EX)", "ofd": "lock_description(lock)",
                   "flock": "fcntl.flock(lock, fcntl.LOCK_EX)"}
OPEN_STATEMENT = "lock = os.open(f'{root}/lock', os.O_RDWR | os.O_CREAT)"
# Only a message in a socket keeps the open file description.
HIDE_STATEMENT = ("import socket; sockets = socket.socketpair(); "
                  "socket.send_fds(sockets[0], [b'x'], [lock]); os.close(lock)")
START_DAEMON_STATEMENT = "daemon = subprocess.Popen(command, stdout=sys.stderr)"
DAEMONIZE_STATEMENT = "if os.fork(): os._exit(0)"
MKDIR_STATEMENT = "os.mkdir(f'{root}/directory')"
# Python's mmap module would keep a duplicate of the descriptor.
MAP_STATEMENT = ("import ctypes, mmap; "
                 "ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, lock, 0)")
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


class Interpreter(contextlib.AbstractContextManager):
    def __init__(self, root, command_prefix=(), **options):
        self.process = subprocess.Popen([*command_prefix, sys.executable, "-c", INTERPRETER_PROGRAM, root],
                                        text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options)

    def __exit__(self, *_):
        self.process.communicate()

    def get_error(self, statement):
        print(statement, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())

    def run_statements(self, *statements):
        assert [self.get_error(statement) for statement in statements] == [0] * len(statements)


def acquire_and_release_locks(path):
    """Takes each kind of lock on `path` that no running node holds."""
    with open_descriptor(path) as descriptor:
        for set_lock in (lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
                         lambda: call_fcntl_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)):
            # The lock server of `path` may learn of a recovery later than the other managers.
            deadline = time.monotonic() + 1
            wait_until(lambda: is_successful(set_lock) or time.monotonic() > deadline)


def find_holder_file(cluster):
    """Returns the path of the holder file of node-0, which must have granted a lock."""
    paths = [Path(os.path.realpath(link)) for link in Path(f"/proc/{cluster.pids['node-0']}/fd").iterdir()]
    [path] = [path for path in paths if path.name.startswith("locks-")]
    return path


def list_member_names(cluster):
    report = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)
    return [member["name"] for member in report["members"]]


@contextlib.contextmanager
def pause_until_recovered(cluster):
    """Enters the block after the recovery of the paused node-0. Afterwards, waits until it has rejoined."""
    cluster.pause("node-0")
    try:
        wait_until(lambda: "node-0" not in list_member_names(cluster))
        yield
    finally:
        cluster.resume("node-0")
    wait_until(lambda: "node-0" in list_member_names(cluster))


def drop_locks_of_first_node(cluster, fault):
    """In an expulsion, node-1 takes the locks of the files in the root directory, so none is reclaimed."""
    if fault == "expulsion":
        with open_on_failing_node(cluster.mounts[0] / "probe") as holder, \
                open_on_failing_node(cluster.mounts[1] / "probe") as waiter:
            os.pwrite(holder, b"0", 0)
            cluster.pause("node-0")
            # The write token moves when node-0 is recovered.
            os.pwrite(waiter, b"1", 0)
            for entry in os.scandir(cluster.mounts[1]):
                if entry.is_file(follow_symlinks=False):
                    acquire_and_release_locks(entry.path)
            cluster.resume("node-0")
            wait_until(lambda: os.path.exists(cluster.mounts[0] / "probe"))
    else:
        cluster.kill("node-0") if fault == "kill" else cluster.terminate("node-0")
        cluster.start("node-0")


def is_detached_worker_terminated(cluster, before_lock, before_kill, after_kill, inherits_file=False):
    """A process locks a file, passes the lock to an orphan, and runs the three statements.

    Returns whether the orphan has exited when the mount serves calls again after a restart of the daemon.
    """
    prefix = ["sh", "-c", 'exec 8>>"$0"; "$@"; exit', cluster.mounts[0] / "lock"] if inherits_file else []
    with Interpreter(cluster.mounts[0], prefix) as requester, contextlib.ExitStack() as stack:
        requester.run_statements(OPEN_STATEMENT, before_lock, LOCK_STATEMENTS["flock"])
        # The test process is a subreaper, and so the parent of the orphan.
        worker_id = requester.get_error("subprocess.call('sleep 600 >/dev/null & echo $!', shell=True, "
                                        "pass_fds=[lock])")
        requester.process.stdout.readline()
        pidfd = os.pidfd_open(worker_id)
        stack.callback(os.close, pidfd)
        stack.callback(is_successful, signal.pidfd_send_signal, pidfd, signal.SIGKILL)
        requester.run_statements(before_kill)
        cluster.kill("node-0")
        requester.get_error(after_kill)
        cluster.start("node-0")
        wait_until(lambda: is_successful(os.mkdir, cluster.mounts[0] / "directory"))
        return bool(select.select([pidfd], [], [], 0)[0])


@contextlib.contextmanager
def mount_in_container(cluster, unshare_option):
    """Yields the first process of a PID namespace with a node, and a function that starts others in it."""
    root = cluster.directory / "contained"
    root.mkdir()
    command = [str(argument) for argument in make_command("mount", cluster.config_path, root)]
    (cluster.mounts[1] / "lock").touch()
    with Interpreter(root, ["unshare", "--pid", "--kill-child", unshare_option]) as container:
        # The following ids are unlikely to be those of related tasks in the initial namespace.
        container.run_statements("os.system('for index in $(seq 300); do (:); done')")
        container.run_statements(f"command = {command!r}", START_DAEMON_STATEMENT)
        wait_until(lambda: container.get_error("os.stat(f'{root}/lock')") == 0)
        [init_pid] = list_children(container.process.pid, "")
        prefix = ["nsenter", "--mount", "--target", str(init_pid)]
        yield container, lambda: Interpreter(root, [*prefix, "--pid", "setsid"])
        container.run_statements("daemon.terminate()", "assert daemon.wait() == 0")

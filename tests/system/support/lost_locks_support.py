"""Helpers that test_lost_locks.py shares with other test modules."""

import contextlib
import errno
import fcntl
import os
import socket
import struct
import subprocess
import sys

import pytest
from harness import list_children, make_command, wait_until
from system_calls import open_on_failing_node

PROC_PID_INIT_INO = 0xEFFFFFFC
NETLINK_CONNECTOR = 11
NLMSG_DONE = 3
CN_IDX_PROC = CN_VAL_PROC = 1
PROC_CN_MCAST_LISTEN, PROC_CN_MCAST_IGNORE = 1, 2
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
START_DAEMON_STATEMENT = "daemon = subprocess.Popen(command, stdout=sys.stderr)"
DAEMONIZE_STATEMENT = "if os.fork(): os._exit(0)"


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


def skip_without_process_connector():
    """Skips the test unless the kernel reports a fork to this process, with the id that it knows."""
    if os.stat("/proc/self/ns/pid").st_ino != PROC_PID_INIT_INO:
        pytest.skip("the process connector needs the initial PID namespace")
    # A nlmsghdr and a cn_msg, which precede the operation.
    header = struct.pack("=IH10xII8xH2x", 40, NLMSG_DONE, CN_IDX_PROC, CN_VAL_PROC, 4)
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_CONNECTOR) as connector:
            connector.bind((0, CN_IDX_PROC))
            connector.send(header + struct.pack("I", PROC_CN_MCAST_LISTEN))
            subprocess.run(["true"], check=True)
            connector.send(header + struct.pack("I", PROC_CN_MCAST_IGNORE))
            connector.recv(1, socket.MSG_DONTWAIT)
    except OSError as error:
        if error.errno != errno.ENOBUFS:
            pytest.skip(f"the process connector is not available: {error}")


def drop_locks_of_first_node(cluster, fault):
    if fault == "expulsion":
        with open_on_failing_node(cluster.mounts[0] / "probe") as holder, \
                open_on_failing_node(cluster.mounts[1] / "probe") as waiter:
            fcntl.flock(holder, fcntl.LOCK_EX)
            cluster.pause("node-0")
            fcntl.flock(waiter, fcntl.LOCK_EX)
            cluster.resume("node-0")
            wait_until(lambda: os.path.exists(cluster.mounts[0] / "probe"))
    else:
        cluster.kill("node-0") if fault == "kill" else cluster.terminate("node-0")
        cluster.start("node-0")


def lock_after_starting_job(holder, family):
    # The start times in /proc have a resolution of 10 ms.
    holder.run_statements("earlier_job = start_orphan()", "os.system('sleep 0.02')", OPEN_STATEMENT,
                          LOCK_STATEMENTS[family])


@contextlib.contextmanager
def start_programs_in_one_group(root):
    with (Interpreter(root, preexec_fn=os.setpgrp) as first,
          Interpreter(root, preexec_fn=lambda: os.setpgid(0, first.process.pid)) as second):
        yield first, second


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
        yield container, lambda options=("--pid", "setsid"): Interpreter(root, [*prefix, *options])
        container.run_statements("daemon.terminate()", "assert daemon.wait() == 0")

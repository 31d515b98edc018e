"""Programs and daemons in their own namespaces."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

from harness import list_children, make_command, wait_until

# Keeps the mount namespace, so that the test sees the mounts.
PID_NAMESPACE_PREFIX = ["unshare", "--pid", "--kill-child"]
# Executes each line of its input, and prints 0 or the errno value.
STATEMENT_RUNNER = """
import fcntl, os, socket, sys
for line in sys.stdin:
    try:
        exec(line)
        print(0, flush=True)
    except OSError as error:
        print(error.errno, flush=True)
"""


class Program(contextlib.AbstractContextManager):
    """A Python interpreter that is started with `command_prefix`, and runs one statement at a time."""

    def __init__(self, command_prefix=()):
        self._socket, self._peer_socket = socket.socketpair()
        self._process = subprocess.Popen([*command_prefix, sys.executable, "-c", STATEMENT_RUNNER], text=True,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                         pass_fds=[self._peer_socket.fileno()])

    def __exit__(self, *_):
        with self._socket, self._peer_socket:
            self._process.communicate()

    def get_error_number(self, statement):
        print(statement, file=self._process.stdin, flush=True)
        return int(self._process.stdout.readline())

    def run_statement(self, statement):
        assert self.get_error_number(statement) == 0, statement

    def copy_descriptor(self, variable_name):
        """Returns a descriptor of the test process for the descriptor that the program has in a variable."""
        self.run_statement(f"socket.send_fds(socket.socket(fileno=os.dup({self._peer_socket.fileno()})), "
                           f"[b'x'], [{variable_name}])")
        return socket.recv_fds(self._socket, 1, 1)[1][0]


@contextlib.contextmanager
def run_node_in_pid_namespace(cluster, *options):
    """Yields the mount point of a node in a new PID namespace, and a Program in the namespaces of that node.

    `options` are further ones of unshare(1).
    """
    mount_point = cluster.directory / "container"
    mount_point.mkdir()
    command = [*PID_NAMESPACE_PREFIX, *options, *make_command("mount", cluster.config_path, mount_point)]
    with subprocess.Popen(command) as launcher:
        wait_until(lambda: list_children(launcher.pid, ""))
        [daemon_pid] = list_children(launcher.pid, "")
        try:
            wait_until(lambda: f" {mount_point} " in Path(f"/proc/{daemon_pid}/mounts").read_text())
            with Program(["nsenter", "--pid", "--mount", f"--target={daemon_pid}"]) as program:
                yield mount_point, program
        finally:
            os.kill(daemon_pid, signal.SIGTERM)
    assert launcher.returncode == 0

"""Programs and daemons in their own namespaces."""

import contextlib
import os
import signal
import socket
import subprocess
from pathlib import Path

from harness import list_children, make_command, wait_until
from lost_locks_support import Interpreter

# Keeps the mount namespace, so that the test sees the mounts.
PID_NAMESPACE_PREFIX = ["unshare", "--pid", "--kill-child"]


class Program(Interpreter):
    """An Interpreter that can pass descriptors to the test process."""

    def __init__(self, command_prefix=()):
        self._socket, self._peer_socket = socket.socketpair()
        super().__init__("/", command_prefix, pass_fds=[self._peer_socket.fileno()])

    def __exit__(self, *exception):
        with self._socket, self._peer_socket:
            super().__exit__(*exception)

    def copy_descriptor(self, variable_name):
        """Returns a copy of the descriptor that the program has in the variable `variable_name`."""
        peer = f"socket.socket(fileno=os.dup({self._peer_socket.fileno()}))"
        self.run_statements("import socket", f"socket.send_fds({peer}, [b'x'], [{variable_name}])")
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

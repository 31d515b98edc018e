"""Helpers that test_hidden_lock_holders.py shares with other test modules."""

import contextlib
import fcntl
import signal
import subprocess

from fork_records_support import MKDIR_STATEMENT
from harness import make_command, wait_until
from lost_locks_support import LOCK_STATEMENTS, OPEN_STATEMENT, mount_in_container
from system_calls import open_on_failing_node

CHANGE_USER_STATEMENT = "os.setresuid(1001, 1001, 1001)"


def expel_daemon(cluster, send_signal, set_lock=fcntl.flock):
    """Pauses the daemon that has locked the file `lock`, until node-1 gets that lock."""
    with open_on_failing_node(cluster.mounts[1] / "lock") as successor:
        send_signal(signal.SIGSTOP)
        try:
            set_lock(successor, fcntl.LOCK_EX)
        finally:
            send_signal(signal.SIGCONT)


def expel_contained_daemon(cluster, container, set_lock=fcntl.flock):
    expel_daemon(cluster, lambda number: container.run_statements(f"daemon.send_signal({number:d})"),
                 set_lock)
    wait_until(lambda: container.get_error("os.stat(f'{root}/lock')") == 0)


@contextlib.contextmanager
def manage_daemons(cluster):
    """Yields a mount point, and a function that starts a daemon on it and returns its Popen."""
    root = cluster.directory / "remounted"
    root.mkdir()
    (cluster.mounts[1] / "lock").touch()
    with contextlib.ExitStack() as stack:
        def start_daemon():
            daemon = stack.enter_context(subprocess.Popen(make_command("mount", cluster.config_path, root)))
            stack.callback(daemon.terminate)
            wait_until((root / "lock").exists)
            return daemon

        yield root, start_daemon


def unmount_lazily(root):
    subprocess.run(["umount", "--lazy", root], check=True)


def get_error_of_another_user(cluster, statements):
    """Returns the errno value of mkdir in a holder without an id, which has run `statements` as user 1001."""
    cluster.mounts[1].chmod(0o777)
    with (mount_in_container(cluster, "--mount") as (container, start_program),
          start_program(options=()) as holder, start_program(options=()) as unrelated):
        change_directory = "os.chdir(root); root = '.'"
        holder.run_statements(change_directory, OPEN_STATEMENT, LOCK_STATEMENTS["flock"],
                              CHANGE_USER_STATEMENT, *statements)
        unrelated.run_statements(change_directory, "os.setresuid(1002, 1002, 1002)")
        expel_contained_daemon(cluster, container)
        unrelated.run_statements("os.mkdir('unrelated')")
        return holder.get_error(MKDIR_STATEMENT)

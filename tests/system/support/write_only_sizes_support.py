"""Helpers that test_write_only_sizes.py shares with other test modules."""

import subprocess
import sys

# Opens one file as argv[1] and argv[2], and becomes untraceable.
UNTRACEABLE_PROLOGUE = """
import ctypes, errno, fcntl, os, sys
PR_SET_DUMPABLE = 4
first, second = (os.open(path, os.O_WRONLY | os.O_CREAT) for path in sys.argv[1:])
assert ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0) == 0
def lock_range(descriptor, *arguments):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, *arguments)
    except OSError as error:
        return error.errno
    return 0
"""


def run_untraceable_program(cluster, program):
    """Returns its exit code."""
    cluster.restart_without_tracing("node-0")
    path, other_path = cluster.get_paths("log")
    # The daemon may trace a process with its own capabilities, until that clears its dumpable flag.
    return subprocess.call(["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace",
                            sys.executable, "-c", program, path, other_path])

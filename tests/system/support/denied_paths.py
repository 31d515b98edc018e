"""Daemons that cannot open some files in /proc, despite their capabilities."""

import os
import subprocess
from pathlib import Path
from unittest import mock

DENIAL_LIBRARY_SOURCE = Path(__file__).parents[1] / "programs/denied_paths.c"


def deny_paths(cluster, pattern):
    """Returns a context manager. The daemons that start in it cannot open the paths that match `pattern`."""
    library_path = cluster.directory / "denied_paths.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, DENIAL_LIBRARY_SOURCE], check=True)
    return mock.patch.dict(os.environ, LD_PRELOAD=str(library_path), DENIED_PATHS=pattern)


def restart_with_denied_paths(cluster, name, pattern):
    cluster.terminate(name)
    with deny_paths(cluster, pattern):
        cluster.start(name)


def restart_without_kernel_stacks(cluster, name):
    """Afterwards the node takes each runnable thread that has a file open to be preempted in splice."""
    restart_with_denied_paths(cluster, name, "*/stack")

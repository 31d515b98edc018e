"""Helpers that test_limited_appends.py shares with other test modules."""

import os
import resource

from directory_moves_support import restart_without_capabilities
from harness import MIB, open_descriptor

APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT


def append_under_limit(descriptor):
    """Appends b"record" under an RLIMIT_FSIZE of 1 MiB. The fstat of a new program would refresh the size."""
    if (writer_pid := os.fork()) == 0:
        try:
            resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB))
            os.write(descriptor, b"record")
        finally:
            os._exit(0)
    os.waitpid(writer_pid, 0)


def check_append_without_capabilities(cluster, access_mode, capabilities):
    restart_without_capabilities(cluster, ["node-0"], capabilities)
    path, other_path = cluster.get_paths("log")
    with open_descriptor(path, access_mode | os.O_APPEND | os.O_CREAT) as descriptor:
        for new_size in (5000, 0):
            os.ftruncate(descriptor, MIB - 1)
            os.truncate(other_path, new_size)
            append_under_limit(descriptor)
            assert other_path.read_bytes() == bytes(new_size) + b"record"

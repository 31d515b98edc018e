"""Helpers that test_limited_appends.py shares with other test modules."""

import os
import resource

from harness import MIB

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

"""Helpers that test_limited_appends.py shares with other test modules."""

import os
import resource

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


def open_and_link_after_remote_truncation(local, remote):
    """Creates the file, and returns a descriptor for appends whose node id the link has superseded."""
    remote.write_bytes(b"record")
    # With S_ISUID, link sends no GETATTR that would correct the size.
    remote.chmod(0o4644)
    with open_descriptor(local, os.O_PATH) as descriptor:
        os.truncate(remote, 0)
        # The cached size is too high, so the reply has a new id.
        os.link(f"/proc/self/fd/{descriptor}", f"{local}.link", src_dir_fd=descriptor, follow_symlinks=True)
        return open(f"/proc/self/fd/{descriptor}", "ab", buffering=0)

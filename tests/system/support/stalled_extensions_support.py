"""Helpers that test_stalled_extensions.py shares with other test modules."""

import os


def read_with_sendfile(descriptor):
    with open(os.memfd_create("output"), "rb", buffering=0) as output:
        try:
            return os.sendfile(output.fileno(), descriptor, 2, 100)
        except OSError as error:
            return -error.errno

"""Helpers that test_buffered_files.py shares with other test modules."""

import json
import os

from harness import KIB

BLOCK_SIZE = 8 * KIB
# With the default, no write is buffered.
WRITE_BUFFER_SIZE = "16MiB"


def write_until_buffered(mount, descriptor):
    """Writes blocks from the file position on until one is buffered, and returns their number."""
    def count_buffered_writes():
        return json.loads(os.getxattr(mount, "system.gyrefs.statistics")).get("buffered_write_count", 0)

    old_count = count_buffered_writes()
    for block_count in range(1, 1000):
        os.write(descriptor, b"b" * BLOCK_SIZE)
        if count_buffered_writes() > old_count:
            return block_count
    raise AssertionError("none of 999 consecutive writes was buffered")

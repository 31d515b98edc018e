"""Open bugs of the space accounting. Each test asserts the promised result."""

import contextlib
import errno
import os

import pytest
from harness import KIB, MIB, open_descriptor


@pytest.mark.xfail(reason="each write takes fresh space", raises=AssertionError, strict=True)
def test_preallocated_range_is_overwritten_on_a_full_file_system(make_cluster):
    mount = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB").mounts[0]
    size = 4 * MIB
    with open_descriptor(mount / "preallocated") as descriptor, open_descriptor(mount / "other") as other:
        os.posix_fallocate(descriptor, 0, size)
        os.pwrite(descriptor, bytes(size), 0)
        os.fsync(descriptor)
        for write_size in (MIB, 128 * KIB):
            with contextlib.suppress(OSError):
                while True:
                    os.write(other, bytes(write_size))
        try:
            result = os.pwrite(descriptor, bytes(size), 0)
        except OSError as error:
            result = errno.errorcode[error.errno]
    assert result == size

"""Keeps the kernel's lock of an inode without a pending FUSE request."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import platform
import select
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from system_calls import LIBC, get_address

SYS_USERFAULTFD = 323 if platform.machine() == "x86_64" else 282
UFFD_API, UFFDIO_API, UFFDIO_REGISTER, UFFDIO_REGISTER_MODE_MISSING = 0xAA, 0xC018AA3F, 0xC020AA00, 1


@contextlib.contextmanager
def hold_inode_lock(descriptor):
    """Blocks an append to `descriptor` in a page fault on its buffer."""
    fault_descriptor = LIBC.syscall(SYS_USERFAULTFD, os.O_CLOEXEC | os.O_NONBLOCK)
    if fault_descriptor < 0:
        pytest.skip("the kernel refuses userfaultfd")
    buffer = (ctypes.c_char * mmap.PAGESIZE).from_buffer(mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE))
    # Closing `faults` lets the append continue.
    with ThreadPoolExecutor(1) as executor, open(fault_descriptor, "rb", buffering=0) as faults:
        fcntl.ioctl(faults, UFFDIO_API, struct.pack("Q16x", UFFD_API))
        fcntl.ioctl(faults, UFFDIO_REGISTER,
                    struct.pack("3Q8x", get_address(buffer), len(buffer), UFFDIO_REGISTER_MODE_MISSING))
        append = executor.submit(os.write, descriptor, buffer)
        assert select.select([faults], [], [], 60)[0]
        yield
    assert append.result() == len(buffer)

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


def block_page_faults(address, size):
    """Returns a file that is readable after a page fault in the range. Closing it lets the fault continue."""
    fault_descriptor = LIBC.syscall(SYS_USERFAULTFD, os.O_CLOEXEC | os.O_NONBLOCK)
    if fault_descriptor < 0:
        pytest.skip("the kernel refuses userfaultfd")
    fcntl.ioctl(fault_descriptor, UFFDIO_API, struct.pack("Q16x", UFFD_API))
    fcntl.ioctl(fault_descriptor, UFFDIO_REGISTER,
                struct.pack("3Q8x", address, size, UFFDIO_REGISTER_MODE_MISSING))
    return open(fault_descriptor, "rb", buffering=0)


@contextlib.contextmanager
def hold_inode_lock(descriptor):
    """Blocks an append to `descriptor` in a page fault on its buffer."""
    buffer = (ctypes.c_char * mmap.PAGESIZE).from_buffer(mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE))
    with ThreadPoolExecutor(1) as executor, block_page_faults(get_address(buffer), len(buffer)) as faults:
        append = executor.submit(os.write, descriptor, buffer)
        assert select.select([faults], [], [], 60)[0]
        yield
    assert append.result() == len(buffer)

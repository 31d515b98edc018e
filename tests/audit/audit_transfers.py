"""The system calls that read a file. Each function takes a descriptor, a length and an offset, like pread."""

import contextlib
import ctypes
import errno
import functools
import mmap
import os
from collections.abc import Callable

from audit_history import CACHED_READ, ShortCountError
from audit_system import system_calls

PIPE_SIZE = 64 << 10
MAPPING_SIZE = 1 << 20
# Of a full FUSE request in the scenario "split-calls", with an unaligned buffer.
MINIMUM_REQUEST_SIZE = 120 << 10
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


def get_count(result: int) -> int:
    """`result` is a byte count or a negated errno value."""
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def check_count(count: int, data: bytes) -> None:
    """The kernel hides the error of a split write's later request. No other count may be short."""
    assert count == len(data) or count >= MINIMUM_REQUEST_SIZE, f"wrote {count} of {len(data)} bytes"
    if count != len(data):
        raise ShortCountError()


def read_directly(read: Callable[[int, int, int], bytes], descriptor: int, length: int, offset: int) -> bytes:
    """The kernel hides the error of a split read's later request, so another call must reveal it."""
    data = read(descriptor, length, offset)
    if MINIMUM_REQUEST_SIZE <= len(data) < length:
        os.pread(descriptor, 1, offset + len(data))
    return data


def read_asynchronously(submit: Callable[..., int], descriptor: int, length: int, offset: int) -> bytes:
    buffer = ctypes.create_string_buffer(length)
    return ctypes.string_at(buffer, get_count(submit(False, descriptor, buffer, length, offset)))


def write_asynchronously(submit: Callable[..., int], descriptor: int, data: bytes, offset: int) -> int:
    buffer = ctypes.create_string_buffer(data, len(data))
    return get_count(submit(True, descriptor, buffer, len(data), offset))


def write_aligned_buffer(descriptor: int, data: bytes, offset: int) -> int:
    """Writes `data` with io_uring from a page-aligned buffer. Returns the count or a negated errno value."""
    buffer = (ctypes.c_char * len(data)).from_buffer(mmap.mmap(-1, len(data), mmap.MAP_PRIVATE))
    ctypes.memmove(buffer, data, len(data))
    return int(system_calls.submit_io_uring(True, descriptor, buffer, len(data), offset))


def read_with_sendfile(descriptor: int, length: int, offset: int) -> bytes:
    with open(os.memfd_create("output"), "rb", buffering=0) as output:
        size = 0
        while size < length and (count := os.sendfile(output.fileno(), descriptor, offset + size,
                                                      length - size)):
            size += count
        return os.pread(output.fileno(), size, 0)


def read_with_splice(descriptor: int, length: int, offset: int) -> bytes:
    reader, writer = os.pipe()
    with open(reader, "rb", buffering=0), open(writer, "wb", buffering=0):
        data = bytearray()
        while len(data) < length and (count := os.splice(
                descriptor, writer, min(length - len(data), PIPE_SIZE), offset + len(data))):
            data += os.read(reader, count)
        return bytes(data)


def read_with_copy(record_call: Callable[[], contextlib.AbstractContextManager[object]], output: int,
                   descriptor: int, length: int, offset: int) -> bytes:
    """`output` is a private file of the same mount. Each system call gets a record from `record_call`."""
    size = 0
    while size < length:
        with record_call():
            count = os.copy_file_range(descriptor, output, length - size, offset + size, size)
        if count == 0:
            break
        size += count
    with record_call():
        return os.pread(output, size, 0)


class Mapping(contextlib.AbstractContextManager["Mapping"]):
    """Unlike mmap.mmap, it calls no fstat, and extends beyond the end of the file."""

    def __init__(self, descriptor: int, flags: int = mmap.MAP_PRIVATE) -> None:
        self._address = LIBC.mmap(None, ctypes.c_size_t(MAPPING_SIZE), mmap.PROT_READ, flags, descriptor,
                                  ctypes.c_long(0))
        if self._address == ctypes.c_void_p(-1).value:
            get_count(-ctypes.get_errno())
        self._reader, self._writer = os.pipe()
        # The offset of the last page that read_file has accessed.
        self.offset = 0

    def __exit__(self, *_: object) -> None:
        LIBC.munmap(ctypes.c_void_p(self._address), ctypes.c_size_t(MAPPING_SIZE))
        os.close(self._reader)
        os.close(self._writer)

    def read_file(self) -> bytes:
        """Returns a file that has no zero byte, and ends within a page. EFAULT stands for SIGBUS."""
        data = bytearray()
        while not data.endswith(b"\0"):
            self.offset = len(data)
            # The kernel copies the page, so a failed page fault sends no signal.
            page = (ctypes.c_char * mmap.PAGESIZE).from_address(self._address + self.offset)
            data += os.read(self._reader, os.write(self._writer, page))
            if len(data) % mmap.PAGESIZE != 0:
                get_count(-errno.EFAULT)
        return bytes(data.rstrip(b"\0"))


ASYNCHRONOUS_CALLS = {"libaio": system_calls.submit_libaio, "io_uring": system_calls.submit_io_uring}
READ_FUNCTIONS: dict[str, Callable[[int, int, int], bytes]] = {
    "pread": functools.partial(read_directly, os.pread), "sendfile": read_with_sendfile,
    "splice": read_with_splice, CACHED_READ: os.pread,
    **{name: functools.partial(read_directly, functools.partial(read_asynchronously, submit))
       for name, submit in ASYNCHRONOUS_CALLS.items()}}
WRITE_FUNCTIONS: dict[str, Callable[[int, bytes, int], int]] = {
    "pwrite": os.pwrite,
    **{name: functools.partial(write_asynchronously, submit) for name, submit in ASYNCHRONOUS_CALLS.items()}}

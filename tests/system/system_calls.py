"""System calls that Python's library lacks: libaio, io_uring, and a thread's file system identity."""

import contextlib
import ctypes
import errno
import fcntl
import os
import platform
import struct

import pytest

LIBC = ctypes.CDLL(None, use_errno=True)
RWF_NOAPPEND = 0x20
UNPRIVILEGED_ID = 65534
AT_FDCWD = -100
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_COLLAPSE_RANGE, FALLOC_FL_ZERO_RANGE = 1, 2, 8, 16

IO_SETUP, IO_DESTROY, IO_SUBMIT, IO_GETEVENTS = {
    "x86_64": (206, 207, 209, 208),
    "aarch64": (0, 1, 2, 4),
}[platform.machine()]
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1
IORING_OP_READ, IORING_OP_WRITE, IORING_OP_FTRUNCATE = 22, 23, 55
# Larger than struct io_uring of any liburing version.
RING_STRUCTURE_SIZE = 1024


def invoke_system_call(*arguments):
    result = LIBC.syscall(*(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments))
    assert result >= 0, os.strerror(ctypes.get_errno())


def get_address(buffer):
    """A `buffer` of None stands for unmapped memory."""
    return 8 if buffer is None else ctypes.addressof(buffer)


def submit_libaio(is_write, descriptor, buffer, size, offset, flags=0):
    """Performs one request, and returns its byte count or its negated errno value."""
    context = ctypes.c_ulong()
    invoke_system_call(IO_SETUP, 1, ctypes.byref(context))
    block = ctypes.create_string_buffer(
        struct.pack("QIIHhIQQq16x", 0, 0, flags, IOCB_CMD_PWRITE if is_write else IOCB_CMD_PREAD, 0,
                    descriptor, get_address(buffer), size, offset))
    invoke_system_call(IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block))))
    event = ctypes.create_string_buffer(32)
    invoke_system_call(IO_GETEVENTS, context, 1, 1, event, None)
    invoke_system_call(IO_DESTROY, context)
    return struct.unpack("QQqq", event.raw)[2]


def submit_ring_entry(opcode, descriptor, offset, address=0, size=0):
    """Performs one io_uring request, and returns its result or its negated errno value."""
    library = ctypes.CDLL("liburing.so.2")
    library.io_uring_get_sqe.restype = ctypes.c_void_p
    ring = ctypes.create_string_buffer(RING_STRUCTURE_SIZE)
    assert library.io_uring_queue_init(1, ring, 0) == 0
    try:
        entry = struct.pack("BBHiQQI36x", opcode, 0, 0, descriptor, offset, address, size)
        ctypes.memmove(library.io_uring_get_sqe(ring), entry, len(entry))
        assert library.io_uring_submit_and_wait(ring, 1) == 1
        completion = ctypes.c_void_p()
        assert library["__io_uring_get_cqe"](ring, ctypes.byref(completion), 0, 1, None) == 0
        return struct.unpack("QiI", ctypes.string_at(completion, 16))[1]
    finally:
        library.io_uring_queue_exit(ring)


def submit_io_uring(is_write, descriptor, buffer, size, offset):
    """Like submit_libaio."""
    opcode = IORING_OP_WRITE if is_write else IORING_OP_READ
    return submit_ring_entry(opcode, descriptor, offset, get_address(buffer), size)


def call_fcntl_lock(descriptor, command, lock_type, start=0, length=0):
    """Returns the type, start and length of the resulting struct flock."""
    request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, start, length, 0)
    result = fcntl.fcntl(descriptor, command, request)
    lock_type, _, start, length, _ = struct.unpack("hhqqi4x", result)
    return lock_type, start, length


@contextlib.contextmanager
def drop_privileges(user_id=UNPRIVILEGED_ID):
    """Makes the calling thread access files as `user_id`, without the capabilities that concern files."""
    LIBC.setfsgid(user_id)
    LIBC.setfsuid(user_id)
    try:
        yield
    finally:
        LIBC.setfsuid(0)
        LIBC.setfsgid(0)


def raise_if_failed(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def rename_with_flags(source, target, flags):
    raise_if_failed(LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags))


def allocate_range(descriptor, mode, offset, length):
    raise_if_failed(LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)))


@contextlib.contextmanager
def expect_error(error_number):
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == error_number


def is_stale(descriptor):
    try:
        os.fstat(descriptor)
    except OSError as error:
        assert error.errno == errno.ESTALE
        return True
    return False


@contextlib.contextmanager
def open_on_failing_node(path, flags=os.O_RDWR | os.O_CREAT):
    """Like open_descriptor, for a node that is killed, expelled or cut off, so that close may fail."""
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)

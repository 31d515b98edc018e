"""System calls that Python's library lacks: libaio, io_uring, and a thread's file system identity."""

import contextlib
import ctypes
import errno
import fcntl
import os
import platform
import stat
import struct

import pytest

LIBC = ctypes.CDLL(None, use_errno=True)
RWF_NOAPPEND = 0x20
UNPRIVILEGED_ID = 65534
AT_FDCWD = -100
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_COLLAPSE_RANGE, FALLOC_FL_ZERO_RANGE = 1, 2, 8, 16

IO_SETUP, IO_DESTROY, IO_SUBMIT, IO_GETEVENTS = {
    "x86_64": (206, 207, 209, 208),
    "aarch64": (0, 1, 2, 4),
}[platform.machine()]
IOCB_CMD_PREAD, IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV = 0, 1, 8
IORING_OP_NOP, IORING_OP_WRITEV, IORING_OP_READ, IORING_OP_WRITE, IORING_OP_FTRUNCATE = 0, 2, 22, 23, 55
IORING_OP_READV = 1
IOSQE_IO_HARDLINK, IOSQE_ASYNC = 8, 16
IORING_OP_READV, IORING_OP_POLL_ADD, IORING_OP_MSG_RING = 1, 6, 40
IORING_SETUP_SQPOLL = 2
# Larger than struct io_uring of any liburing version.
RING_STRUCTURE_SIZE = 1024


def invoke_system_call(*arguments):
    result = LIBC.syscall(*(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments))
    assert result >= 0, os.strerror(ctypes.get_errno())


def get_address(buffer):
    """A `buffer` of None stands for unmapped memory."""
    return 8 if buffer is None else ctypes.addressof(buffer)


def make_vector(buffers):
    """Returns an array of struct iovec."""
    return (ctypes.c_size_t * (2 * len(buffers)))(
        *(value for buffer in buffers for value in (get_address(buffer), len(buffer))))


def make_control_block(opcode, descriptor, buffer, size, offset, flags=0):
    return ctypes.create_string_buffer(
        struct.pack("QIIHhIQQq16x", 0, 0, flags, opcode, 0, descriptor, get_address(buffer), size, offset))


def submit_control_blocks(blocks):
    """Makes one io_submit call, and returns the byte count or the negated errno value of each block."""
    context = ctypes.c_ulong()
    invoke_system_call(IO_SETUP, len(blocks), ctypes.byref(context))
    addresses = (ctypes.c_void_p * len(blocks))(*map(ctypes.addressof, blocks))
    invoke_system_call(IO_SUBMIT, context, len(blocks), addresses)
    events = ctypes.create_string_buffer(32 * len(blocks))
    invoke_system_call(IO_GETEVENTS, context, len(blocks), len(blocks), events, None)
    invoke_system_call(IO_DESTROY, context)
    results = {address: result for _, address, result, _ in struct.iter_unpack("QQqq", events.raw)}
    return [results[address] for address in addresses]


def submit_libaio(is_write, descriptor, buffer, size, offset, flags=0):
    """Performs one request, and returns its byte count or its negated errno value."""
    opcode = IOCB_CMD_PWRITE if is_write else IOCB_CMD_PREAD
    return submit_control_blocks([make_control_block(opcode, descriptor, buffer, size, offset, flags)])[0]


def make_ring_entry(opcode, descriptor, offset, address=0, size=0, flags=0, entry_flags=0):
    """`flags` are RWF_ flags, and `entry_flags` are IOSQE_ flags."""
    return struct.pack("BBHiqQII", opcode, entry_flags, 0, descriptor, offset, address, size, flags)


class Ring(contextlib.AbstractContextManager):
    """An io_uring instance."""

    def __init__(self, entry_count=8, setup_flags=0):
        self.library = ctypes.CDLL("liburing.so.2")
        self.library.io_uring_get_sqe.restype = ctypes.c_void_p
        self.ring = ctypes.create_string_buffer(RING_STRUCTURE_SIZE)
        assert self.library.io_uring_queue_init(entry_count, self.ring, setup_flags) == 0
        self.submitted_count = 0
        self.results = []

    def __exit__(self, *_):
        self.library.io_uring_queue_exit(self.ring)

    def get_descriptor(self):
        # ring_fd follows the two queues and the flags in struct io_uring.
        return struct.unpack_from("i", self.ring, 196)[0]

    def protect_entries(self):
        """Makes the first page of the submission queue entries inaccessible."""
        # Their address is the eighth pointer of struct io_uring.
        entries = ctypes.c_void_p.from_buffer(self.ring, 7 * ctypes.sizeof(ctypes.c_void_p))
        raise_if_failed(LIBC.mprotect(entries, ctypes.c_size_t(1), 0))

    def hide_descriptor(self):
        """Replaces the descriptor. The ring stays registered with the calling thread until that exits."""
        if self.library.io_uring_register_ring_fd(self.ring) != 1:
            pytest.skip("the kernel cannot register the descriptor of a ring")
        with open(os.devnull, "rb") as file:
            os.dup2(file.fileno(), self.get_descriptor(), inheritable=False)

    def queue_entries(self, *entries):
        for entry in entries:
            ctypes.memmove(self.library.io_uring_get_sqe(self.ring),
                           entry + struct.pack("Q24x", self.submitted_count), 64)
            self.submitted_count += 1

    def submit_entries(self, *entries):
        self.queue_entries(*entries)
        assert self.library.io_uring_submit(self.ring) >= 0

    def wait_for_results(self):
        """Returns the result or the negated errno value of each entry since the last call, in order."""
        # The completions stay in the queue, which has room for twice `entry_count` of them.
        count = self.submitted_count
        completions = (ctypes.c_void_p * count)()
        while self.library.io_uring_peek_batch_cqe(self.ring, completions, count) < count:
            self.library.io_uring_submit_and_wait(self.ring, count)
        previous_count = len(self.results)
        self.results = sorted(struct.unpack("Qi", ctypes.string_at(address, 12)) for address in completions)
        return [result for _, result in self.results[previous_count:]]

    def run_entries(self, *entries):
        self.submit_entries(*entries)
        return self.wait_for_results()


def submit_ring_entry(*arguments, **options):
    """Performs one io_uring request with the parameters of make_ring_entry, and returns its result."""
    with Ring() as ring:
        return ring.run_entries(make_ring_entry(*arguments, **options))[0]


def submit_io_uring(is_write, descriptor, buffer, size, offset, flags=0):
    """Like submit_libaio."""
    opcode = IORING_OP_WRITE if is_write else IORING_OP_READ
    return submit_ring_entry(opcode, descriptor, offset, get_address(buffer), size, flags)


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


def get_cached_size(descriptor):
    """Returns the size that the kernel has cached, without a request to the file system."""
    status = ctypes.create_string_buffer(256)
    raise_if_failed(LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status))
    return struct.unpack_from("40xQ", status)[0]


def allocate_range(descriptor, mode, offset, length):
    raise_if_failed(LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)))


@contextlib.contextmanager
def expect_error(error_number):
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == error_number


def is_stale(descriptor):
    """Returns True once the inode of the O_PATH `descriptor` is deleted."""
    try:
        # The last attributes of a deleted directory remain available.
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            os.listxattr(f"/proc/self/fd/{descriptor}")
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

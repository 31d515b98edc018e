"""Ranks that repeat one file system operation each, and verify its result. They cover every FUSE opcode."""

import ctypes
import fcntl
import mmap
import os
import signal
import stat
import time
import traceback
from pathlib import Path

from system_calls import allocate_range, call_fcntl_lock, rename_with_flags

DATA = b"0123456789" * 1000
ITERATION_INTERVAL_SECONDS = 0.02
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 1, 2, 16
RENAME_EXCHANGE = 2


class Rank:
    """Has a directory with one file, and `handle_count` descriptors of the shared file."""

    def __init__(self, directory, shared_path, handle_count):
        directory.mkdir()
        os.chdir(directory)
        Path("file").write_bytes(DATA)
        os.setxattr("file", "user.name", b"value")
        os.symlink("file", "symlink")
        self.directory = os.open(".", os.O_RDONLY)
        self.file = os.open("file", os.O_RDWR)
        self.log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.shared_path = shared_path
        self.shared = [os.open(shared_path, os.O_RDONLY) for _ in range(handle_count)][0]
        self.mapping = mmap.mmap(self.shared, len(DATA), mmap.MAP_PRIVATE, mmap.PROT_READ)
        self.sink = os.memfd_create("sink")
        self.iteration = 0


def read_mapping(rank):
    assert rank.mapping[:] == DATA


def send_file(rank):
    os.lseek(rank.sink, 0, os.SEEK_SET)
    assert os.sendfile(rank.sink, rank.shared, 0, 2 * len(DATA)) == len(DATA)
    assert os.pread(rank.sink, len(DATA), 0) == DATA


def read_file(rank):
    assert os.pread(rank.shared, 2 * len(DATA), 0) == DATA


def seek_to_end(rank):
    assert os.lseek(rank.file, 0, os.SEEK_END) == len(DATA)


def seek_to_hole(rank):
    assert os.lseek(rank.file, 0, os.SEEK_HOLE) == len(DATA)


def get_attributes(rank):
    assert os.fstat(rank.file).st_size == len(DATA)


def open_file(rank):
    with open(rank.shared_path, "rb", buffering=0) as file:
        assert file.seek(0, os.SEEK_END) == len(DATA)


def close_descriptor(rank):
    os.close(os.dup(rank.file))


def list_directory(rank):
    assert sorted(os.listdir(rank.directory)) == sorted(os.listdir()) == ["file", "log", "symlink"]


def read_symlink(rank):
    assert os.readlink("symlink") == "file"


def get_extended_attribute(rank):
    assert os.getxattr(rank.file, "user.name") == b"value"


def list_extended_attributes(rank):
    assert os.listxattr(rank.file) == ["user.name"]


def get_space_usage(rank):
    assert os.fstatvfs(rank.file).f_blocks > 0


def overwrite_file(rank):
    data = b"%10d" % rank.iteration
    assert os.pwrite(rank.file, data, 0) == len(data)
    assert os.pread(rank.file, len(data), 0) == data


def append_record(rank):
    assert os.write(rank.log, b"record") == len(b"record")
    assert os.fstat(rank.log).st_size == len(b"record") * (rank.iteration + 1)


def synchronize_file(rank):
    os.fsync(rank.file)
    os.fsync(rank.directory)


def truncate_file(rank):
    os.ftruncate(rank.file, rank.iteration % 7)
    assert os.lseek(rank.file, 0, os.SEEK_END) == rank.iteration % 7


def change_mode(rank):
    mode = 0o600 + rank.iteration % 8
    os.fchmod(rank.file, mode)
    assert stat.S_IMODE(os.fstat(rank.file).st_mode) == mode


def extend_file(rank):
    allocate_range(rank.file, 0, len(DATA), rank.iteration + 1)
    assert os.lseek(rank.file, 0, os.SEEK_END) == len(DATA) + rank.iteration + 1


def punch_hole(rank):
    allocate_range(rank.file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, 2)
    assert os.pread(rank.file, 4, 0) == b"0\0\0" + b"3"


def zero_range(rank):
    allocate_range(rank.file, FALLOC_FL_ZERO_RANGE, 1, 2)
    assert os.pread(rank.file, 4, 0) == b"0\0\0" + b"3"


def copy_range(rank):
    assert os.copy_file_range(rank.shared, rank.file, 2 * len(DATA), 0, 0) == len(DATA)


def change_extended_attribute(rank):
    os.setxattr(rank.file, "user.other", b"value", os.XATTR_CREATE)
    os.removexattr(rank.file, "user.other")


def create_file(_rank):
    os.close(os.open("new", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
    os.unlink("new")


def create_fifo(_rank):
    os.mkfifo("new")
    os.unlink("new")


def create_directory(_rank):
    os.mkdir("new")
    os.rmdir("new")


def create_symlink(_rank):
    os.symlink("file", "new")
    os.unlink("new")


def create_link(_rank):
    os.link("file", "new")
    os.unlink("new")


def rename_file(_rank):
    os.rename("file", "new")
    os.rename("new", "file")


def exchange_files(rank):
    rename_with_flags(Path("file"), Path("log"), RENAME_EXCHANGE)
    assert os.stat("log").st_size == (len(DATA) if rank.iteration % 2 == 0 else 0)


def lock_file(rank):
    fcntl.flock(rank.file, fcntl.LOCK_EX)
    fcntl.flock(rank.file, fcntl.LOCK_UN)


def lock_range(rank):
    call_fcntl_lock(rank.file, fcntl.F_SETLK, fcntl.F_WRLCK)
    call_fcntl_lock(rank.file, fcntl.F_SETLK, fcntl.F_UNLCK)


def query_lock(rank):
    assert call_fcntl_lock(rank.file, fcntl.F_GETLK, fcntl.F_WRLCK)[0] == fcntl.F_UNLCK


OPERATIONS = [read_mapping, send_file, read_file, seek_to_end, seek_to_hole, get_attributes, open_file,
              close_descriptor, list_directory, read_symlink, get_extended_attribute,
              list_extended_attributes, get_space_usage, overwrite_file, append_record, synchronize_file,
              truncate_file, change_mode, extend_file, punch_hole, zero_range, copy_range,
              change_extended_attribute, create_file, create_fifo, create_directory, create_symlink,
              create_link, rename_file, exchange_files, lock_file, lock_range, query_lock]


class RankGroup:
    """Runs one process for each of `operations` during a `with` block."""

    def __init__(self, mount, operations, handle_count):
        shared_path = mount / "shared"
        shared_path.write_bytes(DATA)
        self._iteration_counts = (ctypes.c_long * len(operations)).from_buffer(
            mmap.mmap(-1, ctypes.sizeof(ctypes.c_long) * len(operations)))
        self._operations_by_pid = {}
        for index, operation in enumerate(operations):
            if (pid := os.fork()) == 0:
                try:
                    self._run_rank(index, operation, Rank(mount / f"rank-{index}", shared_path, handle_count))
                except BaseException:
                    traceback.print_exc()
                finally:
                    os._exit(1)
            self._operations_by_pid[pid] = operation

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for pid in self._operations_by_pid:
            os.kill(pid, signal.SIGKILL)
        for pid in self._operations_by_pid:
            os.waitpid(pid, 0)

    def get_iteration_counts(self):
        return list(self._iteration_counts)

    def have_advanced(self, previous_counts):
        """True if each rank has finished an iteration since `previous_counts`. No rank may have exited."""
        for pid, operation in self._operations_by_pid.items():
            exit_status = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            assert exit_status is None, f"the rank of {operation.__name__} has ended: {exit_status}"
        return all(count > previous for count, previous in zip(self._iteration_counts, previous_counts))

    def _run_rank(self, index, operation, rank):
        while True:
            operation(rank)
            self._iteration_counts[index] = rank.iteration = rank.iteration + 1
            time.sleep(ITERATION_INTERVAL_SECONDS)

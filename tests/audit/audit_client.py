"""The workloads. Each client is one process that makes plain POSIX calls on one mount."""

import contextlib
import errno
import fcntl
import functools
import itertools
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from audit_content import (decode_archive, decode_log, decode_record, draw_size, get_boundaries, make_archive,
                           make_record)
from audit_history import CORRUPT_VALUE, LOCKED_APPEND, SEVERAL_CALLS, SPLIT_RING_READ, Recorder
from audit_transfers import READ_FUNCTIONS, WRITE_FUNCTIONS, check_count, read_with_copy

# The growing files are replaced this often during a run, so that they grow throughout it.
GENERATION_COUNT = 24
OVERWRITTEN_FILES = ["small-0", "small-1", "large-0", "large-1"]
PUBLISHED_FILES = ["published-0", "published-1"]
ARCHIVE_FILES = [f"archive-{number}" for number in range(48)]
LOG_READ_SIZE = 8 << 20
PUBLISHED_READ_SIZE = 9 << 20
CREATION_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


@dataclass
class Schedule:
    seed: int
    start: float
    duration: float
    node_count: int
    single_request_size: int

    def get_progress(self) -> float:
        """Returns the generation number plus the elapsed fraction of that generation."""
        return min((time.monotonic() - self.start) / self.duration, 0.9999) * GENERATION_COUNT


def list_resized_files(node_count: int) -> list[str]:
    return [f"resized-{kind}-{index}" for kind in ("busy", "idle") for index in range(node_count)]


def list_files() -> list[str]:
    growing = [f"{kind}-{number}" for kind in ("checkpoint", "log") for number in range(GENERATION_COUNT)]
    return [*OVERWRITTEN_FILES, *PUBLISHED_FILES, *ARCHIVE_FILES, *growing, "fragmented", "truncated",
            "counter", "huge", "log-idle", "log-locked"]


class Client:
    def __init__(self, index: int, node: str, directory: Path, output_directory: Path, schedule: Schedule):
        self._recorder = Recorder(output_directory / f"{index}.calls", node)
        self._record = self._recorder.record_call
        self._directory = directory
        self._output_directory = output_directory
        self._schedule = schedule
        self._random = random.Random(f"{schedule.seed} {index}")
        self._last_id = (index + 1) * 10**7
        self._descriptors: dict[str, int] = {}
        self._last_append_ids: dict[str, int] = {}
        self._log_offsets: dict[str, int] = {}
        self._created_entries: list[int] = []
        self._used_values: set[int] = set()
        self._node_index = int(node.rsplit("-", 1)[1])
        self._write_method = "pwrite"
        self._copy_file = f"temporary/copy-{index}"

    def create_files(self) -> None:
        for name in ("temporary", "entries"):
            (self._directory / name).mkdir(parents=True)
        for name in list_files() + list_resized_files(self._schedule.node_count):
            (self._directory / name).touch()

    def remove_files(self) -> None:
        shutil.rmtree(self._directory)

    def run_workload(self, workload: Callable[[Self], None]) -> None:
        while time.monotonic() < self._schedule.start + self._schedule.duration:
            try:
                workload(self)
                if self._random.random() < 0.03:
                    self._close_files()
            except OSError as error:
                if error.errno == errno.ENOSPC:
                    self._record_free_space()
                self._close_files()
                time.sleep(0.2)
            # The rare long delay lets tokens and attributes become cached.
            time.sleep(self._random.expovariate(1 if self._random.random() < 0.01 else 100))
        self._close_files()

    def read_all_files(self) -> None:
        """Records "final_pass" only if every read has succeeded."""
        with contextlib.suppress(OSError):
            for file in list_files():
                if file.startswith("log"):
                    while self._read_log(file):
                        pass
                elif file in PUBLISHED_FILES + ARCHIVE_FILES:
                    self._read_published_file(file)
                elif file == "counter":
                    self._read_counter()
                elif file == "truncated":
                    self._read_size(file)
                else:
                    self._read_segments(file, 0, len(get_boundaries(file)) - 1)
                    self._read_size(file)
            self._list_entries()
            with self._record("final_pass", ""):
                pass
        self._close_files()

    def overwrite_segments(self) -> None:
        file = self._random.choices(OVERWRITTEN_FILES, weights=[8, 1, 4, 1])[0]
        self._access_segments(file, self._random.randrange(len(get_boundaries(file)) - 1), 16)

    def overwrite_fragments(self) -> None:
        """Builds a block map of many pages, whose extents are partly overwritten long after their write."""
        self._access_segments("fragmented", self._random.randrange(len(get_boundaries("fragmented")) - 1), 16)

    def overwrite_huge_range(self) -> None:
        """Most calls exceed the largest FUSE request."""
        segment_count = len(get_boundaries("huge")) - 1
        self._access_segments("huge", self._random.randrange(20), segment_count, segment_count // 2)

    def read_hot_segments(self) -> None:
        """Repeats the same large reads, so that block servers send their cache entries without a copy."""
        first = 4 * self._random.randrange(10)
        if self._random.random() < 0.03:
            self._access_segments("large-0", first, 16)
        else:
            self._read_segments("large-0", first, first + 4)

    def write_checkpoint(self, only_writes: bool = False) -> None:
        generation, fraction = divmod(self._schedule.get_progress(), 1)
        file = f"checkpoint-{int(generation)}"
        first = int(fraction * (len(get_boundaries(file)) - 1)) - self._random.randrange(4)
        self._access_segments(file, max(first, 0), 2, only_writes=only_writes)

    def stream_checkpoint(self) -> None:
        """Only two nodes send queries, so the metanode lets the writers retain their time delegations."""
        self.write_checkpoint(only_writes=self._node_index >= 2)

    def append_record(self) -> None:
        file = f"log-{int(self._schedule.get_progress())}"
        choice = self._random.random()
        if choice < 0.6:
            self._append_to_log(file, draw_size(self._random, 300_000 if choice < 0.03 else 1000))
        elif choice < 0.8:
            self._read_log(file)
        else:
            self._read_size(file)

    def append_under_lock(self) -> None:
        file = "log-locked"
        descriptor = self._open_file(file, os.O_APPEND)
        with self._record("lock", file):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        self._append_to_log(file, draw_size(self._random, 1000), LOCKED_APPEND)
        with self._record("unlock", file):
            fcntl.flock(descriptor, fcntl.LOCK_UN)

    def truncate_file(self) -> None:
        """Each truncation sets a unique size, which makes the size a register."""
        if self._random.random() < 0.3:
            descriptor = self._open_file("truncated")
            with self._record("set", "truncated", value=self._create_id()) as call:
                os.ftruncate(descriptor, call.value)
        else:
            self._read_size("truncated")

    def publish_file(self) -> None:
        """Replaces a file by rename, which makes its name a register."""
        file = self._random.choice(PUBLISHED_FILES)
        if self._random.random() < 0.7:
            self._read_published_file(file)
            return
        write_id, directory = self._create_id(), self._open_file(".")
        source = f"temporary/{write_id}"
        data = make_record(file, 0, write_id, draw_size(self._random, 1 << 20))
        with self._open_temporarily(source, CREATION_FLAGS) as descriptor, self._record("prepare", file):
            check_count(os.write(descriptor, data), data)
        with self._record("set", file, value=write_id):
            os.rename(source, file, src_dir_fd=directory, dst_dir_fd=directory)

    def replace_archive(self) -> None:
        """Like publish_file, with files that outlive the delay of widening and have dead extents."""
        file = self._random.choice(ARCHIVE_FILES)
        time.sleep(0.05)
        if self._random.random() < 0.95:
            self._read_published_file(file)
            return
        write_id, directory = self._create_id(), self._open_file(".")
        source = f"temporary/{write_id}"
        try:
            self._write_archive(file, source, make_archive(file, write_id))
        except OSError:
            with contextlib.suppress(FileNotFoundError), self._record("discard", file):
                os.unlink(source, dir_fd=directory)
            raise
        with self._record("set", file, value=write_id):
            os.rename(source, file, src_dir_fd=directory, dst_dir_fd=directory)

    def remove_open_directory(self) -> None:
        """Keeps a directory open for longer than its inode would outlive the removal by any client."""
        parent, path = self._open_file("."), f"temporary/directory-{self._random.randrange(2)}"
        with self._record("make_directory", path), contextlib.suppress(FileExistsError):
            os.mkdir(path, dir_fd=parent)
        with self._record("open", path):
            try:
                descriptor = self._open_path(path, os.O_DIRECTORY)
            except FileNotFoundError:
                return
        try:
            with self._record("remove_directory", path), contextlib.suppress(FileNotFoundError):
                os.rmdir(path, dir_fd=parent)
            time.sleep(self._random.uniform(0, 1))
            with self._record("use_directory", path, method="fstat") as call:
                call.value = os.fstat(descriptor).st_nlink
            with self._record("use_directory", path, method="listdir") as call:
                call.value = len(os.listdir(descriptor))
        finally:
            with self._record("close", path):
                os.close(descriptor)

    def change_entries(self) -> None:
        """All clients compete for the same name with O_EXCL, and unlink some of the names that they won."""
        directory = self._open_file(".")
        choice = self._random.random()
        if choice < 0.02:
            self._list_entries()
        elif choice < 0.1 and self._created_entries:
            name = self._created_entries.pop(self._random.randrange(len(self._created_entries)))
            with self._record("unlink", "entries", value=name):
                os.unlink(f"entries/{name}", dir_fd=directory)
        else:
            name = int(self._schedule.get_progress() * 50)
            with contextlib.suppress(FileExistsError):
                with self._record("create", "entries", value=name):
                    os.close(self._open_path(f"entries/{name}", os.O_CREAT | os.O_EXCL))
                self._created_entries.append(name)

    def fill_metadata(self) -> None:
        """Adds extended attributes until the metadata area is full, and removes their file later."""
        directory, path = self._open_file("."), f"temporary/attributes-{self._node_index}"
        with self._open_temporarily(path, os.O_WRONLY | os.O_CREAT) as descriptor:
            try:
                with self._record("setxattr", path):
                    os.setxattr(descriptor, f"user.{self._create_id()}",
                                self._random.randbytes(draw_size(self._random, 60_000)))
                return
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        time.sleep(self._random.uniform(0, 4))
        if self._random.random() < 0.3:
            with self._record("unlink", path):
                os.unlink(path, dir_fd=directory)

    def increment_counter(self) -> None:
        descriptor = self._open_file("counter")
        with self._record("lock", "counter"):
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
        with self._record("increment", "counter") as call:
            call.value = int.from_bytes(os.pread(descriptor, 8, 0), "little") + 1
            os.pwrite(descriptor, call.value.to_bytes(8, "little"), 0)
        with self._record("unlock", "counter"):
            fcntl.lockf(descriptor, fcntl.LOCK_UN)

    def _append_to_log(self, file: str, size: int, method: str = "") -> None:
        descriptor, write_id = self._open_file(file, os.O_APPEND), self._create_id()
        data = make_record(file, 0, write_id, size)
        # Only appends move the position, so it is 0 for a new descriptor.
        previous_id = self._last_append_ids.get(file, 0) if os.lseek(descriptor, 0, os.SEEK_CUR) else 0
        with self._record("append", file, value=write_id, size=size, previous_append=previous_id,
                          method=method) as call:
            check_count(os.write(descriptor, data), data)
            self._last_append_ids[file] = write_id
            call.position = os.lseek(descriptor, 0, os.SEEK_CUR)
        self._sync_randomly(file)

    @contextlib.contextmanager
    def _open_temporarily(self, path: str, flags: int) -> Iterator[int]:
        """Records each system call by itself, because the limit of P5 applies to each."""
        with self._record("open", path):
            descriptor = self._open_path(path, flags)
        try:
            yield descriptor
        finally:
            with self._record("close", path):
                os.close(descriptor)

    def _write_archive(self, file: str, path: str, pieces: list[bytes]) -> None:
        def write_piece(piece: bytes, offset: int) -> None:
            with self._record("prepare", file):
                assert os.pwrite(descriptor, piece, offset) == len(piece)

        with self._open_temporarily(path, CREATION_FLAGS) as descriptor:
            offsets = [0, *itertools.accumulate(map(len, pieces))]
            if self._random.random() < 0.5:
                with self._record("prepare", file, method="fallocate"):
                    os.posix_fallocate(descriptor, 0, self._random.randint(1, 2 * offsets[-1]))
            for piece, offset in zip([pieces[0][::-1], *pieces[1:], pieces[1]], offsets):
                write_piece(piece, offset)
            with self._record("truncate", path):
                os.ftruncate(descriptor, offsets[-1])
            write_piece(pieces[0], 0)

    def _access_segments(self, file: str, first: int, maximum_count: int, minimum_count: int = 1,
                         only_writes: bool = False) -> None:
        boundaries = get_boundaries(file)
        count = self._random.randint(minimum_count, self._random.randint(minimum_count, maximum_count))
        end = min(first + count, len(boundaries) - 1)
        choice = self._random.random()
        if choice < 0.4 or only_writes:
            descriptor, write_id = self._open_file(file), self._create_id()
            data = b"".join(make_record(file, index, write_id, boundaries[index + 1] - boundaries[index])
                            for index in range(first, end))
            # The checker needs atomic writes, and io_uring is atomic only for each request.
            is_atomic = self._write_method != "io_uring" or len(data) <= self._schedule.single_request_size
            method = self._write_method if is_atomic else "pwrite"
            with self._record("write", file, value=write_id, first=first, values=[write_id] * (end - first),
                              size=boundaries[end], method=method):
                check_count(WRITE_FUNCTIONS[method](descriptor, data, boundaries[first]), data)
            self._sync_randomly(file)
        elif choice < 0.85:
            self._read_segments(file, first, end)
        else:
            self._read_size(file)

    def _read_segments(self, file: str, first: int, end: int, method: str = "pread") -> None:
        descriptor, boundaries = self._open_file(file), get_boundaries(file)
        offset, length = boundaries[first], boundaries[end] - boundaries[first]
        read = self._get_read_function(method)
        if method == "io_uring" and length > self._schedule.single_request_size:
            method = SPLIT_RING_READ
        with self._record("read", file, first=first, method=method) as call:
            data = read(descriptor, length, offset)
            call.verified_size = len(data)
            call.size = offset + len(data) if 0 < len(data) < length else None
            call.values = [
                decode_record(file, index, data[boundaries[index] - offset:boundaries[index + 1] - offset])
                for index in range(first, end)]

    def _read_log(self, file: str, method: str = "pread") -> bool:
        """Reads on from the previous read. Returns whether more records may follow."""
        descriptor, offset = self._open_file(file, os.O_APPEND), self._log_offsets.get(file, 0)
        read = self._get_read_function(method)
        with self._record("tail", file, first=offset, method=method) as call:
            data = read(descriptor, LOG_READ_SIZE, offset)
            call.values, call.verified_size = decode_log(file, data), len(data)
            if len(data) < LOG_READ_SIZE:
                call.size = offset + len(data)
            elif call.values[-1] == CORRUPT_VALUE:
                call.values.pop()
        consumed_size = 0
        for _ in call.values:
            consumed_size += int.from_bytes(data[consumed_size + 8:consumed_size + 12], "little")
        self._log_offsets[file] = offset + consumed_size
        return call.size is None and consumed_size > 0

    def _get_read_function(self, method: str) -> Callable[[int, int, int], bytes]:
        if method == "copy_file_range":
            return functools.partial(read_with_copy, functools.partial(self._record, "copy", self._copy_file),
                                     self._open_file(self._copy_file, os.O_CREAT))
        return READ_FUNCTIONS[method]

    def _read_counter(self) -> None:
        """Records the result that an increment would have, without a write, which could get ENOSPC."""
        descriptor = self._open_file("counter")
        with self._record("final_increment", "counter") as call:
            call.value = int.from_bytes(os.pread(descriptor, 8, 0), "little") + 1

    def _read_size(self, file: str) -> None:
        descriptor = self._open_file(file, os.O_APPEND if file.startswith("log") else 0)
        # A seek would move the position that the next append is checked against.
        method = self._random.choice(["", "path", "" if file.startswith("log") else "seek"])
        with self._record("get" if file == "truncated" else "stat", file, method=method) as call:
            if method == "seek":
                call.size = call.value = os.lseek(descriptor, 0, os.SEEK_END)
                return
            status = os.stat(self._get_path(file) if method == "path" else descriptor)
            call.size = call.value = status.st_size
            call.mtime = status.st_mtime_ns

    def _read_published_file(self, file: str) -> None:
        self._open_file(".")
        with (self._record("get", file, method=SEVERAL_CALLS) as call,
              self._open_temporarily(file, os.O_RDONLY) as descriptor, self._record("read_published", file)):
            data = READ_FUNCTIONS["pread"](descriptor, PUBLISHED_READ_SIZE, 0)
            call.value = (decode_archive(file, data) if file in ARCHIVE_FILES
                          else (decode_log(file, data) or [0])[0])
            call.verified_size = len(data)

    def _record_free_space(self) -> None:
        with contextlib.suppress(OSError), self._record("free_space", ".") as call:
            statistics = os.fstatvfs(self._descriptors["."])
            call.value = statistics.f_bavail * statistics.f_frsize

    def _list_entries(self) -> None:
        self._open_file(".")
        with self._record("list", "entries") as call:
            descriptor = self._open_path("entries", os.O_DIRECTORY)
            try:
                call.values = [int(name) for name in os.listdir(descriptor)]
            finally:
                os.close(descriptor)

    def _sync_randomly(self, file: str) -> None:
        if self._random.random() < 0.1:
            with self._record("fsync", file):
                os.fsync(self._descriptors[file])

    def _open_file(self, file: str, flags: int = 0) -> int:
        """Returns a cached descriptor. Paths are relative to ".", so none resolves below a dead mount."""
        if "." not in self._descriptors:
            with self._record("attach", "."):
                self._descriptors["."] = os.open(self._directory, os.O_DIRECTORY)
        if file not in self._descriptors:
            mode = os.O_RDONLY if self._recorder.is_read_only and file != self._copy_file else os.O_RDWR
            with self._record("open", file):
                self._descriptors[file] = self._open_path(file, mode | flags)
        return self._descriptors[file]

    def _get_path(self, relative_path: str) -> str:
        """Returns a path through the descriptor of ".", for the calls that take no directory descriptor."""
        return f"/proc/{os.getpid()}/fd/{self._open_file('.')}/{relative_path}"

    def _open_path(self, path: str, flags: int) -> int:
        return os.open(path, flags, 0o644, dir_fd=self._descriptors["."])

    def _close_files(self) -> None:
        while self._descriptors:
            file, descriptor = self._descriptors.popitem()
            with contextlib.suppress(OSError), self._record("close", file):
                os.close(descriptor)

    def _create_id(self) -> int:
        self._last_id += 1
        return self._last_id

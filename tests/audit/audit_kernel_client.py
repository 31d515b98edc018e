"""The workloads for the calls that the kernel decides from its cached pages, sizes, owners and names."""

import contextlib
import mmap
import os
import time
import zlib
from collections.abc import Callable, Iterator

from audit_client import OVERWRITTEN_FILES, Client, list_resized_files
from audit_content import draw_size, get_boundaries
from audit_history import CORRUPT_VALUE, INITIAL_VALUE
from audit_system import system_calls
from audit_transfers import MAPPING_SIZE, WRITE_FUNCTIONS, Mapping

READ_METHODS = ["sendfile", "splice", "copy_file_range", "libaio", "io_uring"]
MAXIMUM_RESIZED_SIZE = 200_000
# Maps the zero byte to 1, so that every zero in a resized file is a wrong result.
NONZERO_BYTES = bytes([1, *range(1, 256)])
# Longer than a lease, so that an observer outlasts the expulsion of its paused node without a request.
OBSERVATION_TIME = 25
OBSERVATION_INTERVAL = 0.02
CLAIM_COUNT = 600
USER_ID = 4321
PROTECTED_NAMES = ["owner-file", "owner-directory", "mode-file", "mode-directory"]
PARENT_DIRECTORIES = ["moved/left", "moved/right"]


def compute_state_id(data: bytes) -> int:
    """A racing truncation may zero the rest of one page, as on a local disk."""
    if data.count(0) >= mmap.PAGESIZE:
        return CORRUPT_VALUE
    return len(data) << 32 | zlib.crc32(data)


class KernelClient(Client):
    """Its readers keep their descriptors open and avoid stat, which would refresh the kernel's inode."""

    def create_files(self) -> None:
        super().create_files()
        (self._directory / "tasks").mkdir()
        for task in range(CLAIM_COUNT):
            os.mknod(self._directory / "tasks" / str(task))
        for parent in PARENT_DIRECTORIES:
            (self._directory / parent).mkdir(parents=True)
        for index in range(self._schedule.node_count):
            (self._directory / PARENT_DIRECTORIES[0] / f"{index}-{INITIAL_VALUE}/child").mkdir(parents=True)
        for name in PROTECTED_NAMES:
            path = self._directory / name
            if name.endswith("directory"):
                path.mkdir(0o700)
                (path / "file").touch()
            else:
                path.touch(0o600)

    def read_all_files(self) -> None:
        with contextlib.suppress(OSError):
            for file in list_resized_files(self._schedule.node_count):
                self._read_state(file)
                self._read_size(file)
            super().read_all_files()

    def read_with_kernel_size(self) -> None:
        """Reads the files of the other workloads."""
        method, generation = self._random.choice(READ_METHODS), int(self._schedule.get_progress())
        growing_files = [f"checkpoint-{generation}", f"log-{generation}"]
        file = self._random.choice(OVERWRITTEN_FILES + 3 * growing_files)
        if file.startswith("log"):
            self._read_log(file, method)
            return
        segment_count = len(get_boundaries(file)) - 1
        first = (max(int(self._schedule.get_progress() % 1 * segment_count) - 4, 0)
                 if file.startswith("checkpoint") else self._random.randrange(segment_count))
        self._read_segments(file, first, min(first + self._random.randint(1, 8), segment_count), method)

    def overwrite_asynchronously(self) -> None:
        self._write_method = self._random.choice(list(WRITE_FUNCTIONS))
        self._random.choice([self.overwrite_segments, self.write_checkpoint])()

    def resize_file(self) -> None:
        """Each file has one writer, and each state of it is unique, which makes its contents a register."""
        is_idle = self._random.random() < 0.03
        file = f"resized-{'idle' if is_idle else 'busy'}-{self._node_index}"
        descriptor = self._open_file(file)
        old_data = self._read_state(file)
        offset = self._random.choice([len(old_data), self._random.randint(0, len(old_data))])
        data = self._random.randbytes(draw_size(self._random, 100_000)).translate(NONZERO_BYTES)
        is_truncation = self._random.random() < 0.3 or offset + len(data) > MAXIMUM_RESIZED_SIZE
        new_data = old_data[:offset] + (b"" if is_truncation else data + old_data[offset + len(data):])
        if len(new_data) % mmap.PAGESIZE == 0 or compute_state_id(new_data) in self._used_values:
            return
        self._used_values.add(compute_state_id(new_data))
        with self._record("set", file, value=compute_state_id(new_data), first=len(old_data),
                          method="ftruncate" if is_truncation else "pwrite"):
            if is_truncation:
                os.ftruncate(descriptor, offset)
            else:
                assert os.pwrite(descriptor, data, offset) == len(data)
        time.sleep(self._random.uniform(0, 0.1))

    def observe_busy_file(self) -> None:
        self._observe_resized_file("busy", 1)

    def observe_idle_file(self) -> None:
        self._observe_resized_file("idle", OBSERVATION_TIME)

    def observe_read_only(self) -> None:
        """Its descriptors outlive the expulsions of their node."""
        self._recorder.is_read_only = True
        if self._random.random() < 0.7:
            self._observe_resized_file(self._random.choice(["busy", "idle"]), OBSERVATION_TIME)
        else:
            self.follow_idle_log()

    def append_slowly(self) -> None:
        time.sleep(self._random.uniform(0, 3))
        self._append_to_log("log-idle", draw_size(self._random, 10_000))

    def follow_idle_log(self) -> None:
        """Polls at the end of the file, where the kernel answers from its cached size."""
        method = self._random.choice(READ_METHODS)
        for _ in self._repeat_observation(OBSERVATION_TIME):
            self._read_log("log-idle", method)

    def claim_task(self) -> None:
        """All clients rename the same source to the same target at the same time."""
        directory, interval = self._open_file("."), self._schedule.duration / CLAIM_COUNT
        task = int((time.monotonic() - self._schedule.start) / interval) + 1
        time.sleep(max(0, self._schedule.start + task * interval - time.monotonic()))
        if task < CLAIM_COUNT:
            with contextlib.suppress(FileNotFoundError), self._record("claim", "tasks", value=task):
                os.rename(f"tasks/{task}", f"tasks/{task}.claimed", src_dir_fd=directory,
                          dst_dir_fd=directory)

    def move_directory(self) -> None:
        """Each directory has one renamer and unique names, which makes its path a register."""
        directory = self._open_file(".")
        time.sleep(self._random.expovariate(3))
        source = self._find_moved_directory(self._node_index)
        assert source is not None
        value = self._create_id()
        target = f"{self._random.choice(PARENT_DIRECTORIES)}/{self._node_index}-{value}"
        with self._record("set", f"moved-{self._node_index}", value=value):
            os.rename(source, target, src_dir_fd=directory, dst_dir_fd=directory)

    def observe_working_directory(self) -> None:
        index = self._random.randrange(self._schedule.node_count)
        if (path := self._find_moved_directory(index)) is None:
            return
        with self._record("open", path):
            try:
                descriptor = self._open_path(f"{path}/child", os.O_PATH)
            except FileNotFoundError:
                return
            with contextlib.ExitStack() as stack:
                stack.callback(os.close, descriptor)
                os.fchdir(descriptor)
        try:
            for _ in self._repeat_observation(self._random.choice([1, OBSERVATION_TIME])):
                with self._record("get", f"moved-{index}", method="getcwd") as call:
                    call.value = int(os.getcwd().split("/")[-2].split("-")[1])
        finally:
            os.chdir("/")

    def change_permission(self) -> None:
        """Grants or denies USER_ID the access to a file or directory, by its owner or by its mode."""
        name, is_granted = self._random.choice(PROTECTED_NAMES), self._random.random() < 0.5
        directory = self._open_file(".")
        with self._record("permit", name, value=is_granted):
            if name.startswith("owner"):
                os.chown(name, USER_ID if is_granted else 0, -1, dir_fd=directory)
            else:
                os.chmod(name, 0o777 if is_granted else 0o700, dir_fd=directory)
        time.sleep(self._random.expovariate(10))

    def probe_permission(self) -> None:
        name, directory = self._random.choice(PROTECTED_NAMES), self._open_file(".")
        probes: dict[str, Callable[[], object]] = {
            "open": lambda: os.close(self._open_path(name, os.O_RDONLY)),
            "utime": lambda: os.utime(name, dir_fd=directory)}
        if name.endswith("directory"):
            probes["lookup"] = lambda: os.stat(f"{name}/file", dir_fd=directory)
            probes["create"] = lambda: os.mknod(f"{name}/{self._create_id()}", dir_fd=directory)
        elif name.startswith("owner"):
            descriptor = self._open_file(name)
            probes["fchmod"] = lambda: os.fchmod(descriptor, 0o600)
        method = self._random.choice(list(probes))
        with self._record("probe", name, method=method) as call, system_calls.drop_privileges(USER_ID):
            with contextlib.suppress(PermissionError):
                probes[method]()
                call.value = True

    def _observe_resized_file(self, kind: str, duration: float) -> None:
        file = self._random.choice([file for file in list_resized_files(self._schedule.node_count)
                                    if kind in file])
        method = self._random.choice([*READ_METHODS, "mapping", "mapping"])
        descriptor = self._open_file(file)
        if not self._read_state(file):
            return
        if method == "mapping":
            with self._record("map", file):
                mapping = Mapping(descriptor)
            with mapping:
                for _ in self._repeat_observation(duration):
                    self._read_mapping(file, mapping)
        else:
            for _ in self._repeat_observation(duration):
                self._read_state(file, method)
        self._read_size(file)

    def _read_mapping(self, file: str, mapping: Mapping, read_method: str = "pread") -> None:
        try:
            with self._record("get", file, method="mapping") as call:
                try:
                    data = mapping.read_file()
                finally:
                    call.first = mapping.offset
                call.value, call.verified_size = compute_state_id(data), len(data)
        except OSError:
            # This fails too if the cause is a fault of the node.
            self._read_state(file, read_method)

    def _read_state(self, file: str, method: str = "pread") -> bytes:
        descriptor, read = self._open_file(file), self._get_read_function(method)
        with self._record("get", file, method=method) as call:
            data = read(descriptor, MAPPING_SIZE, 0)
            call.value, call.verified_size = compute_state_id(data), len(data)
        return data

    def _repeat_observation(self, duration: float, interval: float = OBSERVATION_INTERVAL) -> Iterator[None]:
        deadline = min(time.monotonic() + duration, self._schedule.start + self._schedule.duration)
        while time.monotonic() < deadline:
            yield
            time.sleep(self._random.uniform(0, interval))

    def _find_moved_directory(self, index: int) -> str | None:
        """Returns None if a rename has raced the search."""
        self._open_file(".")
        for parent in PARENT_DIRECTORIES:
            with self._record("open", parent), contextlib.ExitStack() as stack:
                descriptor = self._open_path(parent, os.O_DIRECTORY)
                stack.callback(os.close, descriptor)
                for name in os.listdir(descriptor):
                    if name.startswith(f"{index}-"):
                        return f"{parent}/{name}"
        return None

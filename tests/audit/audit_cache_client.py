"""The workloads for shared mappings, and for paths that are looked up far more often than they change."""

import errno
import mmap
import os
import time

from audit_client import CREATION_FLAGS, list_resized_files
from audit_history import CACHED_READ, INITIAL_VALUE
from audit_kernel_client import OBSERVATION_TIME, KernelClient
from audit_system import system_calls
from audit_transfers import LIBC, Mapping

POLLED_KINDS = ["truncated", "extended", "replaced", "symlink", "directory"]
POLL_TIME = 4
POLL_INTERVAL = 0.003


def exchange_names(directory: int, first: str, second: str) -> None:
    system_calls.raise_if_failed(LIBC.renameat2(directory, first.encode(), directory, second.encode(),
                                                system_calls.RENAME_EXCHANGE))


class CacheClient(KernelClient):
    """The size of each polled path is a register, which the client of one node changes."""

    def create_files(self) -> None:
        super().create_files()
        for kind in POLLED_KINDS:
            for index in range(self._schedule.node_count):
                path = self._directory / f"polled-{kind}-{index}/parent/file"
                path.parent.mkdir(parents=True)
                with path.open("x") as file:
                    file.truncate(INITIAL_VALUE)

    def resize_closed_file(self) -> None:
        """A shared mapping needs a file without a writer at its `open`."""
        self.resize_file()
        self._close_files()
        time.sleep(self._random.expovariate(3))

    def observe_shared_mapping(self) -> None:
        self._recorder.is_read_only = True
        self._close_files()
        file = self._random.choice(list_resized_files(self._schedule.node_count))
        descriptor = self._open_file(file)
        if not self._read_state(file, CACHED_READ):
            return
        try:
            with self._record("map_shared", file):
                mapping = Mapping(descriptor, mmap.MAP_SHARED)
        except OSError as error:
            if error.errno != errno.ENODEV:
                raise
            return
        with mapping:
            for _ in self._repeat_observation(self._random.choice([1, 3, OBSERVATION_TIME])):
                if self._random.random() < 0.8:
                    self._read_mapping(file, mapping, CACHED_READ)
                else:
                    self._read_state(file, CACHED_READ)

    def change_permission_rarely(self) -> None:
        time.sleep(self._random.uniform(0, 5))
        self.change_permission()

    def change_polled_path(self) -> None:
        time.sleep(self._random.uniform(0, 1))
        kind, value, directory = self._random.choice(POLLED_KINDS), self._create_id(), self._open_file(".")
        file, source = f"polled-{kind}-{self._node_index}", f"temporary/{value}"
        target = f"{file}/parent/file"
        if kind in ("truncated", "extended"):
            with self._open_temporarily(target, os.O_WRONLY) as descriptor:
                with self._record("set", file, value=value, method=kind):
                    if kind == "truncated":
                        os.ftruncate(descriptor, value)
                    else:
                        os.pwrite(descriptor, b"x", value - 1)
            return
        with self._record("prepare", file):
            os.mkdir(source, dir_fd=directory)
            os.symlink(f"../../{source}/file", f"{source}/symlink", dir_fd=directory)
        with self._open_temporarily(f"{source}/file", CREATION_FLAGS) as descriptor:
            with self._record("prepare", file):
                os.ftruncate(descriptor, value)
        with self._record("set", file, value=value, method=kind):
            if kind == "directory":
                exchange_names(directory, source, f"{file}/parent")
            else:
                os.rename(f"{source}/{'symlink' if kind == 'symlink' else 'file'}", target,
                          src_dir_fd=directory, dst_dir_fd=directory)

    def poll_path(self) -> None:
        kind, directory = self._random.choice(POLLED_KINDS), self._open_file(".")
        file = f"polled-{kind}-{self._random.randrange(self._schedule.node_count)}"
        for _ in self._repeat_observation(POLL_TIME, POLL_INTERVAL):
            with self._record("get", file, method="stat") as call:
                call.value = os.stat(f"{file}/parent/file", dir_fd=directory).st_size

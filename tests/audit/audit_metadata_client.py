"""The workloads for metadata pages, for the partitions of a large directory, and for ETXTBSY."""

import contextlib
import errno
import hashlib
import os
import shutil
import subprocess
import time

from audit_content import decode_record, draw_size, make_record
from audit_history import CORRUPT_VALUE, INITIAL_VALUE
from audit_kernel_client import KernelClient

# With long names, the directory has over 100 pages of 4 KiB. The attributes take 2 MB.
CATALOG_FILES = [f"{kind}-{index}" for kind in ("attribute", "link") for index in range(1000)]
ATTRIBUTE_NAME = "user.record"
MAXIMUM_ATTRIBUTE_SIZE = 4000


def get_catalog_name(file: str) -> str:
    return f"{file}-{hashlib.shake_128(file.encode()).hexdigest(100)}"


class MetadataClient(KernelClient):
    """Each file in the directory "catalog" is a register: an extended attribute, or a symbolic link."""

    def create_files(self) -> None:
        super().create_files()
        shutil.copy("/bin/sleep", self._directory / "program")
        (self._directory / "catalog").mkdir()
        for file in CATALOG_FILES:
            path = self._directory / "catalog" / get_catalog_name(file)
            if file.startswith("link"):
                path.symlink_to(str(INITIAL_VALUE))
            else:
                path.touch()
                os.setxattr(path, ATTRIBUTE_NAME, bytes(MAXIMUM_ATTRIBUTE_SIZE // 2))

    def read_all_files(self) -> None:
        with contextlib.suppress(OSError):
            for file in CATALOG_FILES:
                self._read_catalog_file(file)
            self._list_catalog()
            super().read_all_files()

    def access_catalog(self) -> None:
        """A third of the calls go to 20 files, and the others mostly to files in metadata pages."""
        file = self._random.choice(CATALOG_FILES[::self._random.choice([1, 1, 100])])
        choice, path, write_id = self._random.random(), self._get_catalog_path(file), self._create_id()
        if choice < 0.003:
            self._list_catalog()
        elif choice < 0.5:
            self._read_catalog_file(file)
        elif file.startswith("link"):
            source = self._get_path(f"temporary/{write_id}")
            with self._record("prepare", file):
                os.symlink(str(write_id), source)
            with self._record("set", file, value=write_id, method="rename"):
                os.rename(source, path)
        else:
            data = make_record(file, 0, write_id, draw_size(self._random, MAXIMUM_ATTRIBUTE_SIZE))
            with self._record("set", file, value=write_id, method="setxattr"):
                os.setxattr(path, ATTRIBUTE_NAME, data)

    def use_program(self) -> None:
        """Executes a program, or opens it for writing. "use" encloses the attempt, and "hold" its success."""
        method, path = self._random.choice(["execute", "write"]), self._get_path("program")
        time.sleep(self._random.uniform(0, 0.3))
        with self._record("use", "program", method=method) as call, contextlib.ExitStack() as stack:
            try:
                if method == "execute":
                    stack.callback(stack.enter_context(subprocess.Popen([path, "infinity"])).kill)
                else:
                    stack.callback(os.close, os.open(path, os.O_WRONLY))
            except OSError as error:
                if error.errno != errno.ETXTBSY:
                    raise
                return
            call.value = True
            with self._record("hold", "program", method=method):
                time.sleep(self._random.uniform(0, 0.2))

    def _get_catalog_path(self, file: str) -> str:
        return self._get_path(f"catalog/{get_catalog_name(file)}")

    def _read_catalog_file(self, file: str) -> None:
        path, is_link = self._get_catalog_path(file), file.startswith("link")
        with self._record("get", file, method="readlink" if is_link else "getxattr") as call:
            call.value = (int(os.readlink(path)) if is_link
                          else decode_record(file, 0, os.getxattr(path, ATTRIBUTE_NAME)))

    def _list_catalog(self) -> None:
        """The set of names is a register that keeps its initial value."""
        path = self._get_path("catalog")
        with self._record("get", "catalog", method="listdir") as call:
            is_complete = sorted(os.listdir(path)) == sorted(map(get_catalog_name, CATALOG_FILES))
            call.value = INITIAL_VALUE if is_complete else CORRUPT_VALUE

"""Helpers that test_nested_mounts.py shares with other test modules."""

import contextlib
import errno
import functools
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import run_concurrently

MOUNTED_DATA = b"mounted"
RENAME_COUNT = 100


@pytest.fixture
def bind_file(tmp_path):
    """Returns a context manager that creates the file `path`, and mounts one with MOUNTED_DATA on it."""
    source = tmp_path / "source"
    source.write_bytes(MOUNTED_DATA)

    @contextlib.contextmanager
    def mount_on_file(path):
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"covered")
        subprocess.run(["mount", "--bind", source, path], check=True)
        try:
            yield
        finally:
            subprocess.run(["umount", path], stderr=subprocess.DEVNULL)

    return mount_on_file


def bind_file_in_unused_namespace(source, path):
    """Like `bind_file`, in a mount namespace without a process. Returns the open file of that namespace."""
    source.write_bytes(MOUNTED_DATA)
    path.write_bytes(b"covered")
    script = 'mount --bind "$0" "$1" && echo mounted && read line'
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, source, path], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as creator:
        assert creator.stdout.readline() == "mounted\n"
        return open(f"/proc/{creator.pid}/ns/mnt")


def read_in_namespace(namespace, path):
    option = f"--mount=/proc/{os.getpid()}/fd/{namespace.fileno()}"
    return subprocess.check_output(["nsenter", option, "cat", path])


def verify_lookups_during_renames(local, remote, name):
    """A lookup of `name` on `local` gives no other error than ENOENT while `remote` renames it."""
    def rename_directories():
        for index in range(RENAME_COUNT):
            (remote / name).mkdir()
            time.sleep(0.005)
            (remote / name).rename(remote / f"step-{index}")

    assert collect_lookup_errors(rename_directories, [local / name]) <= {errno.ENOENT}


@contextlib.contextmanager
def mount_in_chroot(path):
    """Yields the /proc directory of a process with a private tmpfs at `path`, whose parent is its root."""
    path.mkdir(parents=True)
    script = ("import os, subprocess, sys; path = sys.argv[1];"
              "subprocess.check_call(['mount', '--types', 'tmpfs', 'test', path]);"
              "os.chroot(os.path.dirname(path)); print('mounted', flush=True); sys.stdin.read()")
    with subprocess.Popen(["unshare", "--mount", sys.executable, "-c", script, path], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == "mounted\n"
        yield Path(f"/proc/{process.pid}")


def collect_lookup_errors(function, paths):
    """Calls `function` while one thread polls each of `paths`, and returns the set of their error numbers."""
    error_numbers = set()

    def look_up_path(path):
        try:
            path.stat()
        except OSError as error:
            error_numbers.add(error.errno)

    run_concurrently([function], background=[functools.partial(look_up_path, path) for path in paths])
    return error_numbers


def rename_repeatedly(source, target, round_count):
    for _ in range(round_count):
        source.rename(target)
        target.rename(source)


@contextlib.contextmanager
def mount_tmpfs(path):
    """Mounts a tmpfs on the new directory `path`. Its file "file" contains the name of `path`."""
    path.mkdir()
    subprocess.run(["mount", "--types", "tmpfs", "test", path], check=True)
    try:
        (path / "file").write_text(path.name)
        yield
    finally:
        subprocess.run(["umount", path], stderr=subprocess.DEVNULL)

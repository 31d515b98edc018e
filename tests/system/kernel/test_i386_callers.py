"""/proc shows the system calls of a 32-bit x86 program with other numbers, and with split 64-bit values."""

import contextlib
import errno
import fcntl
import os
import platform
import stat
import subprocess
from pathlib import Path

import pytest
from harness import MIB, open_descriptor
from suspended_sizes_support import SLOW_LINK_SETTINGS, SharedFile, SlowLink
from system_calls import RWF_NOAPPEND, call_fcntl_lock

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="needs an x86 processor")
WRITE, WRITEV, PWRITE64, FTRUNCATE64, FCHOWN32, PWRITEV2 = 4, 146, 181, 194, 207, 379
CLOSE, FSYNC, OPENAT = 6, 118, 295
FCNTL, FCNTL64, F_SETLK64 = 55, 221, 13
VECTOR_COUNT, VECTOR_ELEMENT_SIZE = 1024, 10
MINUS_ONE = 2**32 - 1


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


@pytest.fixture(scope="module")
def call_as_i386(tmp_path_factory):
    """Returns a function that makes a system call on a descriptor. The call must succeed."""
    program = tmp_path_factory.mktemp("programs") / "i386_call"
    subprocess.run(["gcc", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector", "-Wall",
                    "-Werror", "-o", program, Path(__file__).parents[1] / "programs/i386_call.c"], check=True)
    try:
        subprocess.run([program, "1", "0"], check=True)
    except OSError as error:
        assert error.errno == errno.ENOEXEC
        pytest.skip("the kernel runs no 32-bit programs")

    def call_on_descriptor(number, descriptor, *arguments):
        subprocess.run([program, *map(str, (number, descriptor, *arguments))], pass_fds=[descriptor],
                       check=True)

    return call_on_descriptor


def test_write_above_the_request_size_is_one_call(cluster, call_as_i386):
    local, remote = cluster.get_paths("file")
    offset = 2**32 + 5
    with open_descriptor(local) as descriptor, open_descriptor(remote) as remote_descriptor:
        call_as_i386(PWRITE64, descriptor, "b", MIB, 5, 1)
        assert os.pread(remote_descriptor, 2 * MIB, offset - 1) == b"\0" + b"x" * MIB
    assert cluster.get_stats(0)["write_count"] == 1


def test_write_without_large_file_support_ends_below_2_gib(cluster, call_as_i386):
    local, remote = cluster.get_paths("file")
    local.touch()
    max_size = 2**31 - 1
    with open_descriptor(cluster.mounts[0], os.O_RDONLY) as directory:
        # With the standard input closed, the new descriptor is 0.
        call_as_i386(FSYNC, directory, ",", CLOSE, 0, ",", OPENAT, directory, "file", os.O_WRONLY, ",",
                     PWRITE64, 0, "b", MIB, max_size - MIB // 2, 0)
    assert remote.stat().st_size == max_size


def test_vector_with_many_buffers_is_one_call(cluster, call_as_i386):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        call_as_i386(WRITEV, descriptor, "v", VECTOR_COUNT)
    assert remote.read_bytes() == b"x" * VECTOR_COUNT * VECTOR_ELEMENT_SIZE
    assert cluster.get_stats(0)["write_count"] == 1


def test_append_flags_are_obeyed(cluster, call_as_i386):
    local, remote = cluster.get_paths("file")
    record = b"x" * VECTOR_ELEMENT_SIZE
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.truncate(remote, 20)
        call_as_i386(PWRITEV2, descriptor, "v", 1, 0, 0, os.RWF_APPEND)
    assert remote.read_bytes() == bytes(20) + record
    with open_descriptor(local, os.O_WRONLY | os.O_APPEND) as descriptor:
        os.truncate(remote, 40)
        call_as_i386(WRITE, descriptor, "b", 5)
        call_as_i386(PWRITEV2, descriptor, "v", 1, 0, 0, RWF_NOAPPEND)
    assert remote.read_bytes() == record + bytes(10) + record + bytes(10) + record[:5]


def test_attribute_calls_are_recognized(cluster, call_as_i386):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        os.posix_fallocate(descriptor, 0, 1)
        call_as_i386(FTRUNCATE64, descriptor, 5, 1)
        os.fchmod(descriptor, 0o4755)
        call_as_i386(FCHOWN32, descriptor, MINUS_ONE, MINUS_ONE)
    assert (remote.stat().st_size, stat.S_IMODE(remote.stat().st_mode)) == (2**32 + 5, 0o755)


def test_open_without_large_file_support_succeeds_under_the_size_marker(make_cluster, call_as_i386):
    cluster = make_cluster(**SLOW_LINK_SETTINGS)
    with (contextlib.closing(SlowLink(cluster)), contextlib.closing(SharedFile(cluster, "file")) as file,
          open_descriptor(cluster.mounts[1], os.O_RDONLY) as directory):
        file.extend_until_unwatched()
        call_as_i386(OPENAT, directory, "file", os.O_RDONLY)


@pytest.mark.parametrize(("number", "command", "lock"), [
    (FCNTL, fcntl.F_SETLK, "f"), (FCNTL64, F_SETLK64, "F"), (FCNTL64, fcntl.F_OFD_SETLK, "F")])
def test_lock_through_an_inherited_descriptor_uses_the_true_end(cluster, call_as_i386, number, command, lock):
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, open_descriptor(remote) as other:
        os.write(other, bytes(1000))
        call_fcntl_lock(other, fcntl.F_SETLK, fcntl.F_WRLCK, 0, 1000)
        call_fcntl_lock(other, fcntl.F_SETLK, fcntl.F_WRLCK, 1010, 0)
        call_as_i386(number, descriptor, command, lock)

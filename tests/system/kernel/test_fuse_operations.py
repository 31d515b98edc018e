"""Requests whose translation takes more than a call of the file system: writes, creation, modes and locks."""

import contextlib
import ctypes
import errno
import fcntl
import os
import random
import select
import signal
import stat
import subprocess
import threading

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from old_kernel import for_default_and_old_kernel
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, LIBC, RENAME_EXCHANGE, RENAME_NOREPLACE,
                          UNPRIVILEGED_ID, call_fcntl_lock, drop_privileges, expect_error, is_stale)

pytestmark = pytest.mark.sanitizer


def test_write_of_16_mebibytes_is_one_request(cluster):
    data = memoryview(random.Random(1).randbytes(16 * MIB + 1))[1:]
    buffers = [data[offset:offset + 16 * KIB] for offset in range(0, len(data), 16 * KIB)]
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        assert os.write(descriptor, data) == len(data)
        assert os.writev(descriptor, buffers) == len(data)
    assert cluster.get_stats(0)["write_latency"]["count"] == 2
    assert (cluster.mounts[1] / "file").read_bytes() == bytes(data) * 2


def test_concurrent_large_writes_on_one_mount(cluster):
    contents = [random.Random(index).randbytes((index + 1) * 300 * KIB) for index in range(24)]
    run_concurrently([lambda index=index: (cluster.mounts[0] / str(index)).write_bytes(contents[index])
                      for index in range(len(contents))])
    for index, content in enumerate(contents):
        assert (cluster.mounts[1] / str(index)).read_bytes() == content


def test_racing_creation_keeps_the_permission_check(cluster):
    os.chmod(cluster.mounts[0], 0o777)
    barrier = threading.Barrier(len(cluster.mounts))

    def create_files(index):
        opened_names = set()
        with open_descriptor(cluster.mounts[index], os.O_PATH) as directory, drop_privileges(1000 + index):
            for name in map(str, range(100)):
                barrier.wait()
                os.close(os.open(f"public-{name}", os.O_RDONLY | os.O_CREAT, 0o644, dir_fd=directory))
                barrier.wait()
                with contextlib.suppress(PermissionError):
                    os.close(os.open(name, os.O_RDWR | os.O_CREAT, 0o600, dir_fd=directory))
                    opened_names.add(name)
        return opened_names

    results = run_concurrently([lambda index=index: create_files(index) for index in range(barrier.parties)])
    for name in map(str, range(100)):
        opening_users = [1000 + index for index, names in enumerate(results) if name in names]
        assert opening_users == [(cluster.mounts[0] / name).stat().st_uid]
    assert any("probe_create_found_existing_file" in cluster.get_stats(index)
               for index in range(barrier.parties))


def test_lookup_after_estale_retains_its_file_for_a_limited_time(cluster):
    local, remote, *_ = cluster.get_paths("file")
    for expects_retention in [False, True]:
        remote.write_bytes(b"data")
        # O_PATH sends a LOOKUP and no OPEN.
        with open_descriptor(local, os.O_PATH) as descriptor:
            assert ("probe_lookup_after_stale_inode" in cluster.get_stats(0)) == expects_retention
            remote.unlink()
            wait_until(lambda: is_stale(descriptor))


@pytest.mark.parametrize("modify", [
    pytest.param(lambda descriptor: os.write(descriptor, b"x"), id="write"),
    pytest.param(lambda descriptor: os.ftruncate(descriptor, 1), id="ftruncate"),
    pytest.param(lambda descriptor: os.posix_fallocate(descriptor, 0, 1), id="fallocate"),
    pytest.param(lambda descriptor: os.close(os.open(f"/proc/self/fd/{descriptor}", os.O_RDWR | os.O_TRUNC)),
                 id="O_TRUNC"),
])
@for_default_and_old_kernel
def test_unprivileged_modification_clears_setuid(cluster, modify):
    local, remote, *_ = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        remote.chmod(0o6777)
        modify(descriptor)
        assert stat.S_IMODE(remote.stat().st_mode) == 0o6777
        with drop_privileges():
            modify(descriptor)
    assert stat.S_IMODE(remote.stat().st_mode) == 0o777


def test_attributes_and_special_files(cluster):
    local, remote = cluster.mounts[:2]
    os.mknod(local / "device", stat.S_IFCHR | 0o600, os.makedev(300, 400))
    os.symlink("device", local / "symlink")
    os.link(local / "device", local / "link")
    os.chown(local / "link", UNPRIVILEGED_ID, 5)
    os.utime(local / "link", ns=(-1_500_000_000, 1_000_000_001))
    status = (remote / "symlink").stat()
    assert (status.st_mode, status.st_rdev) == (stat.S_IFCHR | 0o600, os.makedev(300, 400))
    assert (status.st_uid, status.st_gid, status.st_nlink) == (UNPRIVILEGED_ID, 5, 2)
    assert (status.st_atime_ns, status.st_mtime_ns) == (-1_500_000_000, 1_000_000_001)
    usage = os.statvfs(remote)
    assert 0 < usage.f_bavail <= usage.f_blocks and usage.f_namemax == 255


def test_extended_attributes(cluster):
    local, remote, *_ = cluster.get_paths("file")
    local.touch()
    with expect_error(errno.ENODATA):
        os.setxattr(local, "user.name", b"", os.XATTR_REPLACE)
    os.setxattr(local, "user.name", b"a\0b" * 100, os.XATTR_CREATE)
    with expect_error(errno.EEXIST):
        os.setxattr(remote, "user.name", b"", os.XATTR_CREATE)
    with expect_error(errno.EOPNOTSUPP):
        os.setxattr(local, "trusted.name", b"")
    assert os.getxattr(remote, "user.name") == b"a\0b" * 100
    assert os.listxattr(remote) == ["user.name"]
    os.removexattr(remote, "user.name")
    with expect_error(errno.ENODATA):
        os.removexattr(local, "user.name")


def test_rename_modes_and_long_listing(cluster):
    names = [f"{index:0200}" for index in range(300)]
    for name in names:
        (cluster.mounts[0] / name).write_text(name)
    with open_descriptor(cluster.mounts[1], os.O_RDONLY) as directory:
        arguments = (directory, names[0].encode(), directory, names[1].encode())
        assert (LIBC.renameat2(*arguments, RENAME_NOREPLACE), ctypes.get_errno()) == (-1, errno.EEXIST)
        assert LIBC.renameat2(*arguments, RENAME_EXCHANGE) == 0
        os.fsync(directory)
    assert (cluster.mounts[0] / names[0]).read_text() == names[1]
    assert sorted(os.listdir(cluster.mounts[2])) == names


def test_hole_punching_and_seeking(cluster):
    local, remote, *_ = cluster.get_paths("file")
    local.write_bytes(b"x" * MIB)
    with open_descriptor(local) as writer, open_descriptor(remote) as reader:
        assert LIBC.fallocate(writer, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, ctypes.c_long(64 * KIB),
                              ctypes.c_long(64 * KIB)) == 0
        assert os.lseek(reader, 0, os.SEEK_HOLE) == 64 * KIB
        assert os.lseek(reader, 64 * KIB, os.SEEK_DATA) == 128 * KIB
        with expect_error(errno.ENXIO):
            os.lseek(reader, MIB, os.SEEK_DATA)


def test_flock_released_by_close_is_free_at_once(cluster):
    paths = cluster.get_paths("file")
    for index in range(1000):
        with open_descriptor(paths[index % len(paths)]) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_flock_survives_the_close_of_a_duplicate(cluster):
    local, remote, *_ = cluster.get_paths("file")
    with open_descriptor(local) as holder, open_descriptor(remote) as contender:
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.close(os.dup(holder))
        with expect_error(errno.EWOULDBLOCK):
            fcntl.flock(contender, fcntl.LOCK_SH | fcntl.LOCK_NB)


def test_posix_lock_ends_with_any_close_and_ofd_lock_with_the_last(cluster):
    local, remote, *_ = cluster.get_paths("file")
    with open_descriptor(remote) as observer:

        def find_conflict():
            return call_fcntl_lock(observer, fcntl.F_GETLK, fcntl.F_WRLCK)

        with open_descriptor(local) as holder:
            call_fcntl_lock(holder, fcntl.F_SETLK, fcntl.F_WRLCK, 10, 5)
            assert find_conflict() == (fcntl.F_WRLCK, 10, 5)
            call_fcntl_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 100)
            local.read_bytes()
            assert find_conflict() == (fcntl.F_RDLCK, 100, 0)
        wait_until(lambda: find_conflict()[0] == fcntl.F_UNLCK)


def test_signals_interrupt_a_lock_wait(cluster):
    local, remote, *_ = cluster.get_paths("file")
    with open_descriptor(local) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        # flock(1) implements its timeout with a signal handler.
        assert subprocess.run(["flock", "--timeout=0.2", remote, "true"], timeout=60).returncode == 1
        victim, waiter = (subprocess.Popen(["flock", remote, "echo"], stdout=subprocess.PIPE)
                          for _ in range(2))
        assert select.select([victim.stdout, waiter.stdout], [], [], 0.5)[0] == []
        victim.kill()
        assert victim.wait(timeout=60) == -signal.SIGKILL
        # A stop interrupts the request too, but the call must go on.
        waiter.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, waiter.pid, os.WSTOPPED)
        waiter.send_signal(signal.SIGCONT)
    assert waiter.communicate(timeout=60)[0] == b"\n"
    assert waiter.returncode == 0

"""Ownership, times, extended attributes, holes and mappings, observed through other mounts."""

import contextlib
import errno
import mmap
import os
import random
import shutil
import stat
import subprocess
import time

import pytest
from harness import GIB, KIB, MIB, open_descriptor, run_concurrently
from old_kernel import for_default_and_old_kernel
from system_calls import (FALLOC_FL_COLLAPSE_RANGE, FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE,
                          FALLOC_FL_ZERO_RANGE, UNPRIVILEGED_ID, allocate_range, drop_privileges,
                          expect_error)

OTHER_USER_ID = 1000


@pytest.fixture
def roots(cluster):
    """Descriptors of the mount points, since an unprivileged user cannot traverse their parents."""
    os.chmod(cluster.mounts[0], 0o777)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(mount, os.O_PATH)) for mount in cluster.mounts]


def get_times(file):
    status = os.stat(file)
    return status.st_mtime_ns, status.st_ctime_ns


def test_mode_and_owner_changes_apply_at_once_on_other_nodes(cluster, roots):
    def open_file():
        with drop_privileges():
            os.close(os.open("directory/file", os.O_RDWR, dir_fd=roots[1]))

    path = cluster.mounts[0] / "directory/file"
    path.parent.mkdir()
    path.touch()
    for change, is_permitted in [
        (lambda: path.chmod(0o666), True), (lambda: path.chmod(0o660), False),
        (lambda: os.chown(path, 0, UNPRIVILEGED_ID), True), (lambda: os.chown(path, 0, OTHER_USER_ID), False),
        (lambda: os.chown(path, UNPRIVILEGED_ID, -1), True), (lambda: path.parent.chmod(0o700), False),
    ]:
        change()
        # The repetition lets the node cache the attributes.
        deadline = time.monotonic() + 0.3
        while time.monotonic() < deadline:
            with contextlib.nullcontext() if is_permitted else expect_error(errno.EACCES):
                open_file()


def test_new_inodes_belong_to_their_creator_or_a_setgid_directory(cluster, roots):
    local, _, observer, _ = cluster.mounts
    (local / "shared").mkdir()
    os.chown(local / "shared", 0, OTHER_USER_ID)
    os.chmod(local / "shared", 0o2777)
    with drop_privileges():
        for name in ("private", "shared/file"):
            os.mknod(name, dir_fd=roots[1])
        os.mkdir("shared/directory", dir_fd=roots[1])
    statuses = [(observer / name).stat() for name in ("private", "shared/file", "shared/directory")]
    assert [(status.st_uid, status.st_gid, status.st_mode & stat.S_ISGID) for status in statuses] == [
        (UNPRIVILEGED_ID, UNPRIVILEGED_ID, 0), (UNPRIVILEGED_ID, OTHER_USER_ID, 0),
        (UNPRIVILEGED_ID, OTHER_USER_ID, stat.S_ISGID)]


@for_default_and_old_kernel
def test_change_of_owner_clears_setuid_set_on_another_node(cluster):
    local, remote, *_ = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        remote.chmod(0o6755)
        os.fchown(descriptor, OTHER_USER_ID, -1)
    assert stat.S_IMODE(remote.stat().st_mode) == 0o755


def test_sticky_directory_protects_the_files_of_other_users(cluster, roots):
    with drop_privileges(OTHER_USER_ID):
        os.mknod("foreign", 0o666, dir_fd=roots[0])
    os.chmod(cluster.mounts[2], 0o1777)
    with drop_privileges():
        os.mknod("own", dir_fd=roots[1])
        with expect_error(errno.EPERM):
            os.unlink("foreign", dir_fd=roots[1])
        for source, target in (("foreign", "new"), ("own", "foreign")):
            with expect_error(errno.EPERM):
                os.rename(source, target, src_dir_fd=roots[1], dst_dir_fd=roots[1])
        os.unlink("own", dir_fd=roots[3])
    assert os.listdir(cluster.mounts[0]) == ["foreign"]


@pytest.mark.parametrize("finish", [os.fsync, lambda descriptor: os.close(os.dup(descriptor))],
                         ids=["fsync", "close"])
def test_times_are_exact_after_fsync_or_close(cluster, finish):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(bytes(4 * MIB))
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for path in paths]
        for index in range(100):
            descriptor = descriptors[index % 3]
            start_time = time.time_ns()
            os.pwrite(descriptor, bytes(100 if index % 2 else 64 * KIB), index % 3 * MIB)
            end_time = time.time_ns()
            finish(descriptor)
            [times] = {get_times(path) for path in reversed(paths)}
            assert start_time <= min(times) and max(times) <= end_time
    cluster.down()
    cluster.up()
    assert get_times(paths[3]) == times


def test_times_never_go_backwards_during_writes(cluster):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(bytes(4 * MIB))

    def write_record(index):
        with open_descriptor(paths[index]) as descriptor:
            for _ in range(10):
                os.pwrite(descriptor, b"record", index * MIB)

    def observe_times():
        observations = [get_times(paths[index % len(paths)]) for index in range(2000)]
        for times in map(list, zip(*observations)):
            assert times == sorted(times) and times[0] < times[-1]

    run_concurrently([observe_times],
                     background=[lambda index=index: write_record(index) for index in range(3)])


def test_explicit_time_outlasts_earlier_writes_but_not_later_ones(cluster):
    local, remote, observer, _ = cluster.get_paths("file")
    with open_descriptor(local) as writer:
        for explicit_time in (10**18, 4 * 10**18):
            os.write(writer, b"earlier")
            os.utime(remote, ns=(1, explicit_time))
            os.fsync(writer)
            assert (observer.stat().st_atime_ns, observer.stat().st_mtime_ns) == (1, explicit_time)
            start_time = time.time_ns()
            os.write(writer, b"later")
            os.fsync(writer)
            assert start_time <= observer.stat().st_mtime_ns <= time.time_ns()


def test_directory_times_follow_its_entries(cluster):
    local, remote, *_ = cluster.mounts
    for change in (lambda: os.mknod(local / "old"), lambda: os.rename(local / "old", local / "new"),
                   lambda: os.unlink(local / "new")):
        start_time = time.time_ns()
        change()
        assert all(start_time <= value <= time.time_ns() for value in get_times(remote))


@pytest.mark.sanitizer
def test_extended_attributes_from_all_nodes_survive_a_restart(cluster):
    paths = cluster.get_paths("directory")
    paths[0].mkdir()
    values = {f"user.{size}": random.Random(size).randbytes(size)
              for size in [*range(100), 20 * KIB, 64 * KIB]}

    def set_attributes(index):
        for name in list(values)[index::len(paths)]:
            os.setxattr(paths[index], name, b"old")
            assert os.getxattr(paths[index - 1], name) == b"old"
            os.setxattr(paths[index], name, values[name])
            assert os.getxattr(paths[index - 1], name) == values[name]

    run_concurrently([lambda index=index: set_attributes(index) for index in range(len(paths))])
    cluster.down()
    cluster.up()
    assert {name: os.getxattr(paths[1], name) for name in os.listxattr(paths[1])} == values


@pytest.mark.sanitizer
def test_fallocate_modes(cluster):
    paths = cluster.get_paths("file")
    expected = bytearray(random.Random(1).randbytes(MIB))
    paths[3].write_bytes(expected)
    for index, (mode, offset, length) in enumerate([
        (0, 1000, MIB), (FALLOC_FL_KEEP_SIZE, 0, 2 * MIB),
        (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 7, 100_000),
        (FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE, MIB - 5, MIB), (FALLOC_FL_ZERO_RANGE, 900_001, MIB),
    ]):
        with open_descriptor(paths[index % 3]) as descriptor:
            allocate_range(descriptor, mode, offset, length)
        if not mode & FALLOC_FL_KEEP_SIZE:
            expected = expected.ljust(offset + length, b"\0")
        if mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE):
            expected[offset:offset + length] = bytes(len(expected[offset:offset + length]))
        assert paths[3].read_bytes() == expected
    with open_descriptor(paths[0]) as descriptor:
        with expect_error(errno.ENOSPC):
            allocate_range(descriptor, 0, 0, 100 * GIB)
        with expect_error(errno.EOPNOTSUPP):
            allocate_range(descriptor, FALLOC_FL_COLLAPSE_RANGE, 0, 4 * KIB)
    assert paths[3].read_bytes() == expected


def test_seeking_finds_the_unflushed_data_of_other_nodes(cluster):
    paths = cluster.get_paths("file")
    data_ranges = [(5, 10), (MIB + 1, 2 * MIB), (100 * GIB, 100 * GIB + 20 * KIB)]
    with contextlib.ExitStack() as stack:
        reader, *writers = (stack.enter_context(open_descriptor(path)) for path in paths)
        os.ftruncate(reader, 200 * GIB)
        offset = 0
        for writer, (begin, end) in zip(writers, data_ranges):
            with expect_error(errno.ENXIO):
                os.lseek(reader, offset, os.SEEK_DATA)
            os.pwrite(writer, b"x" * (end - begin), begin)
            assert os.lseek(reader, offset, os.SEEK_DATA) == begin - begin % (4 * KIB)
            offset = os.lseek(reader, begin, os.SEEK_HOLE)
            assert offset == end + -end % (4 * KIB)
    assert paths[0].stat().st_blocks == -(-sum(end - begin for begin, end in data_ranges) // 512)


def test_file_with_data_never_reports_zero_blocks(cluster):
    """GNU tar --sparse archives a file without blocks as one hole, and does not read it."""
    for index in range(50):
        paths = cluster.get_paths(str(index))
        with open_descriptor(paths[0]) as writer, open_descriptor(paths[1]) as other:
            os.ftruncate(other, 10 * MIB)
            os.pread(other, 1, 5 * MIB)
            os.pwrite(writer, b"data", 0)
            assert paths[2].stat().st_blocks > 0


def test_copy_file_range_between_unaligned_ranges_of_remote_files(cluster):
    local, remote, copier, _ = cluster.mounts
    data = random.Random(1).randbytes(20 * MIB)
    (local / "source").write_bytes(data)
    (remote / "target").write_bytes(b"x" * 1000)
    with open_descriptor(copier / "source") as source, open_descriptor(copier / "target") as target:
        os.lseek(source, 3, os.SEEK_SET)
        os.lseek(target, 501, os.SEEK_SET)
        while os.copy_file_range(source, target, GIB) > 0:
            pass
    assert (remote / "target").read_bytes() == b"x" * 501 + data[3:]


def test_private_mapping_reads_remote_data_and_keeps_its_changes_private(cluster):
    local, remote, *_ = cluster.get_paths("file")
    data = random.Random(1).randbytes(3 * MIB + 5)
    remote.write_bytes(data)
    with open_descriptor(local) as descriptor, mmap.mmap(descriptor, 0, flags=mmap.MAP_PRIVATE) as mapping:
        mapping[:7] = b"private"
        assert mapping[:] == b"private" + data[7:]
    assert remote.read_bytes() == local.read_bytes() == data


def test_running_program_outlasts_its_remote_replacement(cluster):
    local, remote, *_ = cluster.get_paths("program")
    shutil.copy("/bin/bash", remote)
    with subprocess.Popen([local], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        shutil.copy("/bin/echo", remote.with_name("new"))
        remote.with_name("new").rename(remote)
        assert subprocess.check_output([local, "replaced"]) == b"replaced\n"
        assert shell.communicate(b"sleep 1; printf '%x' $((2 ** 8))")[0] == b"100"

"""Bounds on system calls during an outage, listings that rename what they find, and full metadata areas."""
import errno
import fcntl
import functools
import itertools
import os
import shutil
import signal
import threading

from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE, allocate_range,
                          expect_error)


def test_calls_queued_behind_a_timeout_fail_without_waiting_again(make_cluster):
    cluster = make_cluster(nodes=1, operation_timeout="3s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    descriptor = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    errors = []

    def append_record():
        try:
            os.write(descriptor, b"record\n")
        except OSError as error:
            errors.append(error.errno)

    cluster.pause(*block_servers)
    # With a timeout each, the last of these would wait for 120 s.
    threads = [threading.Thread(target=append_record) for _ in range(40)]
    for thread in threads:
        thread.start()
    try:
        wait_until(lambda: len(errors) == len(threads), timeout=60)
    finally:
        cluster.resume(*block_servers)
    assert set(errors) == {errno.EIO}
    os.close(descriptor)


def test_lock_waiter_can_be_killed_without_a_manager(make_cluster):
    cluster = make_cluster(nodes=2, operation_timeout="3s")
    managers = [name for name in cluster.pids if name.startswith("manager")]
    read_end, write_end = os.pipe()
    with open(cluster.mounts[0] / "file", "w") as holder:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        waiter_pid = os.fork()
        if waiter_pid == 0:
            try:
                descriptor = os.open(cluster.mounts[1] / "file", os.O_WRONLY)
                os.write(write_end, b"x")
                fcntl.lockf(descriptor, fcntl.LOCK_EX)
            finally:
                os._exit(1)
        os.read(read_end, 1)
        wait_until(lambda: "request_wait_answer" in open(f"/proc/{waiter_pid}/wchan").read())
        cluster.pause(*managers)
        try:
            os.kill(waiter_pid, signal.SIGKILL)
            wait_until(lambda: os.waitpid(waiter_pid, os.WNOHANG)[0] == waiter_pid, timeout=60)
        finally:
            cluster.resume(*managers)
            wait_until(lambda: os.path.exists(cluster.mounts[0] / "file"))


def test_listing_that_renames_its_entries_visits_each_once(make_cluster):
    directory = make_cluster(nodes=1).mounts[0]
    names = sorted(f"file-{index}" for index in range(1500))
    for name in names:
        (directory / name).touch()
    visited_names = []
    for entry in os.scandir(directory):
        visited_names.append(entry.name)
        assert len(visited_names) <= len(names)
        if len(visited_names) % 2 == 0:
            (directory / "temporary").touch()
            os.rename(directory / "temporary", entry.path)
        else:
            os.rename(entry.path, entry.path + ".renamed")
    assert sorted(visited_names) == names


def test_metadata_logs_of_many_nodes_do_not_fill_the_disks(make_cluster):
    cluster = make_cluster(nodes=10, disk_size="128MiB")

    def rename_repeatedly(index):
        directory = cluster.mounts[index] / f"directory-{index}"
        directory.mkdir()
        source, target = directory / ("a" * 250), directory / ("b" * 250)
        source.touch()
        for _ in range(1500):
            source.rename(target)
            source, target = target, source

    run_concurrently([functools.partial(rename_repeatedly, index) for index in range(10)])
    (cluster.mounts[0] / "file").write_bytes(b"data")
    assert (cluster.mounts[1] / "file").read_bytes() == b"data"


def call_until_enospc(function, arguments):
    """Calls `function` with each of `arguments`, and fails unless one of the calls raises ENOSPC."""
    with expect_error(errno.ENOSPC):
        for argument in arguments:
            function(argument)


def test_growth_is_refused_and_removal_works_in_a_full_metadata_area(make_cluster):
    cluster = make_cluster(nodes=4, disk_size="64MiB", lease_duration="4s")
    directories = [mount / f"directory-{index}" for index, mount in enumerate(cluster.mounts)]

    def create_files(directory):
        """The attributes reduce the number of files that fit to a few thousand."""
        def create_file(index, has_attribute):
            (directory / str(index)).touch()
            if has_attribute:
                os.setxattr(directory / str(index), "user.value", bytes(16 * KIB))

        directory.mkdir()
        indexes = itertools.count()
        call_until_enospc(lambda index: create_file(index, index % 16 == 15), indexes)
        call_until_enospc(lambda index: create_file(index, False), indexes)

    def lengthen_names(directory):
        call_until_enospc(lambda name: os.rename(directory / name, directory / name.zfill(250)),
                          os.listdir(directory))

    def add_sender_states(directory):
        """Uses a mount that has changed neither the directory nor its files."""
        other_mount = next(mount for mount in cluster.mounts if mount != directory.parent)
        path = other_mount / directory.name / min(os.listdir(directory), key=len)
        with expect_error(errno.ENOSPC):
            path.rename(path.with_name("x"))
        with open_descriptor(path, os.O_RDWR) as descriptor:
            allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1)
            with expect_error(errno.ENOSPC):
                allocate_range(descriptor, FALLOC_FL_ZERO_RANGE, 0, 1)

    # Metadata would otherwise grow into the whole data area, which takes minutes.
    with open_descriptor(cluster.mounts[0] / "filler") as filler:
        call_until_enospc(lambda data: os.write(filler, data), itertools.repeat(bytes(MIB)))
    for step in (create_files, lengthen_names, add_sender_states, shutil.rmtree):
        run_concurrently([functools.partial(step, directory) for directory in directories])
    (cluster.mounts[0] / "filler").unlink()
    assert os.listdir(cluster.mounts[0]) == []
    wait_until(lambda: os.statvfs(cluster.mounts[0]).f_bavail > 0)
    (cluster.mounts[0] / "file").write_bytes(b"data")
    assert (cluster.mounts[1] / "file").read_bytes() == b"data"

"""FALLOC_FL_ZERO_RANGE of an allocated range succeeds on a full file system."""

import contextlib
import errno
import os
import shutil

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently
from system_calls import FALLOC_FL_ZERO_RANGE, allocate_range, expect_error

FILE_SIZE = 8 * MIB


def fill_file_system(path):
    with open_descriptor(path) as descriptor:
        for write_size in (16 * MIB, MIB, 64 * KIB):
            with expect_error(errno.ENOSPC):
                while True:
                    os.write(descriptor, bytes(write_size))


@pytest.mark.parametrize("write_count, write_size", [(1, 100), (400, 4 * KIB), (4, MIB)])
def test_zero_range_keeps_its_reservation_on_a_full_file_system(make_cluster, write_count, write_size):
    cluster = make_cluster(nodes=2, disk_size="64MiB")
    with open_descriptor(cluster.mounts[0] / "file") as file:
        os.posix_fallocate(file, 0, FILE_SIZE)
        for index in range(write_count):
            os.pwrite(file, b"x" * write_size, 2 * index * write_size)
        os.fsync(file)
        fill_file_system(cluster.mounts[1] / "filler")
        allocate_range(file, FALLOC_FL_ZERO_RANGE, 0, FILE_SIZE)
        assert set(os.pread(file, FILE_SIZE, 0)) == {0}
        assert os.fstat(file).st_blocks * 512 == FILE_SIZE
        for offset in range(0, FILE_SIZE, MIB):
            assert os.pwrite(file, b"y" * MIB, offset) == MIB
        os.fsync(file)


def write_file(descriptor, size):
    for offset in range(0, size, MIB):
        assert os.pwrite(descriptor, b"x" * MIB, offset) == MIB
    os.fsync(descriptor)


def test_other_node_cannot_take_the_space_of_the_erased_data(make_cluster):
    cluster = make_cluster(nodes=2, disk_size="64MiB")
    size = 4 * FILE_SIZE
    with (open_descriptor(cluster.mounts[0] / "file") as file,
          open_descriptor(cluster.mounts[1] / "other") as other):
        def allocate_free_space():
            try:
                free_size = shutil.disk_usage(cluster.mounts[1]).free
                if free_size > 2 * MIB:
                    allocate_range(other, 0, os.fstat(other).st_size, free_size - MIB)
            except OSError as error:
                assert error.errno == errno.ENOSPC

        write_file(file, size)
        allocate_free_space()
        run_concurrently([lambda: allocate_range(file, FALLOC_FL_ZERO_RANGE, 0, size)], [allocate_free_space])
        assert os.fstat(file).st_blocks * 512 == size
        write_file(file, size)


def test_repeated_zero_ranges_cause_no_enospc_on_another_node(make_cluster):
    cluster = make_cluster(nodes=4, disk_size="64MiB")
    capacity = shutil.disk_usage(cluster.mounts[0]).free
    size = capacity // 5 // MIB * MIB

    def write_and_zero_file(file):
        for index in range(100):
            os.pwrite(file, b"x" * 10, index * (size // 100))
        allocate_range(file, FALLOC_FL_ZERO_RANGE, 0, size)

    def allocate_repeatedly():
        for _ in range(200):
            allocate_range(other, 0, 0, capacity * 32 // 100)
            os.ftruncate(other, 0)

    with contextlib.ExitStack() as stack:
        *files, other = (stack.enter_context(open_descriptor(mount / mount.name)) for mount in cluster.mounts)
        for file in files:
            allocate_range(file, 0, 0, size)
        run_concurrently([allocate_repeatedly],
                         [lambda file=file: write_and_zero_file(file) for file in files])


def test_zero_range_of_most_of_the_capacity_causes_no_enospc_on_another_node(make_cluster):
    cluster = make_cluster(nodes=3, disk_size="64MiB")
    size = shutil.disk_usage(cluster.mounts[0]).free * 35 // 100 // MIB * MIB

    def allocate_and_remove_file():
        with open_descriptor(cluster.mounts[2] / "other") as other:
            allocate_range(other, 0, 0, size // 2)
            os.ftruncate(other, 0)
            write_file(other, 2 * MIB)
        os.unlink(cluster.mounts[2] / "other")

    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open_descriptor(cluster.mounts[index] / str(index))) for index in (0, 1)]
        for file in files:
            write_file(file, size)
        run_concurrently([lambda file=file: allocate_range(file, FALLOC_FL_ZERO_RANGE, 0, size)
                          for file in files], [allocate_and_remove_file])
        for file in files:
            assert os.fstat(file).st_blocks * 512 == size
            write_file(file, size)

"""fallocate and lseek are atomic against the calls of other nodes, and holes are whole blocks."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently
from sparse_files_support import PUNCH_MODE
from system_calls import FALLOC_FL_ZERO_RANGE, allocate_range, expect_error, open_on_failing_node

BLOCK_SIZE = 4 * KIB


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="64MiB")


@contextlib.contextmanager
def open_on_both_nodes(cluster, name, second_flags=os.O_RDWR):
    first_path, second_path = cluster.get_paths(name)
    with open_descriptor(first_path) as first, open_descriptor(second_path, second_flags) as second:
        yield first, second


def race_calls(first_call, second_call, second_delay):
    def call_after_delay():
        time.sleep(second_delay)
        second_call()

    run_concurrently([first_call, call_after_delay])


def seek_or_get_none(descriptor, offset, whence):
    try:
        return os.lseek(descriptor, offset, whence)
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
        return None


def collect_seek_results(descriptor, whence, change_file):
    """Returns the distinct results of seeks from offset 0 while `change_file` is called repeatedly."""
    return run_concurrently([lambda: {seek_or_get_none(descriptor, 0, whence) for _ in range(300)}],
                            background=[change_file])[0]


def test_hole_punch_of_many_mappings_does_not_tear_a_write(cluster):
    size = 128 * KIB
    for index in range(5):
        with open_on_both_nodes(cluster, f"file-{index}") as (puncher, writer):
            for offset in range(0, size, 128):
                os.pwrite(puncher, b"o" * 64, offset)
            os.ftruncate(puncher, size)
            # The read flushes the mappings.
            os.pread(writer, size, 0)
            race_calls(lambda: allocate_range(puncher, PUNCH_MODE, 0, size),
                       lambda: os.pwrite(writer, b"W" * size, 0), 0.0003 * 2**index)
            assert set(os.pread(writer, size, 0)) in ({0}, set(b"W"))


def test_append_is_not_stored_inside_a_zeroed_range(cluster):
    record = b"record\n"
    for index in range(30):
        with open_on_both_nodes(cluster, f"file-{index}", os.O_WRONLY | os.O_APPEND) as (allocator, appender):
            os.write(allocator, b"o" * 100)
            race_calls(lambda: allocate_range(allocator, FALLOC_FL_ZERO_RANGE, 0, BLOCK_SIZE),
                       lambda: os.write(appender, record), 0.0001 * (index % 10))
            assert os.pread(allocator, 2 * BLOCK_SIZE, 0) in (bytes(BLOCK_SIZE), bytes(BLOCK_SIZE) + record)


@pytest.mark.parametrize("mode", [0, FALLOC_FL_ZERO_RANGE])
def test_size_and_reservation_agree_after_a_racing_truncation(cluster, mode):
    size = 64 * KIB
    for index in range(40):
        with open_on_both_nodes(cluster, f"file-{index}") as (allocator, truncator):
            race_calls(lambda: allocate_range(allocator, mode, 0, size), lambda: os.ftruncate(truncator, 0),
                       0.0002 * index)
            status = os.fstat(allocator)
            assert (status.st_size, status.st_blocks * 512) in ((0, 0), (size, size))


@pytest.mark.parametrize("truncated_size", [0, MIB])
def test_truncation_during_a_large_zero_range_leaves_no_reservation(make_cluster, truncated_size):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3)
    size = 2 * MIB
    for index in range(40):
        with open_on_both_nodes(cluster, f"file-{index}") as (allocator, truncator):
            race_calls(lambda: allocate_range(allocator, FALLOC_FL_ZERO_RANGE, 0, size),
                       lambda: os.ftruncate(truncator, truncated_size), 0.0003 * index)
            status = os.fstat(allocator)
            assert status.st_size in (truncated_size, size)
            assert status.st_blocks * 512 == status.st_size


def test_hole_punch_after_the_erasure_of_a_large_zero_range_leaves_no_reservation(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3, lease_duration="20s")
    size = 2 * MIB
    paths = cluster.get_paths("file")
    with (open_descriptor(paths[0]) as allocator, open_descriptor(paths[1]) as puncher,
          ThreadPoolExecutor(2) as executor):
        def write_and_punch_range():
            os.pwrite(puncher, b"w", 0)
            allocate_range(puncher, PUNCH_MODE, MIB, MIB)

        os.ftruncate(allocator, MIB)
        with open_on_failing_node(paths[2], os.O_RDONLY):
            # The announcement to this watcher delays the end of the call after its erasure.
            cluster.pause("node-2")
            try:
                zeroing = executor.submit(allocate_range, allocator, FALLOC_FL_ZERO_RANGE, 0, size)
                time.sleep(1)
                punch = executor.submit(write_and_punch_range)
                time.sleep(1)
            finally:
                cluster.resume("node-2")
        zeroing.result()
        punch.result()
        assert os.pread(puncher, 1, 0) != b"w" or os.fstat(puncher).st_blocks * 512 < size


def test_zero_range_without_space_keeps_the_contents(cluster):
    with open_on_both_nodes(cluster, "file") as (allocator, reader):
        os.write(allocator, b"kept")
        with expect_error(errno.ENOSPC):
            allocate_range(allocator, FALLOC_FL_ZERO_RANGE, 0, 1 << 40)
        assert os.pread(reader, 10, 0) == b"kept"


@pytest.mark.parametrize("percentage", [45, 70])
def test_zero_range_neither_doubles_nor_releases_its_reservation(cluster, percentage):
    size = shutil.disk_usage(cluster.mounts[0]).free * percentage // 100
    with open_descriptor(cluster.mounts[0] / "file") as file:
        allocate_range(file, 0, 0, size)
        free_size = shutil.disk_usage(cluster.mounts[0]).free

        def zero_file_repeatedly():
            for _ in range(20):
                os.pwrite(file, b"data", 100)
                allocate_range(file, FALLOC_FL_ZERO_RANGE, 0, size)
                assert os.pread(file, 4, 100) == bytes(4)

        def check_free_space():
            assert abs(shutil.disk_usage(cluster.mounts[1]).free - free_size) < size // 2

        run_concurrently([zero_file_repeatedly], background=[check_free_space])


def test_seek_finds_no_hole_in_a_file_that_is_rewritten(cluster):
    with open_on_both_nodes(cluster, "file") as (writer, reader):
        def rewrite_file():
            os.ftruncate(writer, 0)
            os.pwrite(writer, b"x" * BLOCK_SIZE, 0)

        assert collect_seek_results(reader, os.SEEK_HOLE, rewrite_file) <= {None, BLOCK_SIZE}


def test_seek_finds_data_that_moves_between_two_blocks(cluster):
    offsets = [0, 2 * BLOCK_SIZE]
    with open_on_both_nodes(cluster, "file") as (writer, reader):
        os.pwrite(writer, b"x", offsets[0])

        def move_data():
            os.pwrite(writer, b"x", offsets[1])
            allocate_range(writer, PUNCH_MODE, offsets[0], BLOCK_SIZE)
            if offsets[0] > 0:
                os.ftruncate(writer, 1)
            offsets.reverse()

        assert collect_seek_results(reader, os.SEEK_DATA, move_data) <= {0, 2 * BLOCK_SIZE}


def test_holes_are_whole_blocks(cluster):
    size = 9 * BLOCK_SIZE + 10
    data_blocks = {1, 2, 3, 6, 9}
    with open_on_both_nodes(cluster, "file") as (writer, reader):
        for offset, length in [(BLOCK_SIZE + 7, 1), (3 * BLOCK_SIZE - 1, 2), (6 * BLOCK_SIZE, BLOCK_SIZE),
                               (9 * BLOCK_SIZE + 1, 1)]:
            os.pwrite(writer, b"x" * length, offset)
        os.ftruncate(writer, size)
        for offset in [block * BLOCK_SIZE + delta for block in range(10) for delta in (0, 9)]:
            positions = [offset, *range(offset - offset % BLOCK_SIZE + BLOCK_SIZE, size, BLOCK_SIZE)]
            data = [position for position in positions if position // BLOCK_SIZE in data_blocks]
            holes = [position for position in positions if position not in data]
            assert os.lseek(reader, offset, os.SEEK_DATA) == data[0]
            assert os.lseek(reader, offset, os.SEEK_HOLE) == [*holes, size][0]


@pytest.mark.parametrize("archive_format", ["gnu", "posix"])
def test_sparse_archive_of_unaligned_records_is_valid(cluster, tmp_path, archive_format):
    generator = random.Random(1)
    with open_descriptor(cluster.mounts[0] / "checkpoint") as descriptor:
        for index in range(20):
            os.pwrite(descriptor, generator.randbytes(47_008), index * 100_000)
    (cluster.mounts[0] / "log").write_bytes(b"last member")
    names = ["checkpoint", "log"]
    archive_path = tmp_path / "archive.tar"
    subprocess.run(["tar", "--sparse", f"--format={archive_format}", "-cf", archive_path, *names],
                   cwd=cluster.mounts[1], check=True)
    with tarfile.open(archive_path) as archive:
        assert archive.getnames() == names
        for name in names:
            assert archive.extractfile(name).read() == (cluster.mounts[0] / name).read_bytes()


@pytest.mark.parametrize("gap_size", [1, 1000, BLOCK_SIZE - 1])
def test_file_with_a_gap_below_one_block_is_not_sparse(cluster, gap_size):
    with open_on_both_nodes(cluster, "file") as (writer, reader):
        os.pwrite(writer, b"h" * KIB, 0)
        os.pwrite(writer, b"b" * (64 * KIB), KIB + gap_size)
        os.fsync(writer)
        status = os.fstat(reader)
        assert os.lseek(reader, 0, os.SEEK_HOLE) == status.st_size
        assert status.st_size <= status.st_blocks * 512 < status.st_size + 512


def test_file_with_many_short_gaps_is_sparse_only_if_it_has_a_hole(make_cluster):
    """Otherwise GNU tar --sparse scans the file, and takes a read error for its end."""
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, disk_size="64MiB")
    with open_descriptor(cluster.mounts[0] / "file") as file:
        for index in range(10):
            os.pwrite(file, b"r" * 1000, index * 2000)
        os.fsync(file)
        status = os.fstat(file)
        assert os.lseek(file, 0, os.SEEK_HOLE) < status.st_size or status.st_blocks * 512 >= status.st_size


def test_file_with_short_gaps_looks_sparse_exactly_while_it_has_a_punched_hole(cluster):
    writer_path, observer_path = cluster.get_paths("file")[:2]

    def is_sparse():
        status = observer_path.stat()
        return status.st_blocks * 512 < status.st_size

    with open_descriptor(writer_path) as file:
        for index in range(64):
            os.pwrite(file, b"r" * 1000, index * BLOCK_SIZE)
        assert not is_sparse()
        allocate_range(file, PUNCH_MODE, BLOCK_SIZE, 8 * BLOCK_SIZE)
        observer_path.read_bytes()
        assert is_sparse()
        os.ftruncate(file, BLOCK_SIZE)
        assert not is_sparse()

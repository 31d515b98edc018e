"""Visibility and atomicity across mounts, without any fsync."""

import contextlib
import functools
import os
import random

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently
from old_kernel import DEFAULT_KERNEL, OLD_KERNEL
from records import count_records, make_record

pytestmark = [
    pytest.mark.sanitizer,
    pytest.mark.parametrize(
        "cluster", [DEFAULT_KERNEL, pytest.param({"fuse_request_size": "1MiB"}, id="1MiB"), OLD_KERNEL],
        indirect=True),
]


@pytest.fixture
def descriptors(cluster):
    """One file, open through each mount."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(path)) for path in cluster.get_paths("file")]


def test_write_is_visible_at_once_through_open_descriptors(descriptors):
    generator = random.Random(1)
    size = 0
    for _ in range(150):
        writer, reader = generator.sample(descriptors, 2)
        offset = generator.randint(0, size + 100)
        data = generator.randbytes(generator.choice([1, 100, 5000, 47008, MIB + 1]))
        # The reader caches the old size and bytes first.
        os.fstat(reader)
        os.pread(reader, len(data), offset)
        assert os.pwrite(writer, data, offset) == len(data)
        size = max(size, offset + len(data))
        if generator.random() < 0.5:
            assert os.fstat(reader).st_size == size
        assert os.pread(reader, len(data), offset) == data
        assert os.fstat(reader).st_size == size


def test_size_never_goes_backwards_across_nodes(descriptors):
    writers = descriptors[:3]
    written_ends = [0] * len(writers)
    largest_size = 0

    def extend_file(index):
        for step in range(300):
            offset = (step * len(writers) + index) * 20_001
            written_ends[index] = offset + os.pwrite(writers[index], b"x" * (1 + step % 2 * 20_000), offset)

    def check_sizes():
        nonlocal largest_size
        for descriptor in descriptors:
            lower_bound = max(largest_size, *written_ends)
            largest_size = os.fstat(descriptor).st_size
            assert largest_size >= lower_bound

    run_concurrently([functools.partial(extend_file, index) for index in range(len(writers))], [check_sizes])
    check_sizes()
    assert largest_size == max(written_ends)


@pytest.mark.parametrize("size", [3000, 100 * KIB + 1, 16 * MIB])
def test_overlapping_writes_are_atomic(descriptors, size):
    offset = 1234
    *writers, reader = descriptors
    os.pwrite(reader, b"\xff" * size, offset)

    def overwrite_range(index):
        # The slice starts at an unaligned address, so that it spans one more page.
        data = memoryview(bytes([index]) * (size + 1))[1:]
        for _ in range(4 if size > MIB else 100):
            assert os.pwrite(writers[index], data, offset) == size

    def check_range(descriptor=reader):
        data = os.pread(descriptor, size, offset)
        assert data.count(data[:1]) == size, "the read returned a mixture of writes"
        return data[0]

    run_concurrently([functools.partial(overwrite_range, index) for index in range(len(writers))],
                     [check_range])
    assert len({check_range(descriptor) for descriptor in descriptors}) == 1


def test_concurrent_appends_appear_once_and_whole(cluster):
    # Two writers share each mount.
    paths = cluster.get_paths("log") * 2

    def append_records(writer):
        with open_descriptor(paths[writer], os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
            for sequence_number in range(200):
                os.write(descriptor, make_record(writer, sequence_number, sequence_number % 7 * 4001))

    run_concurrently([functools.partial(append_records, writer) for writer in range(len(paths))])
    assert count_records(paths[0].read_bytes(), len(paths)) == [200] * len(paths)


def test_write_at_offset_of_3_terabytes(descriptors):
    writer, reader = descriptors[:2]
    offset = 3 * 10**12
    data = random.Random(1).randbytes(2 * MIB + 1)
    assert os.pwrite(writer, data, offset) == len(data)
    assert os.fstat(reader).st_size == offset + len(data)
    assert os.pread(reader, len(data) + 200, offset - 100) == bytes(100) + data
    assert os.pread(reader, MIB, offset // 2) == bytes(MIB)

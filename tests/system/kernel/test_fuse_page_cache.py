"""sendfile, splice, private mappings and exec use the kernel's page cache despite direct I/O."""

import contextlib
import errno
import mmap
import os
import random
import shutil
import subprocess

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently

pytestmark = pytest.mark.sanitizer
FILE_SIZE = 256 * KIB


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2)


@pytest.fixture
def descriptors(cluster):
    """One file of FILE_SIZE zero bytes, open on each mount."""
    paths = cluster.get_paths("file")
    paths[0].write_bytes(bytes(FILE_SIZE))
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(path)) for path in paths]


def read_with_sendfile(descriptor, size, offset):
    with open(os.memfd_create("output"), "rb", buffering=0) as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, offset, size), 0)


def read_with_splice(descriptor, size, offset):
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as output, open(write_end, "wb"):
        return output.read(os.splice(descriptor, write_end, size, offset_src=offset))


@pytest.mark.parametrize("writer_index", [0, 1], ids=["local", "remote"])
def test_cached_pages_follow_writes(descriptors, writer_index):
    with mmap.mmap(descriptors[0], FILE_SIZE, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        readers = [read_with_sendfile, read_with_splice,
                   lambda _, size, offset: mapping[offset:offset + size]]
        generator = random.Random(1)
        for index in range(300):
            data = generator.randbytes(generator.randint(1, 10000))
            offset = generator.randrange(FILE_SIZE - len(data))
            os.pwrite(descriptors[writer_index], data, offset)
            assert readers[index % 3](descriptors[0], len(data), offset) == data


def test_cached_pages_follow_remote_truncation_and_append(cluster, descriptors):
    os.pwrite(descriptors[1], b"old data", 0)
    assert read_with_sendfile(descriptors[0], 8, 0) == b"old data"
    os.ftruncate(descriptors[1], 4)
    assert read_with_sendfile(descriptors[0], 8, 0) == b"old "
    with open(cluster.mounts[1] / "file", "ab") as file:
        file.write(b"tail")
    assert os.lseek(descriptors[0], 0, os.SEEK_END) == 8
    assert read_with_sendfile(descriptors[0], 8, 0) == b"old tail"


def test_seek_to_end_leaves_the_last_page_intact(descriptors):
    for size in [FILE_SIZE + 1, FILE_SIZE + 2, FILE_SIZE + 4 * KIB]:
        os.pwrite(descriptors[1], b"x", size - 1)
        assert os.lseek(descriptors[0], 0, os.SEEK_END) == size
        assert read_with_sendfile(descriptors[0], 1, size - 1) == b"x"


def test_revokes_do_not_deadlock_with_page_reads(cluster, descriptors):
    def write_and_check():
        for version in range(1, 501):
            data = version.to_bytes(4, "little") * (FILE_SIZE // 4)
            os.pwrite(descriptors[version % 2], data, 0)
            assert read_with_sendfile(descriptors[1 - version % 2], FILE_SIZE, 0) == data

    def read_pages(descriptor):
        os.lseek(descriptor, 0, os.SEEK_END)
        assert len(read_with_sendfile(descriptor, FILE_SIZE, 0)) == FILE_SIZE

    run_concurrently([write_and_check],
                     background=[lambda descriptor=descriptor: read_pages(descriptor)
                                 for descriptor in descriptors * 2])
    for index in range(2):
        statistics = cluster.get_stats(index)
        assert statistics["page_read_restart_count"] > 0
        assert statistics["expulsion_count"] == 0


def test_direct_io_needs_no_invalidation(cluster, descriptors):
    for index in range(20):
        os.pwrite(descriptors[index % 2], bytes([index]), 0)
        assert os.pread(descriptors[1 - index % 2], 1, 0) == bytes([index])
    assert "page_invalidation_count" not in cluster.get_stats(0)


def test_program_rewritten_in_place_runs_in_its_new_version(cluster):
    local, remote = cluster.get_paths("program")
    for name, expected_exit_code in [("true", 0), ("false", 1), ("true", 0)]:
        shutil.copy(shutil.which(name), remote)
        assert subprocess.run([name], executable=local).returncode == expected_exit_code


def test_shared_mapping_is_refused(descriptors):
    with pytest.raises(OSError) as error:
        mmap.mmap(descriptors[0], FILE_SIZE, mmap.MAP_SHARED)
    assert error.value.errno == errno.ENODEV


def test_copy_file_range_copies_current_data(cluster, descriptors):
    data = random.Random(1).randbytes(20 * MIB + 1)
    (cluster.mounts[1] / "file").write_bytes(data)
    os.fstat(descriptors[0])
    with open_descriptor(cluster.mounts[0] / "copy") as target:
        os.lseek(descriptors[0], 3, os.SEEK_SET)
        while os.copy_file_range(descriptors[0], target, 1 << 40) > 0:
            pass
    assert (cluster.mounts[1] / "copy").read_bytes() == data[3:]
    assert cluster.get_stats(0)["read_latency"]["count"] == 0

"""statfs, and the reuse of space on a nearly full file system."""

import errno
import itertools
import os
import random

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range, expect_error,
                          open_on_failing_node)

# Not a multiple of any sector or stripe size.
CHUNK_SIZE = MIB + 1001
CYCLE_COUNT = 6


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(disk_size="128MiB")


def get_free_bytes(mount):
    usage = os.statvfs(mount)
    return usage.f_bavail * usage.f_frsize


def make_chunk(version, index):
    return (b"%08d%08d" % (version, index) * (CHUNK_SIZE // 16 + 1))[:CHUNK_SIZE]


def write_checkpoint(paths, version, chunk_count):
    """Writes interleaved chunks of one file through all of `paths` at once."""

    def write_chunks(rank):
        with open_descriptor(paths[rank]) as descriptor:
            for index in range(rank, chunk_count, len(paths)):
                assert os.pwrite(descriptor, make_chunk(version, index), index * CHUNK_SIZE) == CHUNK_SIZE

    run_concurrently([lambda rank=rank: write_chunks(rank) for rank in range(len(paths))])


def verify_checkpoint(path, version, chunk_count):
    with open(path, "rb") as file:
        for index in range(chunk_count):
            is_intact = file.read(CHUNK_SIZE) == make_chunk(version, index)
            assert is_intact, f"chunk {index} of version {version} is wrong"
        assert file.read() == b""


def punch_whole_file(path):
    with open_descriptor(path) as descriptor:
        allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, path.stat().st_size)


def replace_with_empty_file(path):
    path.with_name("empty").touch()
    path.with_name("empty").rename(path)


def test_statfs_reports_usable_bytes(cluster):
    capacity = get_free_bytes(cluster.mounts[1])
    with open_descriptor(cluster.mounts[0] / "file") as descriptor, expect_error(errno.ENOSPC):
        for index in itertools.count():
            os.write(descriptor, make_chunk(0, index))
    assert capacity - CHUNK_SIZE < (cluster.mounts[1] / "file").stat().st_size < 1.01 * capacity
    assert get_free_bytes(cluster.mounts[1]) < 0.01 * capacity
    (cluster.mounts[2] / "file").unlink()
    wait_until(lambda: get_free_bytes(cluster.mounts[1]) > 0.99 * capacity)


@pytest.mark.parametrize("discard", [
    pytest.param(os.unlink, id="unlink"),
    pytest.param(lambda path: os.truncate(path, 0), id="truncate"),
    pytest.param(punch_whole_file, id="punch_hole"),
    pytest.param(replace_with_empty_file, id="rename"),
    pytest.param(lambda path: None, id="overwrite"),
])
def test_checkpoint_cycles_on_a_nearly_full_file_system(cluster, discard):
    paths = cluster.get_paths("checkpoint")
    chunk_count = int(0.93 * get_free_bytes(cluster.mounts[0])) // CHUNK_SIZE
    for version in range(CYCLE_COUNT):
        if version > 0:
            discard(paths[version % len(paths)])
        write_checkpoint(paths, version, chunk_count)
    verify_checkpoint(paths[0], version, chunk_count)


def test_random_4_kib_overwrites_occupy_the_documented_multiple_of_the_size(cluster):
    """The reuse of dead rows lowers the multiple from 9 to about 2.2. Compaction follows after 30 s."""
    local, remote, *_ = cluster.get_paths("file")
    capacity = get_free_bytes(cluster.mounts[0])
    generator = random.Random(1)
    block_count = 2048
    expected = bytearray(generator.randbytes(block_count * 4 * KIB))
    local.write_bytes(expected)
    with open_descriptor(local) as descriptor:
        for _ in range(8 * block_count):
            offset = generator.randrange(block_count) * 4 * KIB
            expected[offset:offset + 4 * KIB] = data = generator.randbytes(4 * KIB)
            os.pwrite(descriptor, data, offset)
    is_intact = remote.read_bytes() == expected
    assert is_intact
    wait_until(lambda: capacity - get_free_bytes(cluster.mounts[0]) < 2.5 * len(expected))
    wait_until(lambda: capacity - get_free_bytes(cluster.mounts[0]) < 1.3 * len(expected), 120)
    cluster.restart("node-1")
    is_intact = remote.read_bytes() == expected
    assert is_intact


@pytest.mark.parametrize("ending", ["close", "kill"])
def test_unlinked_file_keeps_its_space_until_its_last_user_ends(cluster, ending):
    paths = cluster.get_paths("old")
    chunk_count = int(0.6 * get_free_bytes(cluster.mounts[0])) // CHUNK_SIZE
    write_checkpoint(paths, 0, chunk_count)
    with open_on_failing_node(paths[0]) as descriptor:
        paths[1].unlink()
        with expect_error(errno.ENOSPC):
            write_checkpoint([cluster.mounts[2] / "new"], 1, chunk_count)
        verify_checkpoint(f"/proc/self/fd/{descriptor}", 0, chunk_count)
        if ending == "kill":
            cluster.kill("node-0")
    write_checkpoint([cluster.mounts[2] / "new"], 2, chunk_count)
    verify_checkpoint(cluster.mounts[3] / "new", 2, chunk_count)

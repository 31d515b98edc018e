"""Shared mappings on a healthy cluster."""

import contextlib
import ctypes
import errno
import mmap
import os
import random
import sqlite3
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently
from old_kernel import OLD_KERNEL, for_default_and_old_kernel
from shared_mappings_support import require_writable_mappings
from system_calls import LIBC, allocate_range, expect_error

PAGE_SIZE = mmap.PAGESIZE
SYNC_FILE_RANGE_WRITE = 2
FALLOC_FL_ZERO_RANGE = 0x10
WAL_CLIENT = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
for _ in range(30):
    connection.execute("UPDATE counters SET value = value + 1")
connection.close()
"""


@pytest.fixture
def paths(make_cluster):
    """One file of a page and 100 bytes, through three mounts that permit writable mappings."""
    cluster = require_writable_mappings(make_cluster(nodes=3, block_servers=3, managers=1))
    paths = cluster.get_paths("file")
    paths[0].write_bytes(bytes(PAGE_SIZE + 100))
    return paths


@pytest.fixture(scope="module")
def counter_program(tmp_path_factory):
    program = tmp_path_factory.mktemp("programs") / "mapped_counter"
    subprocess.run(["gcc", "-o", program, Path(__file__).parents[1] / "programs/mapped_counter.c"],
                   check=True)
    return lambda *arguments: subprocess.run([program, *map(str, arguments)], check=True)


@contextlib.contextmanager
def map_file(path, access=mmap.ACCESS_WRITE):
    with (open_descriptor(path, os.O_RDONLY if access == mmap.ACCESS_READ else os.O_RDWR) as descriptor,
          mmap.mmap(descriptor, 0, access=access) as mapping):
        yield descriptor, mapping


def read_counter(path, offset):
    return struct.unpack_from("Q", path.read_bytes(), offset)[0]


@for_default_and_old_kernel
def test_read_only_mapping_shows_the_writes_of_every_node(cluster):
    paths = cluster.get_paths("file")
    generator = random.Random(1)
    expected = bytearray(generator.randbytes(MIB + 100))
    paths[1].write_bytes(expected)
    with map_file(paths[0], mmap.ACCESS_READ) as (descriptor, mapping):
        for path in paths * 3:
            assert mapping[:] == expected == os.pread(descriptor, 2 * MIB, 0)
            offset = generator.randrange(MIB - 10 * KIB)
            expected[offset:offset + 10 * KIB] = data = generator.randbytes(10 * KIB)
            with open_descriptor(path, os.O_WRONLY) as writer:
                os.pwrite(writer, data, offset)
        assert mapping[:] == expected


@pytest.mark.parametrize("cluster", [OLD_KERNEL], indirect=True)
def test_old_kernel_refuses_a_mapping_that_can_become_writable(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"data")
    for protection in (mmap.PROT_READ, mmap.PROT_READ | mmap.PROT_WRITE):
        with open_descriptor(path) as descriptor, expect_error(errno.ENODEV):
            mmap.mmap(descriptor, 0, mmap.MAP_SHARED, protection)


@pytest.mark.parametrize("cluster", [OLD_KERNEL], indirect=True)
def test_old_kernel_does_not_cache_the_pages_of_a_growing_log(cluster):
    local, remote = cluster.get_paths("log")[:2]
    with open_descriptor(remote, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        os.write(writer, b"0")
        with open_descriptor(local, os.O_RDONLY) as reader:
            for index in range(3):
                assert os.read(reader, 10) == b"%d" % index
                os.write(writer, b"%d" % (index + 1))
    assert "page_invalidation_count" not in cluster.get_stats(0)
    with map_file(local, mmap.ACCESS_READ) as (_, mapping):
        assert mapping[:] == b"0123"


@pytest.mark.sanitizer
def test_stores_and_calls_see_each_other_without_msync(paths):
    with (map_file(paths[0]) as (local, mapping), open_descriptor(paths[1]) as remote,
          map_file(paths[2], mmap.ACCESS_READ) as (_, remote_mapping)):
        for index, descriptor in enumerate([local, remote] * 3):
            value = b"%d" % index
            mapping[PAGE_SIZE + 1:PAGE_SIZE + 2] = value
            assert os.pread(descriptor, 1, PAGE_SIZE + 1) == value
            mapping[PAGE_SIZE + 2:PAGE_SIZE + 3] = value
            os.pwrite(descriptor, value, PAGE_SIZE + 3)
            mapping[PAGE_SIZE + 4:PAGE_SIZE + 5] = value
            assert remote_mapping[PAGE_SIZE:PAGE_SIZE + 6] == mapping[PAGE_SIZE:PAGE_SIZE + 6]
            assert mapping[PAGE_SIZE:PAGE_SIZE + 6] == b"\0" + value * 4 + b"\0"
    assert paths[1].stat().st_size == PAGE_SIZE + 100


def test_msync_updates_the_modification_time_and_munmap_precedes_utimes(paths):
    old_time = paths[1].stat().st_mtime_ns
    with map_file(paths[0]) as (descriptor, mapping):
        mapping[0] = 1
        mapping.flush()
        assert paths[1].stat().st_mtime_ns > old_time
        mapping[0] = 2
        mapping.close()
        os.utime(descriptor, ns=(5, 5))
    assert (paths[1].read_bytes()[0], paths[1].stat().st_mtime_ns) == (2, 5)


def test_nodes_lose_no_increment_during_background_writeback(paths, counter_program):
    """A kernel must pass this before Device::has_writable_mappings may include it."""
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for path in paths]
        run_concurrently([lambda path=path: counter_program(path, 0, 500) for path in paths],
                         [lambda descriptor=descriptor: LIBC.sync_file_range(
                             descriptor, ctypes.c_int64(0), ctypes.c_int64(0), SYNC_FILE_RANGE_WRITE)
                          for descriptor in descriptors])
    assert read_counter(paths[1], 0) == 500 * len(paths)


def test_nodes_take_turns_through_a_mapping(paths, counter_program):
    run_concurrently([lambda index=index: counter_program(paths[index], 0, 20, index, len(paths))
                      for index in range(len(paths))])
    assert read_counter(paths[1], 0) == 20 * len(paths)


@pytest.mark.parametrize("node_index", [0, 1], ids=["local", "remote"])
def test_changes_of_the_rest_of_a_dirty_page_lose_no_store(paths, counter_program, node_index):
    source_path = paths[node_index].with_name("source")
    source_path.write_bytes(b"copy")
    with (open_descriptor(paths[node_index]) as descriptor, open_descriptor(source_path) as source,
          open_descriptor(paths[node_index], os.O_WRONLY | os.O_APPEND) as appender,
          map_file(paths[0]) as (_, mapping)):
        # The daemon learns of a mapping at its first page fault.
        assert mapping[0] == 0

        def change_file():
            os.ftruncate(descriptor, PAGE_SIZE + 50)
            os.write(appender, b"append")
            os.pwrite(descriptor, b"write", PAGE_SIZE + 10)
            os.ftruncate(descriptor, 3 * PAGE_SIZE)
            assert os.copy_file_range(source, descriptor, 4, 0, PAGE_SIZE + 15) == 4
            allocate_range(descriptor, FALLOC_FL_ZERO_RANGE, PAGE_SIZE + 10, 2)
            assert os.pread(descriptor, 46, PAGE_SIZE + 10) == b"\0\0itecopy".ljust(40, b"\0") + b"append"

        run_concurrently([lambda: counter_program(paths[0], PAGE_SIZE, 300)], [change_file])
    assert read_counter(paths[2], PAGE_SIZE) == 300


def test_concurrent_truncations_and_writes_lose_no_store(paths, counter_program):
    with open_descriptor(paths[0]) as descriptor:
        run_concurrently([lambda: counter_program(paths[0], 0, 60)],
                         [lambda: os.ftruncate(descriptor, 2 * PAGE_SIZE),
                          lambda: os.ftruncate(descriptor, 3 * PAGE_SIZE),
                          lambda: os.pwrite(descriptor, b"x", 100)])
    assert read_counter(paths[2], 0) == 60


@pytest.mark.parametrize("node_index", [0, 1], ids=["local", "remote"])
def test_truncation_discards_dirty_pages(paths, node_index):
    with map_file(paths[0]) as (_, mapping):
        mapping[:] = b"x" * len(mapping)
        os.truncate(paths[node_index], 10)
        os.truncate(paths[node_index], len(mapping))
        assert mapping[:] == paths[2].read_bytes() == (b"x" * 10).ljust(len(mapping), b"\0")


@pytest.mark.parametrize("node_index", [0, 1], ids=["local", "remote"])
def test_store_beyond_the_end_does_not_reach_the_file(paths, node_index):
    with map_file(paths[0]) as (_, mapping), open_descriptor(paths[node_index]) as descriptor:
        os.ftruncate(descriptor, PAGE_SIZE + 1)
        mapping[PAGE_SIZE:PAGE_SIZE + 2] = b"ab"
        os.pwrite(descriptor, b"c", 3 * PAGE_SIZE)
        assert paths[2].read_bytes()[PAGE_SIZE:] == b"a".ljust(2 * PAGE_SIZE, b"\0") + b"c"


def test_large_mapping_is_written_whole(paths):
    data = random.Random(1).randbytes(48 * MIB)
    os.truncate(paths[0], len(data))
    with map_file(paths[0]) as (_, mapping):
        mapping[:] = data
    assert paths[1].read_bytes() == data


def test_sqlite_wal_mode_serializes_the_transactions_of_all_nodes(paths):
    databases = [path.with_name("database") for path in paths]
    with contextlib.closing(sqlite3.connect(databases[0], isolation_level=None)) as connection:
        assert connection.execute("PRAGMA journal_mode=WAL").fetchall() == [("wal",)]
        connection.execute("CREATE TABLE counters AS SELECT 0 AS value")
        clients = [subprocess.Popen([sys.executable, "-c", WAL_CLIENT, path]) for path in databases]
        assert [client.wait() for client in clients] == [0] * len(clients)
        assert connection.execute("SELECT value FROM counters").fetchall() == [(30 * len(paths),)]
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]

"""No node shows a size before the kernels of all watchers have it."""

import contextlib
import ctypes
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from node_id_modes import for_one_and_two_node_ids, look_up_changed_file
from page_readers import PageReader
from system_calls import LIBC, get_cached_size

pytestmark = pytest.mark.sanitizer
# A reader that has no result after this time is taken to wait.
RESULT_TIMEOUT = 0.5


@pytest.fixture
def cluster(make_cluster):
    """The lease outlasts every pause."""
    return make_cluster(nodes=3, managers=1, block_servers=3, lease_duration="60s")


@contextlib.contextmanager
def open_watched_file(cluster):
    """Yields a descriptor on the metanode node-0, and a PageReader on each of node-1 and node-2."""
    writer_path, *reader_paths = cluster.get_paths("file")
    writer_path.write_bytes(b"ab")
    writer_path.chmod(0o666)
    with PageReader(reader_paths[0]) as first, PageReader(reader_paths[1]) as second:
        with open_descriptor(writer_path, os.O_WRONLY) as writer:
            yield writer, first, second


def test_page_read_that_blocks_an_announcement_waits_for_the_other_watchers(cluster):
    with open_watched_file(cluster) as (writer, reader, paused_reader), ThreadPoolExecutor(1) as executor:
        os.pwrite(writer, b"a", 0)
        cluster.pause("node-1", "node-2")
        try:
            reader.start("sendfile", 0)
            extension = executor.submit(os.pwrite, writer, b"c", 2)
            wait_until(lambda: cluster.get_stats(0)["size_notice_count"] >= 2)
            assert not reader.has_result(RESULT_TIMEOUT)
            cluster.resume("node-1")
            assert not reader.has_result(RESULT_TIMEOUT) or reader.get_result() == "ab"
            assert paused_reader.run("sendfile", 2) == "EOF"
        finally:
            cluster.resume("node-1", "node-2")
        assert extension.result() == 1
        assert paused_reader.run("sendfile", 2) == "c"


def test_cached_last_page_does_not_show_an_extension_before_the_other_watchers(cluster):
    with open_watched_file(cluster) as (writer, reader, paused_reader), ThreadPoolExecutor(1) as executor:
        with open_descriptor(cluster.mounts[1] / "file", os.O_PATH) as inode:
            os.pwrite(writer, b"a", 0)
            assert reader.run("sendfile", 0) == "ab"
            cluster.pause("node-2")
            try:
                extension = executor.submit(os.pwrite, writer, b"c", MIB)
                wait_until(lambda: get_cached_size(inode) > MIB)
                reader.start("sendfile", 0)
                assert not reader.has_result(RESULT_TIMEOUT)
                assert paused_reader.run("sendfile", 2) == "EOF"
            finally:
                cluster.resume("node-2")
            assert extension.result() == 1
            assert reader.get_result() == "ab\0"


def test_page_reads_of_a_growing_file_are_exact_and_ordered_across_nodes(cluster):
    record = b"0123456789"
    writer_path, *reader_paths = cluster.get_paths("file")
    shown_size = 0
    lock = threading.Lock()

    def read_file(descriptor):
        nonlocal shown_size
        minimum_size = shown_size
        assert get_cached_size(descriptor) >= minimum_size
        with open(os.memfd_create("output"), "rb", buffering=0) as output:
            size = os.sendfile(output.fileno(), descriptor, 0, MIB)
            assert os.pread(output.fileno(), size, 0) == record * (size // len(record))
        assert size >= minimum_size
        with lock:
            shown_size = max(shown_size, size)

    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(open_descriptor(writer_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND))
        readers = [stack.enter_context(open_descriptor(path, os.O_RDONLY)) for path in reader_paths]
        run_concurrently([lambda: [os.write(writer, record) for _ in range(400)]],
                         background=[lambda reader=reader: read_file(reader) for reader in readers])
    assert shown_size > 0


@pytest.mark.parametrize("writer_index", [0, 1])
@for_one_and_two_node_ids
def test_every_node_id_of_the_only_watcher_has_the_size_that_a_call_has_shown(cluster, writer_index,
                                                                              adds_node_id):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(b"x")
    with open_descriptor(paths[1], os.O_RDONLY) as first:
        paths[0].chmod(0o600)
        look_up_changed_file(cluster, 1, "file", adds_node_id)
        with (open_descriptor(paths[1], os.O_RDONLY) as second,
              open_descriptor(paths[writer_index], os.O_WRONLY) as writer):

            def check_size(size):
                assert min(get_cached_size(first), get_cached_size(second)) >= size

            run_concurrently([lambda: [os.pwrite(writer, b"x", offset) for offset in range(1, 400)]],
                             background=[lambda: check_size(len(os.pread(second, KIB, 0))),
                                         lambda: check_size(os.lseek(second, 0, os.SEEK_HOLE)),
                                         lambda: check_size(os.fstat(second).st_size)])


def test_every_watcher_has_the_size_that_seek_end_has_shown(cluster):
    paths = cluster.get_paths("file")
    with (open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer,
          open_descriptor(paths[1], os.O_RDONLY) as first, open_descriptor(paths[2], os.O_RDONLY) as second):

        def check_size(seeking_descriptor, other_descriptor):
            assert os.lseek(seeking_descriptor, 0, os.SEEK_END) <= get_cached_size(other_descriptor)

        run_concurrently([lambda: [os.write(writer, b"x") for _ in range(1000)]],
                         background=[lambda: check_size(first, second), lambda: check_size(second, first)])


def test_announcements_leave_at_most_one_page(cluster):
    writer_path, watcher_path, _ = cluster.get_paths("file")
    with open_descriptor(writer_path) as writer, open_descriptor(watcher_path, os.O_RDONLY) as watcher:
        for index in range(100):
            os.pwrite(writer, b"x", index * 64 * KIB)
        # mincore omits pages without valid data. cachestat counts them.
        cachestat, whole_file, counts = 451, (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
        if LIBC.syscall(cachestat, watcher, whole_file, counts, 0) != 0:
            pytest.skip("cachestat needs Linux 6.5")
        assert counts[0] <= 1

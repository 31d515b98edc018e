"""Page-cache reads that overlap an append and the supervisor's size marker."""

import contextlib
import functools
import mmap
import os
import threading

from harness import open_descriptor, run_concurrently, wait_until
from page_readers import PageReader
from process_control import get_system_call
from system_calls import get_cached_size

READER_COUNT = 4
MIN_SIZE_MARKER = 1 << 62


def read_with_sendfile(descriptor):
    with open(os.memfd_create("output"), "rb", buffering=0) as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, 0, 16), 0)


def test_append_at_the_size_marker_exposes_no_zeros(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="3s")
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"a")
    (cluster.mounts[1] / "source").write_bytes(b"b")
    with (open_descriptor(path, os.O_WRONLY | os.O_APPEND) as target,
          open_descriptor(path, os.O_RDONLY) as descriptor,
          open_descriptor(cluster.mounts[1] / "source", os.O_RDONLY) as source,
          mmap.mmap(source, 1, mmap.MAP_PRIVATE) as source_mapping,
          PageReader(path) as reader):
        cluster.pause(*cluster.pids)
        # This call sends a request, and blocks, once the cached size is the marker.
        wait_until(lambda: reader.start("sendfile", mmap.PAGESIZE) or not reader.has_result()
                   or reader.get_result() != "EOF")
        # The append takes its offset, and then blocks in a page fault on node-1 before it sends its WRITE.
        appender = threading.Thread(target=os.write, args=(target, source_mapping))
        appender.start()
        wait_until(lambda: get_system_call(appender.native_id)[1:2] == [hex(target)])
        cluster.resume(*(name for name in reversed(cluster.pids) if name != "node-1"))
        assert reader.get_result() == "EOF"
        results = set()

        def finish_append():
            wait_until(lambda: results)
            cluster.resume("node-1")
            appender.join()
            assert read_with_sendfile(descriptor) == b"ab"

        run_concurrently([finish_append],
                         background=[lambda: results.add(read_with_sendfile(descriptor))] * READER_COUNT)
        assert results <= {b"a", b"ab"}


def test_last_page_of_a_growing_file_is_readable_after_a_late_renewal(make_cluster):
    cluster = make_cluster(nodes=4, managers=1, block_servers=3, lease_duration="3s")
    writer_path, *reader_paths = cluster.get_paths("file")
    writer_path.write_bytes(b"a")

    def append_byte():
        with writer_path.open("ab", buffering=0) as file:
            file.write(b"a")

    def read_page(descriptor):
        assert set(read_with_sendfile(descriptor)) == set(b"a")

    def delay_renewals():
        for _ in range(2):
            cluster.pause("manager-0")
            wait_until(lambda: min(map(get_cached_size, descriptors)) >= MIN_SIZE_MARKER)
            cluster.resume("manager-0")
            size = writer_path.stat().st_size
            wait_until(lambda: writer_path.stat().st_size > size + 2)

    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, os.O_RDONLY)) for path in reader_paths]
        readers = [functools.partial(read_page, descriptor) for descriptor in descriptors]
        run_concurrently([delay_renewals], background=[append_byte, *readers * READER_COUNT])

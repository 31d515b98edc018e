"""After the reply to a fallocate that zeroes a range, the kernel zeroes that range in its cached pages."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from delayed_processes import occupy_processor, run_delayed_process
from harness import KIB, open_descriptor, run_concurrently
from mapped_file_changes_support import count_zeroing_timeouts
from system_calls import LIBC, allocate_range

ROUND_COUNT = 20
FILE_SIZE = 300
ZEROED_OFFSET = 100
WRITTEN_DATA = b"P" * 100
LARGE_DATA = bytes(16 << 20)
# FALLOC_FL_PUNCH_HOLE with FALLOC_FL_KEEP_SIZE, and FALLOC_FL_ZERO_RANGE.
PUNCH_HOLE_MODE = 0x03
ZERO_RANGE_MODE = 0x10


def splice_file(descriptor):
    """Python repeats the call after EINTR."""
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as output, open(write_end, "wb"):
        return output.read(os.splice(descriptor, write_end, FILE_SIZE, offset_src=0))


def race_zeroing(local, remote, mode, processor):
    """Writes the range on the remote node as soon as it is zeroed, and reads the local page meanwhile."""
    with run_delayed_process(processor, allocate_range, local, mode, ZEROED_OFFSET,
                             len(WRITTEN_DATA)) as zeroing:
        while os.pread(remote, 1, ZEROED_OFFSET) != b"\0":
            assert zeroing.exitcode in (None, 0)
        os.pwrite(remote, WRITTEN_DATA, ZEROED_OFFSET)
        expected = os.pread(remote, FILE_SIZE, 0)

        def check_page():
            assert splice_file(local) == expected

        run_concurrently([zeroing.join], background=[check_page])
        check_page()


def run_rounds(local_mount, remote_mount, mode):
    with occupy_processor() as processor:
        for index in range(ROUND_COUNT):
            local_path, remote_path = local_mount / str(index), remote_mount / str(index)
            local_path.write_bytes(b"a" * FILE_SIZE)
            with open_descriptor(local_path) as local, open_descriptor(remote_path) as remote:
                race_zeroing(local, remote, mode, processor)


@pytest.mark.parametrize("mode", [PUNCH_HOLE_MODE, ZERO_RANGE_MODE], ids=["punch_hole", "zero_range"])
def test_fallocate_zeroes_no_later_write_in_the_page_cache(make_cluster, mode):
    run_rounds(*make_cluster(nodes=2, managers=1, block_servers=3).mounts, mode)


def send_file_once(descriptor):
    """Returns the result of one sendfile call. Unlike os.sendfile, it is not repeated after EINTR."""
    with open(os.memfd_create("copy"), "rb") as target:
        offset = ctypes.c_int64(0)
        return LIBC.sendfile(target.fileno(), descriptor, ctypes.byref(offset), ctypes.c_size_t(FILE_SIZE))


def check_page_during_other_truncations(local, writer, other):
    """The thread of the fallocate goes on to wait in ftruncate for the inode lock of `other`."""
    with ThreadPoolExecutor(1) as executor:
        executor.submit(allocate_range, local, PUNCH_HOLE_MODE, ZEROED_OFFSET, len(WRITTEN_DATA)).result()
        os.pwrite(writer, WRITTEN_DATA, ZEROED_OFFSET)

        def send_file_after_delay():
            time.sleep(0.05)
            assert send_file_once(local) == FILE_SIZE

        run_concurrently([send_file_after_delay],
                         background=[lambda: os.pwrite(other, LARGE_DATA, 0),
                                     lambda: executor.submit(os.ftruncate, other, len(LARGE_DATA)).result()])


@pytest.mark.parametrize("writer_index", [0, 1], ids=["local_write", "remote_write"])
def test_finished_fallocate_fails_no_page_read(make_cluster, writer_index):
    paths = make_cluster(nodes=2, managers=1, block_servers=3).get_paths("file")
    paths[0].write_bytes(b"a" * FILE_SIZE)
    with open_descriptor(paths[0]) as local, open_descriptor(paths[writer_index]) as writer, \
            open(os.memfd_create("other"), "rb") as other:
        for _ in range(ROUND_COUNT):
            check_page_during_other_truncations(local, writer, other.fileno())


def test_write_directly_after_fallocate_fails_no_page_read(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3)
    mount = cluster.mounts[0]
    with open_descriptor(mount / "file") as descriptor:
        os.write(descriptor, b"a" * FILE_SIZE)

        def zero_and_write_range():
            for _ in range(ROUND_COUNT):
                allocate_range(descriptor, PUNCH_HOLE_MODE, ZEROED_OFFSET, len(WRITTEN_DATA))
                os.pwrite(descriptor, WRITTEN_DATA, ZEROED_OFFSET)

        def check_page():
            assert send_file_once(descriptor) == FILE_SIZE
            time.sleep(0.0001)

        run_concurrently([zero_and_write_range], background=[check_page])


def test_stalled_write_delays_no_read_of_another_file(make_cluster):
    """An agent waits for the inode lock after each punch, and a queued write gets that lock before it.

    The write stalls in a page fault on its buffer, which is a file of a paused second cluster.
    """
    cluster, buffer_cluster = (make_cluster(nodes=1, managers=1, block_servers=3, lease_duration="60s")
                               for _ in range(2))
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    punch_count = 4
    mount = cluster.mounts[0]
    with (open_descriptor(mount / "stalled") as writer, open_descriptor(mount / "other") as reader,
          open_descriptor(buffer_cluster.mounts[0] / "buffer") as source, contextlib.ExitStack() as stack):
        for descriptor in (writer, reader, source):
            os.write(descriptor, b"x" * 20 * KIB)
        buffer = stack.enter_context(mmap.mmap(source, 1, mmap.MAP_PRIVATE, mmap.PROT_READ))
        executor = stack.enter_context(ThreadPoolExecutor(1))
        stalled_write = multiprocessing.get_context("fork").Process(target=os.pwrite,
                                                                    args=(writer, buffer, 0))
        stack.callback(stalled_write.join)
        buffer_cluster.pause("node-0")
        stack.callback(buffer_cluster.resume, "node-0")
        cluster.pause(*block_servers)
        try:
            punch = executor.submit(allocate_range, writer, PUNCH_HOLE_MODE, 512, 512)
            time.sleep(0.3)
            stalled_write.start()
            time.sleep(0.5)
        finally:
            cluster.resume(*block_servers)
        wait([punch], 10)
        for _ in range(punch_count):
            allocate_range(reader, PUNCH_HOLE_MODE, 512, 512)
            os.pread(reader, 16 * KIB, 0)
        stack.close()
        punch.result()
        assert count_zeroing_timeouts(mount) == 0

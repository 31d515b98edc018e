"""Calls that the kernel splits into several requests take effect as a whole, if their size is known."""

import ctypes
import errno
import functools
import mmap
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fuse_split_calls_support import pause_node_during_split_call, stop_node_during_split_call
from harness import KIB, MIB, open_descriptor, run_concurrently
from process_control import run_to_device_call, run_to_next_stop, stop_event_loop, use_realtime_priority
from records import count_records, make_record
from system_calls import (IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV, IORING_OP_WRITEV, LIBC, expect_error,
                          get_address, make_control_block, make_vector, open_on_failing_node,
                          submit_control_blocks, submit_io_uring, submit_libaio, submit_ring_entry)

pytestmark = pytest.mark.sanitizer
REQUEST_SIZE = 128 * KIB
APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND
LIMITED_WRITE = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_FSIZE, (int(sys.argv[2]),) * 2)
print(os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"x" * 1000000))
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, fuse_request_size="128KiB")


def split_into_buffers(data, buffer_count):
    size = -(-len(data) // buffer_count)
    parts = [data[offset:offset + size] for offset in range(0, len(data), size)]
    return [ctypes.create_string_buffer(part, len(part)) for part in parts]


def write_with_libaio(descriptor, buffers):
    vector = make_vector(buffers)
    block = make_control_block(IOCB_CMD_PWRITEV, descriptor, vector, len(buffers), 0)
    return submit_control_blocks([block])[0]


def write_with_io_uring(descriptor, buffers):
    vector = make_vector(buffers)
    return submit_ring_entry(IORING_OP_WRITEV, descriptor, 0, get_address(vector), len(buffers))


def check_concurrent_appends(cluster, write, open_flags, record_size, buffer_count, record_count):
    paths = cluster.get_paths(f"log-{write.__name__}-{buffer_count}")

    def append_records(writer):
        records = [make_record(writer, number, record_size) for number in range(record_count)]
        buffer_lists = [split_into_buffers(record, buffer_count) for record in records]
        with open_descriptor(paths[writer], open_flags) as descriptor:
            for record, buffers in zip(records, buffer_lists):
                assert write(descriptor, buffers) == len(record)

    run_concurrently([functools.partial(append_records, writer) for writer in range(len(paths))])
    assert count_records(paths[0].read_bytes(), len(paths)) == [record_count] * len(paths)


def append_with_flag(descriptor, buffers):
    return os.pwritev(descriptor, buffers, 0, os.RWF_APPEND)


@pytest.mark.parametrize("record_size, buffer_count", [(MIB, 1), (3000, 300)])
def test_concurrent_appends_are_contiguous(cluster, record_size, buffer_count):
    for write in (os.writev, write_with_libaio):
        check_concurrent_appends(cluster, write, APPEND_FLAGS, record_size, buffer_count, 10)
    check_concurrent_appends(cluster, append_with_flag, os.O_WRONLY | os.O_CREAT, record_size, buffer_count,
                             10)
    assert cluster.get_stats(0)["split_call_count"] >= 30


def test_io_uring_append_is_refused_only_if_it_may_be_split(cluster):
    for record_size, buffer_count in [(100 * KIB, 1), (3000, 20)]:
        check_concurrent_appends(cluster, write_with_io_uring, APPEND_FLAGS, record_size, buffer_count, 10)
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        for record_size, buffer_count in [(MIB, 1), (3000, 300)]:
            buffers = split_into_buffers(bytes(record_size), buffer_count)
            assert write_with_io_uring(descriptor, buffers) == -errno.EMSGSIZE
    assert remote.read_bytes() == b""


def test_appends_above_the_default_request_size_are_contiguous(make_cluster):
    check_concurrent_appends(make_cluster(nodes=2), os.writev, APPEND_FLAGS, 33 * MIB, 1, 2)


@pytest.mark.parametrize("submit, size", [(submit_libaio, MIB + 1),
                                          (submit_io_uring, REQUEST_SIZE - 4 * KIB)])
def test_asynchronous_calls_are_not_torn(cluster, submit, size):
    local, remote = cluster.get_paths("file")
    local.write_bytes(bytes(size))
    target = ctypes.create_string_buffer(size)
    with open_descriptor(local) as writer, open_descriptor(remote) as reader:

        def overwrite_file():
            for value in range(40):
                source = ctypes.create_string_buffer(bytes([value]) * size)
                assert submit(True, writer, source, size, 0) == size

        def check_file():
            assert submit(False, reader, target, size, 0) == size
            assert target.raw.count(target[0]) == size

        run_concurrently([overwrite_file], [check_file])


def test_appends_of_one_io_submit_keep_their_data(cluster):
    local, remote = cluster.get_paths("file")
    contents = [bytes(8 * KIB) + random.Random(index).randbytes(300 * KIB) for index in range(3)]
    buffers = [ctypes.create_string_buffer(content, len(content)) for content in contents]
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        blocks = [make_control_block(IOCB_CMD_PWRITE, descriptor, buffer, len(buffer), 0)
                  for buffer in buffers]
        assert submit_control_blocks(blocks) == [len(content) for content in contents]
    assert remote.read_bytes() == b"".join(contents)


def test_write_ends_at_the_file_size_limit(cluster):
    local, remote = cluster.get_paths("file")
    limit = 2 * REQUEST_SIZE + 1000
    assert int(subprocess.check_output([sys.executable, "-c", LIMITED_WRITE, local, str(limit)])) == limit
    assert remote.read_bytes() == b"x" * limit


def map_buffer_with_guard(accessible_size, size):
    """Returns a buffer of `size` bytes whose end is inaccessible."""
    buffer = (ctypes.c_char * size).from_buffer(mmap.mmap(-1, size))
    guard_address = ctypes.c_void_p(get_address(buffer) + accessible_size)
    assert LIBC.mprotect(guard_address, size - accessible_size, 0) == 0
    return buffer


def test_large_vector_is_copied_in_order(cluster):
    local, remote = cluster.get_paths("file")
    generator = random.Random(1)
    buffers = [generator.randbytes(size) for size in (0, MIB, 1, 0, 3 * MIB + 5, 4097, 2 * MIB, 0)]
    with open_descriptor(local) as descriptor:
        assert os.writev(descriptor, buffers) == sum(map(len, buffers))
    assert remote.read_bytes() == b"".join(buffers)


def test_write_from_a_partly_inaccessible_buffer_has_no_effect(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor:
        with expect_error(errno.EFAULT):
            os.write(descriptor, map_buffer_with_guard(2 * REQUEST_SIZE, 4 * REQUEST_SIZE))
        assert remote.read_bytes() == b""
        os.write(descriptor, b"next")
    assert remote.read_bytes() == b"next"


def test_read_after_a_read_that_ended_early_is_current(cluster):
    local, remote = cluster.get_paths("file")
    remote.write_bytes(bytes(4 * REQUEST_SIZE))
    buffer = map_buffer_with_guard(REQUEST_SIZE, 4 * REQUEST_SIZE)
    with open_descriptor(local) as reader, open_descriptor(remote) as writer:
        for value in b"abc":
            os.pwrite(writer, bytes([value]) * 4 * REQUEST_SIZE, 0)
            # Each call has the same arguments, and begins where the previous one would have gone on.
            assert LIBC.read(reader, buffer, len(buffer)) == REQUEST_SIZE
            assert buffer[:REQUEST_SIZE] == bytes([value]) * REQUEST_SIZE


def test_append_from_a_changing_buffer_is_written_once(cluster):
    local, remote = cluster.get_paths("file")
    buffer = ctypes.create_string_buffer(8 * REQUEST_SIZE)
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        sizes = run_concurrently([lambda: [os.write(descriptor, buffer) for _ in range(10)]],
                                 [lambda: ctypes.memset(buffer, random.randrange(256), len(buffer))])[0]
    assert sizes == [len(buffer)] * 10
    assert remote.stat().st_size == sum(sizes)


def test_write_from_a_private_mapping_of_the_mount(cluster):
    """The daemon's copy faults the pages in, so the daemon serves its own page READs."""
    data = random.Random(1).randbytes(MIB)
    (cluster.mounts[1] / "source").write_bytes(data)
    with open_descriptor(cluster.mounts[0] / "source") as source:
        with mmap.mmap(source, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            (cluster.mounts[0] / "target").write_bytes(mapping)
    assert (cluster.mounts[1] / "target").read_bytes() == data


def test_read_through_overlayfs_is_one_call(cluster, tmp_path):
    """With xino, the inode number of a lower layer has additional high bits."""
    data = random.Random(1).randbytes(MIB)
    (cluster.mounts[1] / "file").write_bytes(data)
    script = f"""mkdir top merged
        mount -t overlay overlay -o xino=on,lowerdir=top:{cluster.mounts[0]} merged
        dd if=merged/file bs={MIB} count=1 status=none"""
    assert subprocess.check_output(["unshare", "--mount", "sh", "-ec", script], cwd=tmp_path) == data
    assert cluster.get_stats(0)["split_call_count"] == 1


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
def test_count_of_a_split_write_whose_node_stops(cluster, signal_number):
    """The full count after SIGKILL is in test_known_issues_aborted_calls.py."""
    data = random.Random(1).randbytes(8 * MIB)
    with (open_on_failing_node(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT) as descriptor,
          ThreadPoolExecutor(1) as executor):
        os.pwrite(descriptor, b"x", 0)
        write_data = functools.partial(os.pwrite, descriptor, data, 0)
        count = stop_node_during_split_call(cluster, executor, write_data, signal_number).result()
    assert count == len(data) if signal_number == signal.SIGTERM else 0 < count <= len(data)
    assert (cluster.mounts[1] / "file").read_bytes() == data


def test_slow_split_write_returns_its_full_count_after_sigterm(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="128KiB")
    pid = cluster.pids["node-0"]
    size = 64 * MIB

    def run_to_next_reply():
        run_to_device_call(pid, "writev")
        run_to_next_stop(pid)

    with (open_on_failing_node(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT) as descriptor,
          ThreadPoolExecutor(1) as executor):
        os.pwrite(descriptor, b"x", 0)
        with stop_event_loop(pid), use_realtime_priority(pid), use_realtime_priority(0):
            call = executor.submit(os.pwrite, descriptor, bytes(size), 0)
            for _ in range(3):
                run_to_next_reply()
            cluster.send_signal(signal.SIGTERM, "node-0")
            run_to_next_stop(pid)
            run_to_next_stop(pid, signal.SIGTERM)
            # The steps of a shutdown time out after 13 s in total.
            deadline = time.monotonic() + 19
            while time.monotonic() < deadline and not call.done():
                run_to_next_reply()
                time.sleep(0.04)
        cluster.wait_for_exit("node-0")
        assert call.result() == size


@pytest.mark.parametrize("access_mode", [os.O_RDONLY, os.O_RDWR], ids=["O_RDONLY", "O_RDWR"])
def test_split_read_returns_its_full_count_after_a_pause_above_the_timeout(make_cluster, access_mode):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="128KiB",
                           operation_timeout="12s")
    path = cluster.mounts[0] / "file"
    data = random.Random(1).randbytes(2 * MIB)
    path.write_bytes(data)
    with open_on_failing_node(path, access_mode) as descriptor, ThreadPoolExecutor(1) as executor:
        read = pause_node_during_split_call(cluster, executor, lambda: os.pread(descriptor, len(data), 0))
        time.sleep(13)
        cluster.resume("node-0")
        assert len(read.result()) == len(data)
    assert read.result() == data


def test_split_append_returns_its_full_count_if_its_expelled_node_stops(cluster):
    local, remote = cluster.get_paths("file")
    # The call must last until the node has learned of its expulsion.
    data = bytes(64 * MIB)
    remote.touch()
    os.truncate(remote, len(data))
    with (open_on_failing_node(local, os.O_RDWR | os.O_APPEND) as descriptor,
          ThreadPoolExecutor(1) as executor):
        os.write(descriptor, b"x")
        call = pause_node_during_split_call(cluster, executor, functools.partial(os.write, descriptor, data))
        try:
            # This extension returns after the expulsion of the paused watcher.
            os.truncate(remote, 3 * len(data))
            cluster.send_signal(signal.SIGTERM, "node-0")
        finally:
            cluster.resume("node-0")
        cluster.wait_for_exit("node-0")
        assert call.result() == len(data)

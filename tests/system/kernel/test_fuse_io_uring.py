"""A request does not show the flags or the offset of an io_uring entry, or that it continues a read."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import re
import select
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fuse_io_uring_support import (LOCAL_DATA, REMOTE_DATA, check_reads_of_a_growing_file, make_read,
                                   make_write, run_after_reuse_of_slot)
from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from node_id_modes import stop_agents
from system_calls import (IORING_OP_MSG_RING, IORING_OP_NOP, IORING_OP_POLL_ADD, IORING_OP_WRITE,
                          IORING_OP_WRITEV, IORING_SETUP_SQPOLL, IOSQE_ASYNC, IOSQE_IO_HARDLINK, LIBC,
                          RWF_NOAPPEND, Ring, get_address, make_ring_entry, make_vector, submit_io_uring)

pytestmark = pytest.mark.sanitizer
# The setup flags, the entry flags and the open flags with which each kind of thread performs an entry.
RING_MODES = [(0, 0, 0), (0, 0, os.O_DIRECT), (0, IOSQE_ASYNC, 0), (IORING_SETUP_SQPOLL, 0, os.O_DIRECT)]
SUPPORT_DIRECTORY = os.path.join(os.path.dirname(__file__), "../support")
LIMITED_WRITE = """
import ctypes, os, resource, sys, system_calls
data = sys.stdin.buffer.read()
resource.setrlimit(resource.RLIMIT_FSIZE, (int(sys.argv[3]),) * 2)
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_TRUNC | int(sys.argv[2]))
print(system_calls.submit_io_uring(True, descriptor, ctypes.create_string_buffer(data), len(data), 0))
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="128MiB", fuse_request_size="1MiB")


def test_read_across_the_end_is_short(cluster):
    local, remote = cluster.get_paths("file")
    for file_size, read_size in [(5, 100), (50, 100), (5, 3 * MIB), (2 * MIB, 2 * MIB + 9),
                                 (2 * MIB + 1, 5 * MIB), (3 * MIB, 8 * MIB)]:
        data = random.Random(1).randbytes(file_size)
        remote.write_bytes(data)
        for setup_flags, entry_flags, open_flags in RING_MODES:
            with open_descriptor(local, os.O_RDONLY | open_flags) as descriptor, Ring(8, setup_flags) as ring:
                for _ in range(3):
                    buffer = ctypes.create_string_buffer(read_size)
                    assert ring.run_entries(make_read(descriptor, buffer, 0, entry_flags)) == [file_size]
                    assert buffer[:file_size + 1] == data + b"\0"
                # These calls look like the continuation of a short read.
                for size in [read_size, read_size, read_size - file_size]:
                    assert os.pread(descriptor, size, 0) == data[:size]


def test_read_across_the_end_is_atomic(cluster):
    """Without the offset defect, io_uring continues a short read with a second request."""
    local, remote = cluster.get_paths("file")
    buffer = ctypes.create_string_buffer(100)
    with open_descriptor(local) as reader, open_descriptor(remote) as writer:

        def replace_contents():
            for _ in range(100):
                os.ftruncate(writer, 0)
                os.pwrite(writer, b"a" * 5, 0)
                os.pwrite(writer, b"b" * 100, 0)

        def check_contents():
            size = submit_io_uring(False, reader, buffer, len(buffer), 0)
            assert size >= 0 and re.fullmatch(b"a{5}|b*", buffer[:size])

        run_concurrently([replace_contents], [check_contents])


def test_read_of_a_file_that_is_overwritten_and_extended_shows_one_write(cluster):
    check_reads_of_a_growing_file(cluster)


def test_large_write_stores_the_buffer_of_its_submission(cluster):
    """The kernel copies the iovec array at the submission, and the application may then reuse it."""
    local, remote = cluster.get_paths("file")
    buffers = [ctypes.create_string_buffer(bytes(MIB) + letter * 2 * MIB, 3 * MIB) for letter in (b"a", b"b")]
    vector, pipe_buffer = make_vector(buffers[:1]), ctypes.create_string_buffer(1)
    reader, writer = os.pipe()
    with open_descriptor(local) as descriptor, Ring() as ring:
        ring.submit_entries(make_read(reader, pipe_buffer, 0, IOSQE_IO_HARDLINK),
                            make_ring_entry(IORING_OP_WRITEV, descriptor, 0, get_address(vector), 1))
        vector[0] = get_address(buffers[1])
        os.close(writer)
        assert ring.wait_for_results() == [0, 3 * MIB]
    os.close(reader)
    assert remote.read_bytes() == buffers[0].raw


def test_large_write_overwrites_data_beyond_the_cached_size(cluster):
    local, remote = cluster.get_paths("file")
    data = random.Random(1).randbytes(3 * MIB)
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor:
        remote.write_bytes(b"x" * len(data))
        assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(data), len(data), 0) == len(data)
    assert remote.read_bytes() == data


def test_write_ends_at_the_file_size_limit(cluster):
    local, remote = cluster.get_paths("file")
    data = random.Random(1).randbytes(3 * MIB)
    for open_flags in (0, os.O_DIRECT):
        for limit in (1000, 2 * MIB + 1000):
            command = [sys.executable, "-c", LIMITED_WRITE, local, str(open_flags), str(limit)]
            assert int(subprocess.check_output(command, input=data, cwd=SUPPORT_DIRECTORY)) == limit
            assert remote.read_bytes() == data[:limit]


def test_partly_failed_write_stores_a_prefix(cluster):
    """A further request begins at the cached size and has unknown flags, so it is refused in a longer file.

    The refusal raises the cached size. Without the offset defect, io_uring may then repeat the request.
    """
    buffer = ctypes.create_string_buffer(random.Random(1).randbytes(4 * MIB), 4 * MIB)
    # The first request does not begin at the cached size.
    offset, remote_offset = 4 * KIB, 2 * MIB + 8 * KIB
    for open_flags in (0, os.O_DIRECT):
        local, remote = cluster.get_paths(str(open_flags))
        refusal_count = cluster.get_stats(0).get("refused_call_count", 0)
        with (open_descriptor(local, os.O_WRONLY | os.O_CREAT | open_flags) as descriptor,
              open_descriptor(remote) as remote_descriptor):
            os.pwrite(remote_descriptor, REMOTE_DATA, remote_offset)
            count = run_after_reuse_of_slot(make_write(descriptor, buffer, offset))
        assert cluster.get_stats(0)["refused_call_count"] > refusal_count
        is_repeated = count == len(buffer) and not cluster.has_ring_offset_defect(open_flags)
        assert MIB - 4 * KIB < count <= MIB or is_repeated
        previous_data = bytes(remote_offset) + REMOTE_DATA
        assert remote.read_bytes() == bytes(offset) + buffer[:count] + previous_data[offset + count:]


def test_read_after_a_short_pread_is_no_continuation(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"x" * 4 * KIB)
    buffer = ctypes.create_string_buffer(4 * KIB)
    with open_descriptor(path) as descriptor, open_descriptor(cluster.mounts[0] / "copy") as target:
        for pread_size, ring_size in [(8 * KIB, 4 * KIB), (32 * MIB, 100)]:
            os.pread(descriptor, pread_size, 0)
            assert submit_io_uring(False, descriptor, buffer, ring_size, 0) == ring_size
        os.pread(descriptor, 32 * MIB, 0)
        assert os.sendfile(target, descriptor, 0, 4 * KIB) == 4 * KIB


@pytest.mark.parametrize("sizes", [(100, 95), (3 * MIB, 3 * MIB)])
def test_read_that_equals_a_continuation_gets_no_repeated_data(cluster, sizes):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"first")
    for setup_flags, first_flags in [(0, 0), (IORING_SETUP_SQPOLL, 0), (0, IOSQE_IO_HARDLINK)]:
        buffers = [ctypes.create_string_buffer(size) for size in sizes]
        with open_descriptor(path) as descriptor, Ring(8, setup_flags) as ring:
            results = ring.run_entries(make_read(descriptor, buffers[0], 0, first_flags),
                                       make_read(descriptor, buffers[1]))
        assert (results[0], buffers[0].value) == (5, b"first")
        is_refused = cluster.has_ring_offset_defect() and results[1] < 0
        assert (results[1], buffers[1].value) == ((-errno.EINTR, b"") if is_refused else (5, b"first"))


def test_offset_of_minus_one_advances_the_position_or_is_refused(cluster):
    local, remote = cluster.get_paths("file")
    for setup_flags, entry_flags, open_flags in RING_MODES:
        with open_descriptor(local, os.O_RDWR | os.O_CREAT | open_flags) as descriptor:
            for position in (0, 3):
                remote.write_bytes(REMOTE_DATA)
                os.lseek(descriptor, position, os.SEEK_SET)
                buffer = ctypes.create_string_buffer(4)
                with Ring(8, setup_flags) as ring:
                    results = (ring.run_entries(make_read(descriptor, buffer, -1, entry_flags))
                               + ring.run_entries(make_write(descriptor, LOCAL_DATA, -1, 0, entry_flags)))
                actual = results, buffer.value, os.lseek(descriptor, 0, os.SEEK_CUR), remote.read_bytes()
                if cluster.has_ring_offset_defect(open_flags):
                    assert actual == ([-errno.EINVAL] * 2, b"", position, REMOTE_DATA)
                else:
                    contents = REMOTE_DATA[:position + 4] + LOCAL_DATA.raw + REMOTE_DATA[position + 10:]
                    assert actual == ([4, 6], REMOTE_DATA[position:position + 4], position + 10, contents)


@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT])
def test_probe_predicts_the_position_after_an_io_uring_write(cluster, open_flags):
    """The offset -1 is not in the request, so the kernel's own behaviour shows."""
    assert "cannot probe the kernel" not in cluster.read_logs()["node-0"]
    with open_descriptor(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT | open_flags) as descriptor:
        assert run_after_reuse_of_slot(make_write(descriptor, LOCAL_DATA, -1)) == len(LOCAL_DATA)
        position = os.lseek(descriptor, 0, os.SEEK_CUR)
    assert position == (0 if cluster.has_ring_offset_defect(open_flags) else len(LOCAL_DATA))


def test_entries_of_other_files_do_not_affect_a_write(cluster, tmp_path):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local) as descriptor, open_descriptor(tmp_path / "other") as other, Ring() as ring:
        remote.write_bytes(REMOTE_DATA)
        assert ring.run_entries(make_write(other, LOCAL_DATA, -1),
                                make_write(other, LOCAL_DATA, 0, os.RWF_APPEND),
                                make_write(descriptor, LOCAL_DATA)) == [6] * 3
    assert remote.read_bytes() == LOCAL_DATA.raw + REMOTE_DATA[6:]


def test_append_flags_are_obeyed(cluster):
    for index, (setup_flags, entry_flags, open_flags) in enumerate(RING_MODES):
        local, remote = cluster.get_paths(str(index))
        with (open_descriptor(local, os.O_WRONLY | os.O_CREAT | open_flags) as descriptor,
              open_descriptor(local, os.O_WRONLY | os.O_APPEND | open_flags) as append_descriptor,
              open_descriptor(remote, os.O_WRONLY | os.O_APPEND) as remote_descriptor):
            with Ring(8, setup_flags) as ring:
                for target, offset, flags in [(descriptor, 0, os.RWF_APPEND), (descriptor, -1, os.RWF_APPEND),
                                              (append_descriptor, -1, 0)]:
                    os.write(remote_descriptor, REMOTE_DATA)
                    assert ring.run_entries(make_write(target, LOCAL_DATA, offset, flags, entry_flags)) == [6]
                header = ctypes.create_string_buffer(b"HEADER", 6)
                entry = make_write(append_descriptor, header, 0, RWF_NOAPPEND, entry_flags)
                assert ring.run_entries(entry) == [6]
        assert remote.read_bytes() == b"HEADER" + ((REMOTE_DATA + LOCAL_DATA.raw) * 3)[6:]


def test_offset_of_minus_one_in_a_replaced_entry_does_not_overwrite(cluster):
    local, remote = cluster.get_paths("file")
    other_data = ctypes.create_string_buffer(b"other\n", 6)
    with open_descriptor(local) as descriptor:
        assert run_after_reuse_of_slot(make_write(descriptor, LOCAL_DATA, -1)) == 6
        expected_result = -errno.EINVAL if cluster.has_ring_offset_defect() else 6
        assert run_after_reuse_of_slot(make_write(descriptor, other_data, -1)) == expected_result
        for _ in range(2):
            assert run_after_reuse_of_slot(make_write(descriptor, other_data, 6)) == 6
    assert remote.read_bytes() == LOCAL_DATA.raw + other_data.raw


def write_to_pipe(pipe, call_name):
    with open(os.memfd_create("source"), "wb") as source:
        os.pwrite(source.fileno(), LOCAL_DATA.raw, 0)
        if call_name == "sendfile":
            os.sendfile(pipe, source.fileno(), 0, len(LOCAL_DATA))
        elif call_name == "splice":
            os.splice(source.fileno(), pipe, len(LOCAL_DATA))
        else:
            os.pwritev(pipe, [LOCAL_DATA.raw], -1, os.RWF_APPEND if call_name == "append" else 0)


@pytest.mark.parametrize("call_name, ring_flags, expected", [
    ("write", os.RWF_APPEND, REMOTE_DATA + LOCAL_DATA.raw),
    ("append", 0, LOCAL_DATA.raw + REMOTE_DATA[6:]),
    ("sendfile", os.RWF_APPEND, REMOTE_DATA + LOCAL_DATA.raw),
    ("splice", os.RWF_APPEND, REMOTE_DATA + LOCAL_DATA.raw),
], ids=["append", "overwrite", "sendfile", "splice"])
def test_entry_that_starts_during_a_system_call_keeps_its_flags(cluster, call_name, ring_flags, expected):
    """With O_DIRECT, the submitting thread performs the entry while it writes the same bytes to a pipe."""
    local, remote = cluster.get_paths("file")
    trigger_reader, trigger_writer = os.pipe()
    full_reader, full_writer = os.pipe()
    pipe_size = fcntl.fcntl(full_writer, fcntl.F_GETPIPE_SZ)
    os.write(full_writer, bytes(pipe_size))
    trigger_buffer = ctypes.create_string_buffer(1)
    thread_id = threading.get_native_id()

    def start_entry():
        try:
            call_path = Path(f"/proc/{thread_id}/syscall")
            index = 3 if call_name == "splice" else 1
            wait_until(lambda: call_path.read_text().split()[index:index + 1] == [hex(full_writer)])
            os.write(trigger_writer, b"x")
            wait_until(lambda: remote.read_bytes() != REMOTE_DATA)
        finally:
            os.read(full_reader, pipe_size)

    with (open_descriptor(local, os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor, Ring() as ring,
          ThreadPoolExecutor(1) as executor):
        remote.write_bytes(REMOTE_DATA)
        ring.submit_entries(make_read(trigger_reader, trigger_buffer, 0, IOSQE_IO_HARDLINK),
                            make_write(descriptor, LOCAL_DATA, 0, ring_flags))
        starter = executor.submit(start_entry)
        write_to_pipe(full_writer, call_name)
        starter.result()
        assert ring.wait_for_results() == [1, 6]
    for pipe_end in (trigger_reader, trigger_writer, full_reader, full_writer):
        os.close(pipe_end)
    assert remote.read_bytes() == expected


@pytest.mark.parametrize("offset", [0, 6], ids=["start", "cached_size"])
def test_sendfile_ignores_the_flags_of_a_finished_entry(cluster, offset):
    local, remote = cluster.get_paths("file")
    with (open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as ring,
          open(os.memfd_create("source"), "wb") as source):
        os.pwrite(source.fileno(), LOCAL_DATA.raw, 0)
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)) == [6]
        with open_descriptor(remote, os.O_WRONLY) as writer:
            os.write(writer, REMOTE_DATA)
        os.lseek(descriptor, offset, os.SEEK_SET)
        # os.sendfile would retry after EINTR.
        assert LIBC.sendfile(descriptor, source.fileno(), None, ctypes.c_size_t(6)) == 6
    assert remote.read_bytes() == REMOTE_DATA[:offset] + LOCAL_DATA.raw + REMOTE_DATA[offset + 6:]


def test_append_with_the_buffer_of_a_finished_write_follows_a_remote_truncation(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as ring:
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA, 6)) == [6]
        os.ftruncate(descriptor, 6)
        os.truncate(remote, 0)
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)) == [6]
    assert remote.read_bytes() == LOCAL_DATA.raw


def test_overwrite_with_the_buffer_of_a_finished_append_is_not_appended(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_RDWR | os.O_CREAT | os.O_APPEND) as descriptor, Ring() as ring:
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA)) == [6]
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA, 0, RWF_NOAPPEND)) == [6]
        assert remote.read_bytes() == LOCAL_DATA.raw
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA, 2, RWF_NOAPPEND)) == [6]
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA)) == [6]
    assert remote.read_bytes() == LOCAL_DATA.raw[:2] + 2 * LOCAL_DATA.raw


def check_overwrites_with_reused_entries(ring, descriptor, path):
    """Overwrites 96 bytes with 16 entries. `ring` has room for 8."""
    entries = [make_write(descriptor, LOCAL_DATA, offset) for offset in range(0, 96, 6)]
    ring.submit_entries(*entries[:8])
    assert ring.run_entries(*entries[8:]) == [6] * 16
    assert path.read_bytes() == LOCAL_DATA.raw * 16


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR], ids=["write_only", "read_write"])
def test_overwrites_below_the_size_succeed_during_a_remote_truncation(cluster, access_mode):
    truncated_size = 1 << 20
    for file_index in range(8):
        local, remote = cluster.get_paths(f"file-{file_index}")
        remote.write_bytes(b"a" * (truncated_size + 1))
        with open_descriptor(local, access_mode) as descriptor, ThreadPoolExecutor(1) as executor:
            truncation = executor.submit(os.truncate, remote, truncated_size)
            for first_offset in range(0, truncated_size, 64 * 6):
                entries = [make_write(descriptor, LOCAL_DATA, first_offset + 6 * index)
                           for index in range(64)]
                is_last_batch = truncation.done()
                with Ring(32) as ring:
                    ring.submit_entries(*entries[:32])
                    assert ring.run_entries(*entries[32:]) == [6] * 64
                if is_last_batch:
                    break
            truncation.result()


def run_delayed_append(cluster, descriptor, change_file):
    """Returns the result of an RWF_APPEND with a reused entry, which takes its offset before `change_file`.

    The append waits for node-2 in the page fault of its buffer, and gives EFAULT if that node is expelled.
    """
    source_path = cluster.mounts[2] / "source"
    source_path.write_bytes(LOCAL_DATA.raw)
    with (open(source_path, "rb") as source,
          mmap.mmap(source.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
          ThreadPoolExecutor(1) as executor):
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        entry = make_ring_entry(IORING_OP_WRITE, descriptor, 0, address, 6, os.RWF_APPEND)

        def append_record():
            with Ring(8) as ring:
                ring.submit_entries(entry)
                return ring.run_entries(*[make_ring_entry(IORING_OP_NOP, -1, 0)] * 8)[0]

        cluster.pause("node-2")
        try:
            append = executor.submit(append_record)
            time.sleep(0.2)
            change_file()
        finally:
            cluster.resume("node-2")
    assert append.result() in (6, -errno.EINTR, -errno.EFAULT)
    return append.result()


@pytest.mark.parametrize("truncating_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("is_reopened", [False, True], ids=["one_open", "later_open"])
def test_append_with_a_reused_entry_keeps_a_remote_record_after_a_truncation(make_cluster, truncating_index,
                                                                             is_reopened):
    cluster = make_cluster(nodes=3, disk_size="128MiB")
    paths = cluster.get_paths("log")
    paths[1].write_bytes(bytes(64))
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, open(paths[1], "ab", buffering=0) as remote_file:
        os.truncate(paths[truncating_index], 0)
        if is_reopened:
            os.close(os.open(paths[0], os.O_RDONLY))
        result = run_delayed_append(cluster, descriptor, lambda: remote_file.write(REMOTE_DATA))
    expected_records = [LOCAL_DATA.raw, REMOTE_DATA] if result == 6 else [REMOTE_DATA]
    assert sorted(paths[1].read_bytes().splitlines(keepends=True)) == expected_records


def test_append_with_a_reused_entry_keeps_the_data_of_a_concurrent_rewrite(make_cluster):
    cluster = make_cluster(nodes=3, disk_size="128MiB")
    local, remote, _ = cluster.get_paths("log")
    remote.write_bytes(bytes(64))
    # The new data does not raise the cached size of a write-only file.
    with open_descriptor(local, os.O_WRONLY) as descriptor:
        run_delayed_append(cluster, descriptor, lambda: remote.write_bytes(REMOTE_DATA * 10))
    assert remote.read_bytes().startswith(REMOTE_DATA * 10)


@pytest.mark.parametrize("truncating_index", [0, 1], ids=["local", "remote"])
def test_overwrite_through_a_later_ring_succeeds_with_a_readable_descriptor(cluster, truncating_index):
    paths = cluster.get_paths("file")
    paths[1].write_bytes(b"a" * 96)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, open(paths[1], "ab", buffering=0) as remote_file:
        os.truncate(paths[truncating_index], 0)
        remote_file.write(b"b" * 96)
        with Ring(8) as ring:
            check_overwrites_with_reused_entries(ring, descriptor, paths[1])


def test_truncation_before_the_open_fails_no_overwrite_with_a_reused_entry(cluster):
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"a" * 96)
    with open(local, "rb"):
        remote.write_bytes(b"b" * 96)
    with open_descriptor(local, os.O_WRONLY) as descriptor, Ring(8) as ring:
        check_overwrites_with_reused_entries(ring, descriptor, remote)


@pytest.mark.parametrize("ring_size, stops_agents", [(16, False), (16, True), (8, False)],
                         ids=["intact_entries", "stopped_agents", "reused_entries"])
def test_overwrite_succeeds_after_a_remote_rewrite_of_a_closed_file(cluster, ring_size, stops_agents):
    """With `stops_agents`, the open cannot discard the old size as a possible append offset."""
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"a" * 192)
    local.stat()
    time.sleep(0.3)
    with open(remote, "wb", 0) as remote_file, contextlib.ExitStack() as stack, Ring(ring_size) as ring:
        local.stat()
        with stop_agents(cluster.pids["node-0"]) if stops_agents else contextlib.nullcontext():
            descriptor = stack.enter_context(open_descriptor(local, os.O_WRONLY))
        remote_file.write(b"b" * 192)
        # No offset is the cached size, at which a write with a reused entry may be an append.
        entries = [make_write(descriptor, LOCAL_DATA, offset) for offset in range(6, 192, 12)]
        ring.submit_entries(*entries[:8])
        assert ring.run_entries(*entries[8:]) == [6] * 16
    assert remote.read_bytes() == (b"b" * 6 + LOCAL_DATA.raw) * 16


def append_after_remote_hole(cluster):
    """Returns the results of an RWF_APPEND beside a finished write of its buffer, and of a retry on EINTR."""
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as ring:
        ring.run_entries(make_write(descriptor, LOCAL_DATA))
        os.ftruncate(descriptor, 0)
        os.truncate(remote, 100)
        append = make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)
        results = ring.run_entries(append)
        return results + ring.run_entries(append) if results == [-errno.EINTR] else results


def test_ambiguous_append_is_not_stored_in_a_hole(cluster):
    assert append_after_remote_hole(cluster)[-1] == 6
    assert (cluster.mounts[1] / "file").read_bytes() == bytes(100) + LOCAL_DATA.raw


def test_ambiguous_append_beside_an_unused_queue_is_not_stored_in_a_hole(cluster):
    with Ring():
        assert append_after_remote_hole(cluster)[-1] == len(LOCAL_DATA)
    assert (cluster.mounts[1] / "file").read_bytes() == bytes(100) + LOCAL_DATA.raw


@pytest.mark.parametrize("has_pending_poll", [False, True])
@pytest.mark.parametrize("has_message", [False, True])
def test_append_beside_a_finished_overwrite_of_another_queue_is_not_stored_in_a_hole(cluster, has_message,
                                                                                     has_pending_poll):
    local, remote = cluster.get_paths("file")
    with (open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, open(os.eventfd(0)) as event,
          Ring() as idle_ring, Ring() as ring):
        if has_message:
            # The extra completion makes `ring` seem idle during its append.
            if idle_ring.run_entries(make_ring_entry(IORING_OP_MSG_RING, ring.get_descriptor(), 0)) != [0]:
                pytest.skip("the kernel has no IORING_OP_MSG_RING")
            ring.submitted_count += 1
            ring.wait_for_results()
        idle_ring.run_entries(make_write(descriptor, LOCAL_DATA))
        if has_pending_poll:
            poll = make_ring_entry(IORING_OP_POLL_ADD, event.fileno(), 0, flags=select.POLLIN)
            idle_ring.submit_entries(poll)
        os.ftruncate(descriptor, 0)
        os.truncate(remote, 100)
        append = make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)
        if ring.run_entries(append) == [-errno.EINTR]:
            assert ring.run_entries(append) == [len(LOCAL_DATA)]
    assert remote.read_bytes() == bytes(100) + LOCAL_DATA.raw


def test_ambiguous_append_is_not_stored_in_a_hole_during_stat(cluster):
    local, remote = cluster.get_paths("file")
    local.touch()

    def check_appends():
        for _ in range(60):
            assert append_after_remote_hole(cluster)[-1] == 6
            assert remote.read_bytes() == bytes(100) + LOCAL_DATA.raw

    def refresh_cached_size():
        local.stat()
        time.sleep(random.random() * 0.001)

    run_concurrently([check_appends], background=[refresh_cached_size])


def test_appends_and_sparse_writes_of_one_buffer_succeed_on_one_node(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as ring:
        def write_record(offset, flags=0):
            assert ring.run_entries(make_write(descriptor, LOCAL_DATA, offset, flags)) == [6]

        write_record(0, os.RWF_APPEND)
        write_record(6)
        os.ftruncate(descriptor, 18)
        write_record(12)
        os.posix_fallocate(descriptor, 0, 24)
        write_record(18)
        os.pwrite(descriptor, LOCAL_DATA.raw, 30)
        write_record(24)
    assert remote.read_bytes() == LOCAL_DATA.raw * 6

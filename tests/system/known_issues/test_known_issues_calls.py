"""Open bugs of reads and writes. Each test asserts the result of a local disk."""

import contextlib
import ctypes
import errno
import functools
import os
import random
import select
import signal
import stat
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import foreign_truncation_support
import pytest
import timeouts_support
from concurrent_extensions_support import check_after_concurrent_extensions, overwrite_record
from directory_moves_support import restart_without_capabilities
from fuse_io_uring_support import (LOCAL_DATA, REMOTE_DATA, append_after_remote_hole,
                                   check_overwrites_with_reused_entries, make_read, make_write)
from fuse_split_calls_support import stop_node_during_split_call
from harness import KIB, MIB, mount_in_pid_namespace, open_descriptor, run_concurrently
from inode_locks import hold_inode_lock
from known_issue_support import is_successful, mark_known_issue
from limited_appends_support import APPEND_FLAGS, append_under_limit, check_append_without_capabilities
from short_reads_support import check_read_at_the_previous_end, read_with_io_uring
from system_calls import (IORING_OP_MSG_RING, IORING_OP_NOP, IORING_OP_POLL_ADD, LIBC, RWF_NOAPPEND, Ring,
                          make_ring_entry, open_on_failing_node, submit_io_uring)
from timeouts_support import (PAUSED_NODE_SETTINGS, STALL_DURATION, check_timeout_of_splices_from_one_pipe,
                              run_with_alternating_stalls)
from users import User, impersonate

foreign_paths = foreign_truncation_support.paths

REQUEST_SIZE = 128 * KIB
MAX_STALL_COUNT = 4
# Reports its start on stderr, and appends to stdout under a limit of 1 MiB after the end of stdin.
LIMITED_APPEND_PROGRAM = """
import os, resource
resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
os.write(2, b"started")
os.read(0, 1)
os.write(1, b"record")
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


@pytest.fixture
def untraceable_paths(cluster):
    """One file through a node that cannot trace the test, and through another node."""
    cluster.restart_without_tracing("node-0")
    return cluster.get_paths("file")


@mark_known_issue("a WRITE does not show RWF_NOAPPEND, so it is refused with EOPNOTSUPP")
def test_untraceable_write_obeys_rwf_noappend(untraceable_paths):
    local, remote = untraceable_paths
    remote.write_bytes(b"aaaa")
    with open_descriptor(local, os.O_WRONLY | os.O_APPEND) as descriptor:
        assert is_successful(os.pwritev, descriptor, [b"b"], 2, RWF_NOAPPEND)
    assert remote.read_bytes() == b"aaba"


@mark_known_issue("an untraceable write at a recent cached size may be an append, so it gets EINTR")
def test_concurrent_untraceable_writes_of_one_header_succeed(cluster):
    for name in ("node-0", "node-1"):
        cluster.restart_without_tracing(name)
    for file_index in range(100):
        local, remote = cluster.get_paths(str(file_index))
        with open_descriptor(local) as local_descriptor, open_descriptor(remote) as remote_descriptor:
            # os.pwrite would repeat the call after EINTR.
            writes = [functools.partial(LIBC.pwrite, descriptor, b"header", ctypes.c_size_t(6),
                                        ctypes.c_long(0))
                      for descriptor in (local_descriptor, remote_descriptor)]
            assert run_concurrently(writes) == [6, 6]


@mark_known_issue("until an agent has taken the inode lock, such a write may be the second part of an append")
def test_untraceable_overwrite_at_the_end_of_the_last_write_succeeds(foreign_paths):
    check_after_concurrent_extensions(
        foreign_paths, lambda descriptor, record_index, remote: overwrite_record(descriptor, record_index))


@mark_known_issue("an ftruncate to the cached size equals the kernel's truncation after a failed write")
def test_ftruncate_outside_the_pid_namespace_succeeds_during_remote_appends(foreign_paths):
    local, remote = foreign_paths
    with open_descriptor(local) as descriptor, open_descriptor(remote, os.O_WRONLY | os.O_APPEND) as appender:

        def count_failures():
            return sum(LIBC.ftruncate(descriptor, ctypes.c_long(0)) != 0 for _ in range(600))

        assert run_concurrently([count_failures], [functools.partial(os.write, appender, b"record")]) == [0]


@mark_known_issue("a WRITE has no supplementary groups, and /proc does not show its thread")
def test_group_member_outside_the_pid_namespace_keeps_the_set_group_id_bit(foreign_paths):
    local, remote = foreign_paths
    remote.touch()
    os.chown(remote, 1001, 2000)
    remote.chmod(0o2660)
    with open_descriptor(local) as descriptor, impersonate(User(1000, supplementary_group_ids=(2000,))):
        os.write(descriptor, b"data")
    assert stat.S_IMODE(remote.stat().st_mode) == 0o2660


@mark_known_issue("a write with RWF_NOAPPEND at a stale cached size equals an append")
def test_ambiguous_overwrite_at_the_cached_size_is_not_appended(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, APPEND_FLAGS) as descriptor, Ring() as ring:
        ring.run_entries(make_write(descriptor, LOCAL_DATA))
        with open_descriptor(remote, APPEND_FLAGS) as remote_descriptor:
            os.write(remote_descriptor, REMOTE_DATA)
        ring.run_entries(make_write(descriptor, LOCAL_DATA, 6, RWF_NOAPPEND))
    assert remote.read_bytes() == 2 * LOCAL_DATA.raw + REMOTE_DATA[6:]


@mark_known_issue("a write with RWF_APPEND at a stale cached size equals a write into the hole")
def test_append_with_a_reused_entry_is_not_stored_in_a_hole(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring(8) as ring:
        os.truncate(remote, 100)
        ring.submit_entries(make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND))
        ring.run_entries(*[make_ring_entry(IORING_OP_NOP, -1, 0)] * 8)
    assert remote.read_bytes() == bytes(100) + LOCAL_DATA.raw


@mark_known_issue("an append beside a finished write of the same buffer is refused with EINTR")
def test_ambiguous_append_succeeds_after_a_remote_extension(cluster):
    assert append_after_remote_hole(cluster) == [6]


@mark_known_issue("the counters of a queue do not show which of its entries is pending")
def test_overwrite_succeeds_beside_a_finished_append_of_an_active_queue(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as other_ring, Ring() as ring:
        other_ring.run_entries(make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND))
        with open(os.eventfd(0)) as event:
            poll = make_ring_entry(IORING_OP_POLL_ADD, event.fileno(), 0, flags=select.POLLIN)
            other_ring.submit_entries(poll)
            os.truncate(remote, 100)
            assert ring.run_entries(make_write(descriptor, LOCAL_DATA, len(LOCAL_DATA))) == [len(LOCAL_DATA)]


def post_extra_completion(ring):
    """Afterwards the submission and completion tails of `ring` are equal while one entry is pending."""
    with Ring() as sender:
        if sender.run_entries(make_ring_entry(IORING_OP_MSG_RING, ring.get_descriptor(), 0)) != [0]:
            pytest.skip("the kernel has no IORING_OP_MSG_RING")
    ring.submitted_count += 1
    ring.wait_for_results()


@pytest.mark.xfail(reason="after an extra completion, both queues seem idle", strict=False)
def test_overwrite_after_an_extra_completion_succeeds_beside_a_finished_append(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring() as idle_ring, Ring() as ring:
        idle_ring.run_entries(make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND))
        post_extra_completion(ring)
        os.truncate(remote, 100)
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA, len(LOCAL_DATA))) == [len(LOCAL_DATA)]


@pytest.mark.xfail(reason="only the queue of the finished overwrite seems active", strict=False)
def test_append_after_an_extra_completion_is_not_stored_in_a_hole_beside_an_active_queue(cluster):
    local, remote = cluster.get_paths("file")
    with (open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, open(os.eventfd(0)) as event,
          Ring() as other_ring, Ring() as ring):
        other_ring.run_entries(make_write(descriptor, LOCAL_DATA))
        other_ring.submit_entries(make_ring_entry(IORING_OP_POLL_ADD, event.fileno(), 0, flags=select.POLLIN))
        os.ftruncate(descriptor, 0)
        post_extra_completion(ring)
        os.truncate(remote, 100)
        append = make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)
        if ring.run_entries(append) == [-errno.EINTR]:
            ring.run_entries(append)
    assert remote.read_bytes() == bytes(100) + LOCAL_DATA.raw


@pytest.mark.xfail(reason="the cached size is not lowered, and a WRITE omits RWF_APPEND", strict=False)
def test_untraceable_append_with_a_flag_follows_a_remote_truncation_without_the_agent(cluster, tmp_path):
    remote = cluster.mounts[0] / "log"
    command_prefix = ["setpriv", "--bounding-set=-dac_read_search", "--inh-caps=-dac_read_search"]
    with (mount_in_pid_namespace(cluster, tmp_path / "mount", command_prefix) as mount,
          open_descriptor(mount / "log") as descriptor):
        os.write(descriptor, b"a" * 5000)
        os.truncate(remote, 2000)
        os.pwritev(descriptor, [b"record"], 0, os.RWF_APPEND)
    assert remote.stat().st_size == 2006


@mark_known_issue("a write at the truncated size may be an append, so it is refused with EINTR")
def test_overwrite_through_a_later_ring_succeeds_after_a_remote_rewrite(cluster):
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"a" * 96)
    with open_descriptor(local, os.O_WRONLY) as descriptor:
        remote.write_bytes(b"b" * 96)
        with Ring(8) as ring:
            check_overwrites_with_reused_entries(ring, descriptor, remote)


@mark_known_issue("an open with O_WRONLY keeps a stale cached size, at which a write may be an append")
def test_overwrite_with_a_reused_entry_succeeds_after_a_remote_extension(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor, Ring(8) as ring:
        with open(remote, "ab") as remote_file:
            remote_file.write(b"b" * 96)
        check_overwrites_with_reused_entries(ring, descriptor, remote)


@mark_known_issue("a correction waits 20 ms for an agent for each blocked inode lock before it")
def test_size_correction_of_an_idle_file_does_not_time_out_behind_blocked_files(cluster):
    blocked_count = 200
    local_paths, remote_paths = zip(*(cluster.get_paths(str(index)) for index in range(blocked_count + 1)))
    for path in remote_paths:
        path.write_bytes(REMOTE_DATA)
    with ThreadPoolExecutor(blocked_count) as executor, contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, APPEND_FLAGS)) for path in local_paths]
        for descriptor in descriptors[1:]:
            stack.enter_context(hold_inode_lock(descriptor))
        truncations = [executor.submit(os.truncate, path, 0) for path in remote_paths[1:]]
        time.sleep(0.2)
        os.truncate(remote_paths[0], 0)
        for truncation in truncations:
            truncation.result()
    assert cluster.get_stats(0).get("locked_correction_timeout_count", 0) <= blocked_count


@mark_known_issue("without the agent, only the size of a file of a traceable thread is lowered")
def test_append_after_a_remote_truncation_is_not_cut_without_the_agent(cluster):
    check_append_without_capabilities(cluster, os.O_WRONLY, ["dac_read_search", "sys_ptrace"])


@mark_known_issue("without the agent, the size of a file with a reader of its pages is not lowered")
def test_append_beside_a_page_reader_is_not_cut_without_the_agent(cluster):
    restart_without_capabilities(cluster, ["node-0"], ["dac_read_search"])
    local, remote = cluster.get_paths("log")
    with (open_descriptor(local, os.O_RDWR | os.O_APPEND | os.O_CREAT) as descriptor,
          open(os.memfd_create("output"), "wb") as output):
        os.ftruncate(descriptor, MIB - 1)
        os.sendfile(output.fileno(), descriptor, 0, 1)
        os.truncate(remote, 0)
        append_under_limit(descriptor)
    assert remote.read_bytes() == b"record"


@pytest.mark.xfail(reason="without the agent, only the opener and the last writer are searched", strict=False)
def test_first_append_to_an_inherited_log_is_not_cut_without_the_agent(cluster):
    restart_without_capabilities(cluster, ["node-0"])
    local, remote = cluster.get_paths("log")
    remote.write_bytes(bytes(MIB - 1))
    with contextlib.ExitStack() as stack:
        with open_descriptor(local, APPEND_FLAGS) as descriptor:
            command = [sys.executable, "-c", LIMITED_APPEND_PROGRAM]
            child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=descriptor,
                                     stderr=subprocess.PIPE)
            stack.enter_context(child)
            stack.callback(child.kill)
        # The fstat of the interpreter's startup would refresh the size.
        assert select.select([child.stderr], [], [], 20)[0]
        os.truncate(remote, 0)
        child.communicate(timeout=20)
    assert remote.read_bytes() == b"record"


@pytest.mark.xfail(reason="the kernel checks the overlap at its cached size", strict=False)
def test_copy_within_a_file_succeeds_after_a_remote_truncation_without_the_agent(cluster):
    restart_without_capabilities(cluster, ["node-0"])
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"x" * 1000)
    with open_descriptor(local) as descriptor:
        os.truncate(remote, 100)
        assert os.copy_file_range(descriptor, descriptor, 1000, 0, 200) == 100


@mark_known_issue("a read at the end of an earlier short read equals the continuation of io_uring")
def test_untraceable_io_uring_read_at_the_previous_end_succeeds(untraceable_paths):
    check_read_at_the_previous_end(untraceable_paths[0], read_with_io_uring)


@mark_known_issue("the requests of a large RWF_APPEND write equal those of a large extending write")
def test_large_untraceable_append_with_a_flag_is_one_write_or_is_refused(cluster, untraceable_paths):
    with open_descriptor(untraceable_paths[0], os.O_WRONLY | os.O_CREAT) as descriptor:
        is_written = is_successful(os.pwritev, descriptor, [bytes(3 * REQUEST_SIZE)], 0, os.RWF_APPEND)
    assert cluster.get_stats(0).get("write_count", 0) == (1 if is_written else 0)


@mark_known_issue("a WRITE does not show that its call has further requests")
def test_untraceable_vector_with_many_buffers_is_one_write(cluster, untraceable_paths):
    with open_descriptor(untraceable_paths[0], os.O_WRONLY | os.O_CREAT) as descriptor:
        assert os.writev(descriptor, [bytearray(b"x") for _ in range(1000)]) == 1000
    assert cluster.get_stats(0)["write_count"] == 1


@mark_known_issue("with the offset defect the position does not advance, and a WRITE does not show -1")
def test_untraceable_io_uring_writes_at_the_position_follow_each_other(untraceable_paths):
    local, remote = untraceable_paths
    with open_descriptor(local, os.O_RDWR | os.O_CREAT | os.O_DIRECT) as descriptor:
        for data in (b"head", b"body"):
            assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(data), 4, -1) == 4
    assert remote.read_bytes() == b"headbody"


@mark_known_issue("each request of io_uring is committed by itself")
def test_io_uring_write_above_the_request_size_is_one_write(cluster):
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(MIB), MIB, 0) == MIB
    assert cluster.get_stats(0)["write_count"] == 1


@mark_known_issue("the pin times out beside truncations and page READs, so other calls can tear the write")
def test_extending_io_uring_writes_keep_their_pins_beside_page_readers(cluster):
    buffer = ctypes.create_string_buffer(400_008)
    paths = cluster.get_paths("file")
    paths[0].touch()
    deadline = time.monotonic() + 15

    def get_timeout_count():
        return sum(cluster.get_stats(index).get("call_pin_timeout_count", 0) for index in range(len(paths)))

    def write_records(path):
        with open_descriptor(path) as descriptor:
            while time.monotonic() < deadline and get_timeout_count() == 0:
                for _ in range(3):
                    submit_io_uring(True, descriptor, buffer, len(buffer), os.fstat(descriptor).st_size)
                os.ftruncate(descriptor, 0)

    def read_last_record(path):
        with open_descriptor(path, os.O_RDONLY) as descriptor, open(os.devnull, "wb") as output:
            offset = max(0, os.fstat(descriptor).st_size - len(buffer))
            is_successful(os.sendfile, output.fileno(), descriptor, offset, len(buffer))

    run_concurrently([functools.partial(write_records, path) for path in paths],
                     [functools.partial(read_last_record, path) for path in paths])
    assert get_timeout_count() == 0


@mark_known_issue("with the offset defect, the offset -1 is refused with EINVAL")
def test_io_uring_write_at_the_position_succeeds(cluster):
    with open_descriptor(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT | os.O_DIRECT) as descriptor:
        assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(4), 4, -1) == 4


def read_with_one_submission(path, sizes):
    """Returns the result of a read at the offset 0 for each of `sizes`."""
    buffers = [ctypes.create_string_buffer(size) for size in sizes]
    with open_descriptor(path, os.O_RDONLY | os.O_DIRECT) as descriptor, Ring() as ring:
        return ring.run_entries(*(make_read(descriptor, buffer) for buffer in buffers))


@mark_known_issue("with the offset defect, a read that equals a continuation is refused with EINTR")
def test_overlapping_io_uring_reads_at_the_end_succeed(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"first")
    assert read_with_one_submission(path, [100, 95]) == [5, 5]


@mark_known_issue("with the offset defect, another entry hides the continuation of a large read")
def test_large_untraceable_io_uring_read_ends_at_the_end_of_the_file(untraceable_paths):
    local, remote = untraceable_paths
    remote.write_bytes(b"first")
    assert read_with_one_submission(local, [2 * REQUEST_SIZE] * 2)[0] == 5


@mark_known_issue("the kernel drops an error once it has transferred bytes")
@pytest.mark.parametrize("is_write", [True, False], ids=["write", "read"])
def test_split_call_of_a_killed_node_gives_its_full_count_or_an_error(cluster, is_write):
    local, remote = cluster.get_paths("file")
    data = random.Random(1).randbytes(8 * MIB)
    remote.write_bytes(b"x" if is_write else data)
    with open_on_failing_node(local) as descriptor, ThreadPoolExecutor(1) as executor:
        os.pread(descriptor, 1, 0)
        os.pwrite(descriptor, data[:1], 0)

        def transfer_data():
            return os.pwrite(descriptor, data, 0) if is_write else len(os.pread(descriptor, len(data), 0))

        call = stop_node_during_split_call(cluster, executor, transfer_data, signal.SIGKILL)
        assert isinstance(call.exception(), OSError) or call.result() == len(data)


def count_outlasted_stalls(cluster, function):
    """Returns the number of stalls of all block servers that have ended during `function`."""
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    stall_count = 0

    def stall_requests():
        nonlocal stall_count
        if stall_count < MAX_STALL_COUNT:
            cluster.pause(*block_servers)
            time.sleep(STALL_DURATION)
            cluster.resume(*block_servers)
            stall_count += 1
        time.sleep(0.02)

    def call_function():
        with contextlib.suppress(OSError):
            function()
        return stall_count

    return run_concurrently([call_function], background=[stall_requests])[0]


@mark_known_issue("a WRITE does not show that its thread has waited for the mutex of a pipe")
def test_untraceable_splices_from_one_pipe_share_a_timeout(make_cluster):
    check_timeout_of_splices_from_one_pipe(make_cluster, is_traceable=False)


@mark_known_issue("the requests of an untraceable sendfile equal those of a loop of writes")
def test_stalls_of_an_untraceable_sendfile_share_its_timeout(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, operation_timeout="2s", lease_duration="60s")
    cluster.restart_without_tracing("node-0")
    with (open(os.memfd_create("source"), "wb") as source,
          open_descriptor(cluster.mounts[0] / "file") as target):
        source.truncate(64 * MIB)
        send_file = functools.partial(os.sendfile, target, source.fileno(), 0, 64 * MIB)
        assert count_outlasted_stalls(cluster, send_file) < MAX_STALL_COUNT


@mark_known_issue("the requests of a path with .. equal those of a loop of calls, and none is a stall")
def test_short_stalls_of_a_path_with_parent_components_share_its_timeout(make_cluster, monkeypatch):
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    monkeypatch.setattr(timeouts_support, "STALL_DURATION", 0.6)
    path = root = cluster.mounts[0]
    for index in range(12):
        (root / str(index)).mkdir()
        (cluster.mounts[1 + index % 2] / str(index)).chmod(0o750)
        path = path / str(index) / ".."
    start_time = time.monotonic()
    with contextlib.suppress(OSError):
        run_with_alternating_stalls(cluster, path.stat)
    # The timeout is 2 s.
    assert time.monotonic() - start_time < 4

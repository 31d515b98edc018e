"""Open bugs of reads and writes. Each test asserts the result of a local disk."""

import contextlib
import ctypes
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
from fuse_io_uring_support import REMOTE_DATA
from fuse_split_calls_support import stop_node_during_split_call
from harness import KIB, MIB, mount_in_pid_namespace, open_descriptor, run_concurrently
from inode_locks import hold_inode_lock
from known_issue_support import is_successful, mark_known_issue
from limited_appends_support import APPEND_FLAGS, append_under_limit, check_append_without_capabilities
from system_calls import LIBC, RWF_NOAPPEND, open_on_failing_node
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

"""Open bugs of reads and writes. Each test asserts the result of a local disk."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fuse_io_uring_support import REMOTE_DATA
from harness import KIB, MIB, open_descriptor, run_concurrently, run_gyrefs, wait_until
from inode_locks import hold_inode_lock
from known_issue_support import mark_known_issue
from limited_appends_support import APPEND_FLAGS, append_under_limit, open_and_link_after_remote_truncation
from node_id_modes import stop_agents
from system_calls import get_cached_size

REQUEST_SIZE = 128 * KIB
MAX_STALL_COUNT = 4


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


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


@mark_known_issue("a LINK gives a file whose cached size is too high a new node id")
def test_descriptor_keeps_its_path_after_a_remote_truncation_and_a_link(cluster):
    local, remote = cluster.get_paths("log")
    with open_and_link_after_remote_truncation(local, remote) as file:
        local.stat()
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(local)


@pytest.mark.xfail(reason="the kernel applies RLIMIT_FSIZE to its cached size before any request",
                   raises=AssertionError, strict=True)
def test_append_after_a_remote_truncation_is_not_cut_if_the_correction_stalls(cluster):
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        os.ftruncate(descriptor, MIB - 1)
        with stop_agents(cluster.pids["node-0"]):
            os.truncate(remote, 0)
            append_under_limit(descriptor)
    assert remote.read_bytes() == b"record"


@mark_known_issue("the kernel derives the position from the size marker")
def test_position_after_an_append_with_a_late_lease_is_the_end_of_its_record(cluster):
    path = cluster.mounts[0] / "log"
    with (open_descriptor(path, APPEND_FLAGS) as descriptor, open_descriptor(path, os.O_RDONLY),
          ThreadPoolExecutor(1) as executor):
        cluster.pause("manager-0")
        try:
            wait_until(lambda: get_cached_size(descriptor) > 1 << 62)
            append = executor.submit(os.write, descriptor, b"record")
            time.sleep(0.5)
        finally:
            cluster.resume("manager-0")
        assert append.result() == os.lseek(descriptor, 0, os.SEEK_CUR)


@mark_known_issue("the requests of one sendfile call look like those of separate calls")
def test_snapshot_contains_a_sendfile_call_whole_or_not_at_all(make_cluster, tmp_path):
    mount, remote_mount = make_cluster(nodes=2, block_servers=3, managers=1).mounts
    data = os.urandom(48 * MIB)
    (tmp_path / "source").write_bytes(data)
    call_ends = [0]

    def send_file():
        while call_ends[-1] < len(data):
            call_ends.append(call_ends[-1] + os.sendfile(target, source, None, len(data)))

    def create_snapshot_during_call():
        wait_until(lambda: (remote_mount / "target").stat().st_size > 0)
        run_gyrefs("snapshot", "create", remote_mount, "backup")

    with open_descriptor(tmp_path / "source") as source, open_descriptor(mount / "target") as target:
        run_concurrently([send_file, create_snapshot_during_call])
    assert (mount / ".snapshots/backup/target").stat().st_size in call_ends

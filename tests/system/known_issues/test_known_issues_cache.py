"""Open bugs of the kernel's cached pages, sizes, entries and permissions. Each test asserts the promise."""

import contextlib
import os
import select
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from acl_support import DEFAULT_ACL, encode_acl
from delayed_processes import occupy_processor
from fault_support import SHORT_LEASE
from containers import run_node_in_pid_namespace
from denied_paths import restart_without_kernel_stacks
from harness import open_descriptor, run_concurrently, wait_until
from known_issue_cache_support import SMALL_CLUSTER, is_successful
from known_issue_support import mark_known_issue
from mapped_file_changes_support import poll_mapping
from page_readers import PageReader
from splice_barrier_support import run_spinner, splice_page, start_barrier_check
from system_calls import LIBC, UNPRIVILEGED_ID, drop_privileges, get_cached_size

IN_CREATE = 0x100


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, **SMALL_CLUSTER)


@pytest.fixture
def short_lease_cluster(make_cluster):
    return make_cluster(nodes=2, lease_duration=SHORT_LEASE, **SMALL_CLUSTER)


@contextlib.contextmanager
def pause_node(cluster):
    cluster.pause("node-0")
    try:
        yield
    finally:
        cluster.resume("node-0")


def overwrite_file(path):
    with open_descriptor(path) as descriptor:
        os.pwrite(descriptor, b"new", 0)


@mark_known_issue("getcwd reads cached entries, whose invalidation would detach mounts")
def test_getcwd_gives_no_old_path_while_the_node_is_out_of_the_cluster(short_lease_cluster):
    local, remote = short_lease_cluster.mounts
    (remote / "old").mkdir()
    with contextlib.chdir(local / "old"), pause_node(short_lease_cluster):
        (remote / "old").rename(remote / "new")
        with contextlib.suppress(OSError):
            assert os.getcwd() == str(local / "new")


@mark_known_issue("the kernel answers getxattr on a descriptor from its cached ACL")
def test_descriptor_shows_no_old_acl_during_a_lapse(short_lease_cluster):
    local_path, remote_path = short_lease_cluster.get_paths("directory")
    remote_path.mkdir()
    old_acl = encode_acl(users=[(1234, 6)])
    os.setxattr(remote_path, DEFAULT_ACL, old_acl)
    with open_descriptor(local_path, os.O_RDONLY) as descriptor, ThreadPoolExecutor(1) as executor:
        os.getxattr(descriptor, DEFAULT_ACL)
        with pause_node(short_lease_cluster):
            os.setxattr(remote_path, DEFAULT_ACL, encode_acl(users=[(1235, 6)]))
            result = executor.submit(os.getxattr, descriptor, DEFAULT_ACL)
            wait([result], timeout=1)
        assert result.exception() is not None or result.result() != old_acl


@mark_known_issue("only a running process can drop cached pages", strict=True)
def test_mapping_shows_no_old_page_while_daemon_and_supervisor_are_stopped(short_lease_cluster):
    local_path, remote_path = short_lease_cluster.get_paths("file")
    remote_path.write_bytes(b"old")
    supervisor = short_lease_cluster.find_supervisor("node-0")
    with PageReader(local_path) as reader:
        reader.run("mapping", 0)
        os.kill(supervisor, signal.SIGSTOP)
        try:
            with pause_node(short_lease_cluster):
                overwrite_file(remote_path)
                reader.start("mapping", 0)
                result = reader.get_result() if reader.has_result(timeout=10) else None
        finally:
            os.kill(supervisor, signal.SIGCONT)
        wait_until(lambda: is_successful(local_path.stat))
    assert result != "old"


@mark_known_issue("statx with AT_STATX_DONT_SYNC returns the cached size without a request")
def test_cached_size_is_one_of_the_file_while_the_lease_is_late(short_lease_cluster):
    local_path, remote_path = short_lease_cluster.get_paths("file")
    remote_path.write_bytes(b"old")
    with open_descriptor(local_path, os.O_PATH) as descriptor, PageReader(local_path):
        with pause_node(short_lease_cluster):
            remote_path.write_bytes(b"longer")
            assert get_cached_size(descriptor) in (0, len(b"old"), len(b"longer"))


@mark_known_issue("a raise can overtake the truncating thread, and the READ then fails")
def test_mapping_outlasts_truncation_and_growth(make_cluster):
    cluster = make_cluster(nodes=4, **SMALL_CLUSTER)
    paths = cluster.get_paths("file")
    paths[0].write_bytes(b"x" * 200)
    with (poll_mapping(paths[0]), poll_mapping(paths[1]), open_descriptor(paths[2], os.O_WRONLY) as truncator,
          open_descriptor(paths[3], os.O_WRONLY) as writer):
        run_concurrently([lambda: [os.ftruncate(truncator, 100) for _ in range(200)]],
                         background=[lambda: os.pwrite(writer, b"x" * 100, 100)])


@mark_known_issue("the splice barrier finds only the threads in the daemon's /proc")
def test_append_waits_for_a_holder_outside_the_pid_namespace(cluster):
    """The holder has received its descriptor from that namespace, and can splice cached pages."""
    remote_path = cluster.mounts[0] / "file"
    remote_path.write_bytes(b"x")
    with (run_node_in_pid_namespace(cluster, "--mount-proc") as (mount, program),
          contextlib.ExitStack() as stack):
        program.run_statements(f"descriptor = os.open('{mount}/file', os.O_RDONLY)")
        reader = program.copy_descriptor("descriptor")
        stack.callback(os.close, reader)
        with (open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer,
              run_spinner(reader, "inherited") as pid):
            for _ in range(5):
                program.run_statements("os.splice(descriptor, os.pipe()[1], 4096, offset_src=0)")
                assert_barrier_has_waited = start_barrier_check(pid)
                os.write(writer, b"x")
                assert_barrier_has_waited()


@mark_known_issue("the size may not rise under a thread that could be preempted in splice")
def test_starved_reader_fails_no_remote_append(make_cluster):
    cluster = make_cluster(nodes=2, operation_timeout="2s", **SMALL_CLUSTER)
    restart_without_kernel_stacks(cluster, "node-0")
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"x")
    with (open_descriptor(local_path, os.O_RDONLY) as reader,
          open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer):
        with (run_spinner(reader, "inherited") as pid,
              occupy_processor() as processor, occupy_processor(), occupy_processor()):
            os.sched_setaffinity(pid, {processor})
            os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
            has_appended = is_successful(splice_page, reader) and is_successful(os.write, writer, b"x")
        # The calls that directly follow a timeout can inherit it.
        wait_until(lambda: is_successful(os.fstat, writer) and is_successful(os.fstat, reader))
    assert has_appended


@mark_known_issue("the kernel checks its cached owner, and does not report an open with O_PATH", strict=True)
def test_new_owner_changes_the_mode_through_a_path_descriptor(cluster):
    local_path, remote_path = cluster.get_paths("file")
    remote_path.touch()
    with open_descriptor(local_path, os.O_PATH) as descriptor:
        os.chown(remote_path, UNPRIVILEGED_ID, UNPRIVILEGED_ID)
        with drop_privileges():
            assert is_successful(os.chmod, f"/proc/self/fd/{descriptor}", 0o600)


@mark_known_issue("FUSE reports no watch, and no notification raises an event", strict=True)
def test_inotify_reports_a_remote_creation(cluster):
    local, remote = cluster.mounts
    with open(LIBC.inotify_init(), "rb") as instance:
        LIBC.inotify_add_watch(instance.fileno(), bytes(local), IN_CREATE)
        (remote / "file").touch()
        assert select.select([instance], [], [], 1)[0]

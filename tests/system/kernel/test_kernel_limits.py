"""Calls that the kernel decides without a FUSE request.

The tests of LocalLockFilter are skipped on a kernel that refuses it. scripts/test-in-guest runs them.
"""

import contextlib
import errno
import fcntl
import os
import re
import stat
import struct
import subprocess
import threading
from itertools import takewhile
from pathlib import Path

import pytest
from harness import list_mount_points, make_command, open_descriptor, wait_until
from system_calls import LIBC, call_fcntl_lock, drop_privileges, expect_error, raise_if_failed

F_SETDELEG = 1040
FUSE_LOOKUP, FUSE_GETATTR, FUSE_UNLINK, FUSE_OPEN = 1, 3, 10, 14
FUSE_RELEASE, FUSE_INIT, FUSE_OPENDIR = 18, 26, 27
FUSE_POSIX_LOCKS, FUSE_FLOCK_LOCKS = 1 << 1, 1 << 10
FUSE_NOTIFY_INVAL_ENTRY = 3
FUSE_ROOT_ID, FILE_NODE_ID = 1, 2
MNT_DETACH = 2
IN_CREATE = 0x100
USER_ID = 1001
# The errors that come from the kernel's configuration. A faulty program gives EACCES or EINVAL.
FILTER_REFUSAL = re.compile(
    "directories may be local to this node: .*(Operation not permitted|lacks bpf|btf/vmlinux.*)")


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


@pytest.fixture
def filtered_cluster(cluster):
    if refusal := FILTER_REFUSAL.search(cluster.read_logs()["node-0"]):
        pytest.skip(f"the kernel refuses LocalLockFilter: {refusal[1]}")
    return cluster


@pytest.fixture
def unfiltered_cluster(cluster):
    if not FILTER_REFUSAL.search(cluster.read_logs()["node-0"]):
        pytest.skip("the kernel accepts LocalLockFilter")
    return cluster


def encode_attributes(node_id):
    """A struct fuse_attr."""
    mode = (stat.S_IFREG if node_id == FILE_NODE_ID else stat.S_IFDIR) | 0o755
    return struct.pack("Q52xII20x", node_id, mode, 1)


class RecordingServer:
    """A minimal FUSE server that asks for all locks. Every name but "file" is a directory."""

    def __init__(self):
        self.device = open("/dev/fuse", "r+b", buffering=0)
        self.opcodes = []
        self.unanswered_opcodes = set()
        self.unanswered_uniques = []

    def serve_requests(self):
        """Returns after the unmount."""
        with self.device, contextlib.suppress(OSError):
            while True:
                request = self.device.read(1 << 20)
                _, opcode, unique, node_id = struct.unpack_from("IIQQ", request)
                self.opcodes.append(opcode)
                if opcode in self.unanswered_opcodes:
                    self.unanswered_uniques.append(unique)
                    continue
                child_id = FILE_NODE_ID if request.endswith(b"file\0") else FILE_NODE_ID + node_id
                body = {FUSE_INIT: struct.pack("IIII48x", 7, 31, 0, FUSE_POSIX_LOCKS | FUSE_FLOCK_LOCKS),
                        FUSE_LOOKUP: struct.pack("Q32x", child_id) + encode_attributes(child_id),
                        FUSE_GETATTR: bytes(16) + encode_attributes(node_id),
                        FUSE_OPEN: bytes(16), FUSE_OPENDIR: bytes(16)}.get(opcode, b"")
                # The kernel refuses a reply to FORGET.
                with contextlib.suppress(FileNotFoundError):
                    self.send_message(0, unique, body)

    def send_message(self, code, unique, body):
        self.device.write(struct.pack("IiQ", 16 + len(body), code, unique) + body)

    def invalidate_entry(self, parent_id, name):
        body = struct.pack("QI4x", parent_id, len(name)) + name + b"\0"
        self.send_message(FUSE_NOTIFY_INVAL_ENTRY, 0, body)


@contextlib.contextmanager
def mount_recording_server(mount_point, subtype):
    server = RecordingServer()
    descriptor = server.device.fileno()
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions"
    raise_if_failed(LIBC.mount(b"test", bytes(mount_point), f"fuse.{subtype}".encode(), 0, options.encode()))
    thread = threading.Thread(target=server.serve_requests)
    thread.start()
    try:
        yield server
    finally:
        raise_if_failed(LIBC.umount2(bytes(mount_point), MNT_DETACH))
        thread.join()


def read_descriptor_information(path):
    """Returns an empty string if the descriptor has been closed."""
    with contextlib.suppress(FileNotFoundError):
        return path.read_text()
    return ""


def assert_leases_are_refused(descriptor):
    for lease_type in (fcntl.F_RDLCK, fcntl.F_WRLCK):
        with expect_error(errno.EINVAL):
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, lease_type)
    with expect_error(errno.EINVAL):
        fcntl.fcntl(descriptor, F_SETDELEG, struct.pack("IHH", 0, fcntl.F_RDLCK, 0))
    assert fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_UNLCK


def assert_locks_are_refused(descriptor):
    for operation in (fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_EX | fcntl.LOCK_NB):
        with expect_error(errno.ENOLCK):
            fcntl.flock(descriptor, operation)
    for command in (fcntl.F_SETLK, fcntl.F_SETLKW, fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW):
        with expect_error(errno.ENOLCK):
            call_fcntl_lock(descriptor, command, fcntl.F_RDLCK)
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def acquire_local_locks(directory):
    fcntl.flock(directory, fcntl.LOCK_EX)
    call_fcntl_lock(directory, fcntl.F_SETLK, fcntl.F_RDLCK)


def acquire_lease(file):
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    assert fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK


@contextlib.contextmanager
def open_directory_and_file(path):
    with open_descriptor(path, os.O_RDONLY) as directory, open_descriptor(path / "file", os.O_RDONLY) as file:
        yield directory, file


@pytest.mark.parametrize("create_inode", [os.mkdir, os.mkfifo])
def test_locks_on_other_types_than_regular_files_are_refused(filtered_cluster, create_inode):
    local, remote = filtered_cluster.get_paths("inode")
    create_inode(remote)
    with open_descriptor(local, os.O_RDONLY | os.O_NONBLOCK) as descriptor:
        assert_locks_are_refused(descriptor)


def test_refusals_need_neither_the_first_mount_nor_a_running_daemon(filtered_cluster):
    (filtered_cluster.mounts[1] / "file").touch()
    with open_directory_and_file(filtered_cluster.mounts[1]) as (directory, file):
        filtered_cluster.kill("node-0")
        filtered_cluster.pause("node-1")
        try:
            assert_locks_are_refused(directory)
            assert_leases_are_refused(file)
        finally:
            filtered_cluster.resume("node-1")
    filtered_cluster.start("node-0")


def test_mounts_share_one_program_for_each_hook(filtered_cluster):
    link_ids = [{match for path in Path(f"/proc/{filtered_cluster.pids[name]}/fdinfo").iterdir()
                 for match in re.findall(r"link_id:\s*(\d+)", read_descriptor_information(path))}
                for name in ("node-0", "node-1")]
    assert len(link_ids[0]) == 2
    assert link_ids[0] == link_ids[1]


def test_directory_locks_are_local_to_a_node_if_the_kernel_refuses_the_filter(unfiltered_cluster):
    with (open_descriptor(unfiltered_cluster.mounts[0], os.O_RDONLY) as first,
          open_descriptor(unfiltered_cluster.mounts[1], os.O_RDONLY) as second):
        acquire_local_locks(first)
        acquire_local_locks(second)


@pytest.mark.usefixtures("cluster")
def test_local_file_systems_keep_their_directory_locks_on_every_kernel(tmp_path):
    with open_descriptor(tmp_path, os.O_RDONLY) as first, open_descriptor(tmp_path, os.O_RDONLY) as second:
        acquire_local_locks(first)
        with expect_error(errno.EWOULDBLOCK):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.usefixtures("filtered_cluster")
@pytest.mark.parametrize("subtype", [None, "gyre", "gyrefs2"])
def test_filter_leaves_the_locks_of_other_file_systems(tmp_path, subtype):
    (tmp_path / "file").touch()
    with mount_recording_server(tmp_path, subtype) if subtype else contextlib.nullcontext():
        with open_directory_and_file(tmp_path) as (directory, file):
            acquire_local_locks(directory)
            acquire_lease(file)


def test_kernel_grants_directory_locks_without_a_request(tmp_path):
    """This is also what GyreFS gets from a kernel without the BPF security module."""
    with mount_recording_server(tmp_path, "test") as server:
        with open_directory_and_file(tmp_path) as (directory, file):
            server.opcodes.clear()
            acquire_local_locks(directory)
            assert server.opcodes == []
            fcntl.flock(file, fcntl.LOCK_EX)
            assert len(server.opcodes) == 1


def test_getcwd_fails_only_after_an_invalidation_that_detaches_mounts(tmp_path):
    """So a node without a lease keeps its entries: paths through a mount point would reach other files."""
    mount_point = tmp_path / "directory/directory"
    with mount_recording_server(tmp_path, "test") as server, contextlib.chdir(mount_point.parent):
        raise_if_failed(LIBC.mount(b"test", bytes(mount_point), b"tmpfs", 0, None))
        server.opcodes.clear()
        assert os.getcwd() == str(mount_point.parent)
        assert server.opcodes == []
        assert mount_point in list_mount_points(tmp_path)
        server.invalidate_entry(FUSE_ROOT_ID, b"directory")
        with expect_error(errno.ENOENT):
            os.getcwd()
        assert mount_point not in list_mount_points(tmp_path)
        assert mount_point.is_dir()


def test_node_without_the_filter_warns_and_leaves_leases_enabled(cluster, tmp_path):
    """The mount namespace of the node hides the kernel's type information, which the filter needs."""
    setting = tmp_path / "leases-enable"
    setting.write_text("1")
    (tmp_path / "mount").mkdir()
    script = 'mount --bind "$0" /proc/sys/fs/leases-enable && mount -t tmpfs tmpfs /sys/kernel && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, setting,
               *make_command("mount", cluster.config_path, tmp_path / "mount")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as node:
        log = "".join(takewhile(lambda line: "Mounted at" not in line, node.stderr))
        value = setting.read_text()
        node.terminate()
        node.communicate()
    assert FILTER_REFUSAL.search(log)
    assert (node.returncode, value) == (0, "1")


def test_kernel_checks_fchmod_against_the_cached_owner_without_a_request(tmp_path):
    """test_authorization.py shows the effect on the new owner of a FIFO."""
    with mount_recording_server(tmp_path, "test") as server:
        with open_descriptor(tmp_path / "file", os.O_RDONLY) as file:
            server.opcodes.clear()
            with drop_privileges(USER_ID), expect_error(errno.EPERM):
                os.fchmod(file, 0o600)
            assert server.opcodes == []


def test_path_with_parent_components_has_the_requests_of_a_loop(tmp_path):
    with mount_recording_server(tmp_path, "test") as server:
        os.stat(tmp_path / "directory")
        server.opcodes.clear()
        os.stat(tmp_path / "directory/../directory/../directory")
        single_call_opcodes = server.opcodes.copy()
        server.opcodes.clear()
        for _ in range(3):
            os.stat(tmp_path / "directory")
        assert server.opcodes == single_call_opcodes


def test_call_waits_for_an_inode_lock_without_a_request(tmp_path):
    """So no reply can end that wait."""
    with mount_recording_server(tmp_path, "test") as server:
        server.unanswered_opcodes.add(FUSE_UNLINK)
        holder = threading.Thread(target=os.unlink, args=[tmp_path / "file"])
        holder.start()
        wait_until(lambda: server.unanswered_uniques)
        server.unanswered_opcodes.clear()
        waiter = threading.Thread(target=os.unlink, args=[tmp_path / "file"])
        waiter.start()
        wait_until(lambda: re.search(r"State:\s*D", Path(f"/proc/{waiter.native_id}/status").read_text()))
        assert server.opcodes.count(FUSE_UNLINK) == 1
        server.send_message(0, server.unanswered_uniques.pop(), b"")
        holder.join()
        waiter.join()
        assert server.opcodes.count(FUSE_UNLINK) == 2


def test_inotify_watch_has_the_requests_of_access(tmp_path):
    """So the daemon can neither serve nor refuse a watch."""
    with mount_recording_server(tmp_path, "test") as server, open(LIBC.inotify_init(), "rb") as instance:
        wait_until(lambda: FUSE_INIT in server.opcodes)
        server.opcodes.clear()
        assert os.access(tmp_path, os.R_OK)
        access_opcodes = server.opcodes.copy()
        server.opcodes.clear()
        assert LIBC.inotify_add_watch(instance.fileno(), bytes(tmp_path), IN_CREATE) > 0
        assert server.opcodes == access_opcodes


def test_last_close_returns_before_its_release_is_answered(tmp_path):
    """That request ends the flock and OFD locks of the file."""
    with mount_recording_server(tmp_path, "test") as server:
        server.unanswered_opcodes.add(FUSE_RELEASE)
        os.close(os.open(tmp_path / "file", os.O_RDONLY))
        wait_until(lambda: server.unanswered_uniques)
        server.send_message(0, server.unanswered_uniques.pop(), b"")

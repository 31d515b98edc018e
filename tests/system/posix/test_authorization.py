"""Permission checks that the kernel of one node cannot make, because another has changed the inode."""

import contextlib
import errno
import os
import shutil
import stat
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import pytest
from authorization_support import (GROUP_ID, MEMBER, OTHER_USER_ID, USER_ID, create_inode,
                                   verify_group_member_is_not_refused)
from harness import open_descriptor, run_concurrently
from inode_locks import hold_inode_lock
from node_id_modes import for_one_and_two_node_ids, look_up_changed_file
from old_kernel import for_default_and_old_kernel
from system_calls import allocate_range, drop_privileges, expect_error
from users import CAP_DAC_OVERRIDE, CAP_FSETID, User, impersonate

AS_MEMBER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", f"--groups={GROUP_ID}"]
AS_NAMESPACE_ROOT = [*AS_MEMBER, "unshare", "--map-root-user"]


@pytest.fixture
def cluster(request, make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1, **getattr(request, "param", {}))
    os.chmod(cluster.mounts[0], 0o777)
    return cluster


@pytest.fixture
def roots(cluster):
    """Descriptors of the mount points, since an unprivileged user cannot traverse their parents."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(mount, os.O_PATH)) for mount in cluster.mounts]


@pytest.fixture(params=["user", "user_namespace"])
def caller(request, cluster):
    """A mount other than the first, and a command prefix that acts there as a member of GROUP_ID."""
    return cluster.mounts[1], AS_NAMESPACE_ROOT if request.param == "user_namespace" else AS_MEMBER


def get_permissions(path):
    status = os.stat(path)
    return stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid


def test_former_owner_cannot_change_attributes_through_a_descriptor(cluster, caller):
    mount, prefix = caller
    statements = ["os.fchmod(descriptor, 0o4777)", "os.fchown(descriptor, -1, os.getgid())",
                  "os.utime(descriptor, (1, 1))", "os.utime(descriptor)"]
    for index, (file_type, statement) in enumerate(product([stat.S_IFREG, stat.S_IFDIR], statements)):
        path = cluster.mounts[0] / str(index)
        create_inode(path, file_type | 0o755, USER_ID, USER_ID)
        with open_descriptor(mount / path.name, os.O_RDONLY) as descriptor:
            os.chown(path, 0, 0)
            expected_status = os.stat(path)
            result = subprocess.run(
                [*prefix, sys.executable, "-c", f"import os; descriptor = {descriptor}; {statement}"],
                pass_fds=[descriptor], capture_output=True, text=True, cwd="/")
        assert "PermissionError" in result.stderr, statement
        assert os.stat(path) == expected_status


@pytest.mark.parametrize("file_type, flags", [(stat.S_IFREG, os.O_RDONLY), (stat.S_IFREG, os.O_WRONLY),
                                              (stat.S_IFDIR, os.O_RDONLY)])
def test_new_owner_can_change_attributes_through_an_older_descriptor(cluster, file_type, flags):
    changes = [lambda descriptor: os.fchmod(descriptor, 0o600),
               lambda descriptor: os.utime(descriptor, (1, 1)),
               lambda descriptor: os.fchown(descriptor, -1, USER_ID)]
    local, remote, _ = cluster.get_paths("inode")
    create_inode(remote, file_type | 0o644)
    with open_descriptor(local, flags) as descriptor:
        for change_attributes in changes:
            os.chown(remote, 0, 0)
            os.fstat(descriptor)
            os.chown(remote, USER_ID, -1)
            with drop_privileges(USER_ID):
                change_attributes(descriptor)
    assert get_permissions(remote) == (0o600, USER_ID, USER_ID)
    assert os.stat(remote).st_mtime == 1


def test_new_owner_is_refused_until_fstat_if_the_kernel_reports_no_open(cluster):
    """setattr_prepare compares the caller with the cached owner before the kernel sends a request."""
    local, remote, _ = cluster.get_paths("fifo")
    create_inode(remote, stat.S_IFIFO | 0o644)
    with open_descriptor(local) as descriptor:
        os.chown(remote, USER_ID, USER_ID)
        with drop_privileges(USER_ID):
            with expect_error(errno.EPERM):
                os.fchmod(descriptor, 0o600)
            os.fstat(descriptor)
            os.fchmod(descriptor, 0o600)
    assert get_permissions(remote) == (0o600, USER_ID, USER_ID)


@for_one_and_two_node_ids
def test_chown_reaches_the_descriptors_of_its_own_node(cluster, adds_node_id):
    """After the remote chmod, the path and the descriptor can have different node ids."""
    local, remote, _ = cluster.get_paths("file")
    create_inode(remote, stat.S_IFREG | 0o644)
    with open_descriptor(local) as descriptor:
        remote.chmod(0o640)
        look_up_changed_file(cluster, 0, "file", adds_node_id)
        os.chown(local, USER_ID, USER_ID)
        with drop_privileges(USER_ID):
            os.fchmod(descriptor, 0o600)
    assert get_permissions(remote) == (0o600, USER_ID, USER_ID)


def test_permitted_calls_succeed_after_remote_permission_changes(cluster, caller):
    mount, prefix = caller
    directory = cluster.mounts[0] / "directory"
    create_inode(directory, stat.S_IFDIR | 0o777)
    for name, file_type in (("file", stat.S_IFREG), ("child", stat.S_IFDIR), ("target", stat.S_IFDIR)):
        create_inode(directory / name, file_type | 0o777)
    for path in [*(mount / "directory").iterdir(), mount / "directory"]:
        os.stat(path)
        os.chown(directory.parent / path.relative_to(mount), 0, GROUP_ID)
        os.chmod(directory.parent / path.relative_to(mount), 0o770)
    script = "ls; cat file; echo data >file; touch file new; ln file link; mv child link target; rm -r target"
    subprocess.run([*prefix, "sh", "-ec", script], cwd=mount / "directory", check=True)
    assert sorted(os.listdir(directory)) == ["file", "new"]


def test_execution_through_an_old_descriptor_needs_no_read_permission(cluster):
    local, remote, _ = cluster.get_paths("program")
    shutil.copy("/bin/true", remote)
    with open_descriptor(local, os.O_PATH) as descriptor:
        remote.chmod(0o711)
        command = [*AS_MEMBER, "sh", "-c", f"/proc/self/fd/{descriptor} && ! cat /proc/self/fd/{descriptor}"]
        subprocess.run(command, pass_fds=[descriptor], check=True)


def test_root_of_a_user_namespace_has_capabilities_for_mapped_ids(cluster):
    local, remote, _ = cluster.get_paths("directory")
    create_inode(remote, stat.S_IFDIR | 0o755, USER_ID, USER_ID)
    os.stat(local)
    remote.chmod(0)
    subprocess.run([*AS_NAMESPACE_ROOT, "touch", "file"], cwd=local, check=True)


def test_overlay_copies_a_file_with_the_credentials_of_its_mounter(cluster, tmp_path):
    """The caller is root without capabilities, and may write the file but not read it."""
    create_inode(cluster.mounts[0] / "file", stat.S_IFREG | 0o602, USER_ID, USER_ID)
    (cluster.mounts[0] / "file").write_text("lower ")
    for name in ("upper", "work", "merged"):
        (tmp_path / name).mkdir()
    script = ('mount -t overlay overlay -o "lowerdir=$1,upperdir=upper,workdir=work" merged; '
              'setpriv --bounding-set=-all --inh-caps=-all sh -ec "printf upper >>merged/file"; '
              'cat merged/file')
    output = subprocess.check_output(["unshare", "--mount", "sh", "-ec", script, "sh", cluster.mounts[1]],
                                     cwd=tmp_path)
    assert output == b"lower upper"


def test_calls_on_unchanged_inodes_read_no_credentials(cluster):
    create_inode(cluster.mounts[0] / "directory", stat.S_IFDIR | 0o2770, OTHER_USER_ID, GROUP_ID)
    create_inode(cluster.mounts[0] / "directory/file", stat.S_IFREG | 0o660, OTHER_USER_ID, GROUP_ID)
    script = "ls; cat file; echo data >file; touch file new; chmod 640 new; ln file link; mv link new; rm new"
    for prefix in ([], AS_MEMBER):
        subprocess.run([*prefix, "sh", "-ec", script], cwd=cluster.mounts[1] / "directory", check=True)
    assert cluster.get_stats(1).get("credential_read_count", 0) == 0


@pytest.mark.parametrize("is_reopened", [False, True], ids=["path", "proc_self_fd"])
def test_open_follows_a_remote_chmod_during_local_writes(cluster, roots, is_reopened):
    """The kernel drops the attributes in a reply if a write ends meanwhile."""
    local, remote, _ = cluster.get_paths("file")
    remote.write_bytes(bytes(65536))
    os.setxattr(remote, "user.name", b"value")

    def change_and_open():
        for function in [lambda path: os.close(os.open(path, os.O_RDONLY)),
                         lambda path: os.getxattr(path, "user.name")] * 50:
            remote.chmod(0o644)
            with open_descriptor(local) as descriptor:
                path = f"/proc/self/fd/{descriptor}" if is_reopened else f"/proc/self/fd/{roots[0]}/file"
                with drop_privileges():
                    function(path)
                remote.chmod(0o600)
                with drop_privileges(), expect_error(errno.EACCES):
                    function(path)

    with open_descriptor(local) as writer:
        run_concurrently([change_and_open], background=[lambda: os.pwrite(writer, b"x" * 100, 0)] * 2)


def test_open_follows_a_remote_chmod_during_local_truncations(cluster, roots):
    """The kernel drops the attributes in every reply while it waits for a truncation."""
    local, remote, _ = cluster.get_paths("file")
    remote.touch()

    def change_and_open():
        for _ in range(100):
            for mode, expectation in ((0o600, expect_error(errno.EACCES)), (0o644, contextlib.nullcontext())):
                remote.chmod(mode)
                with drop_privileges(), expectation:
                    os.close(os.open("file", os.O_RDONLY, dir_fd=roots[0]))

    run_concurrently([change_and_open], background=[lambda: os.truncate(local, 0)])


@pytest.mark.parametrize("remove", [
    lambda root: os.unlink("file", dir_fd=root),
    lambda root: os.rename("file", "moved", src_dir_fd=root, dst_dir_fd=root),
], ids=["unlink", "rename"])
def test_sticky_directory_protects_a_file_that_has_just_replaced_another(cluster, roots, remove):
    directory = cluster.mounts[0]
    directory.chmod(0o1777)
    barrier = threading.Barrier(2)

    def remove_own_file():
        barrier.wait()
        with drop_privileges(USER_ID), contextlib.suppress(PermissionError):
            remove(roots[1])

    def replace_file():
        barrier.wait()
        os.rename(directory / "foreign", directory / "file")

    for _ in range(100):
        create_inode(directory / "file", stat.S_IFREG | 0o666, USER_ID)
        create_inode(directory / "foreign", stat.S_IFREG | 0o666, OTHER_USER_ID)
        run_concurrently([remove_own_file, replace_file])
        assert os.stat(directory / "file").st_uid == OTHER_USER_ID
        os.unlink(directory / "file")


def verify_stalled_unlink_is_refused(cluster, mount):
    """The unlink waits for the inode lock of its file after the kernel has checked the directory."""
    directory = cluster.mounts[1] / "directory"
    create_inode(directory, stat.S_IFDIR | 0o777)
    create_inode(directory / "file", stat.S_IFREG | 0o666)

    def remove_file():
        with drop_privileges(USER_ID):
            os.unlink("file", dir_fd=parent)

    with (open_descriptor(mount / "directory", os.O_PATH) as parent,
          open_descriptor(mount / "directory/file", os.O_WRONLY | os.O_APPEND) as file,
          ThreadPoolExecutor(1) as executor):
        with hold_inode_lock(file):
            removal = executor.submit(remove_file)
            time.sleep(1)
            directory.chmod(0o755)
            # The node notices the change in this call, and gives no approval for 5 s.
            with expect_error(errno.ENODATA):
                os.getxattr(mount / "directory", "user.name")
            time.sleep(5.5)
            assert (directory / "file").exists()
        assert isinstance(removal.exception(), PermissionError)
    assert (directory / "file").exists()


def test_stalled_unlink_obeys_a_revoked_directory_permission(cluster):
    verify_stalled_unlink_is_refused(cluster, cluster.mounts[0])


def test_supplementary_group_works_after_a_remote_chmod(cluster):
    directory = cluster.mounts[0] / "directory"
    create_inode(directory, stat.S_IFDIR | 0o770, OTHER_USER_ID, GROUP_ID)
    commands = ["touch file", "ln file link", "mv link new", "rm new", "mkdir empty", "rmdir empty"]
    for index, command in enumerate(commands):
        directory.chmod(0o771 + index)
        subprocess.run([*AS_MEMBER, *command.split()], cwd=cluster.mounts[1] / "directory", check=True)
    assert os.listdir(directory) == ["file"]


def test_supplementary_group_works_during_a_remote_chmod(cluster):
    verify_group_member_is_not_refused(cluster.mounts[1], cluster.mounts[0], [0o770, 0o775])


def test_rename_is_not_refused_for_a_target_that_was_its_source(cluster, roots):
    """The file has one name at a time, so the user never replaces it in the sticky directory."""
    create_inode(cluster.mounts[0] / "sticky", stat.S_IFDIR | 0o1777)
    create_inode(cluster.mounts[0] / "file", stat.S_IFREG | 0o644)

    def rename_if_present(root, source, target):
        with contextlib.suppress(FileNotFoundError):
            os.rename(source, target, src_dir_fd=root, dst_dir_fd=root)

    def rename_as_user():
        with drop_privileges(USER_ID):
            for _ in range(1500):
                rename_if_present(roots[0], "file", "sticky/file")

    run_concurrently([rename_as_user], background=[
        lambda: rename_if_present(roots[1], "file", "sticky/file"),
        lambda: rename_if_present(roots[2], "sticky/file", "file")])


@pytest.mark.parametrize("mode", [0o666, 0o600], ids=["shared", "private"])
def test_racing_creators_get_the_access_that_the_mode_grants(cluster, roots, mode):
    barrier = threading.Barrier(len(roots))

    def open_file(index, name):
        barrier.wait()
        with drop_privileges(USER_ID + index), contextlib.suppress(PermissionError):
            os.close(os.open(name, os.O_RDWR | os.O_CREAT | os.O_TRUNC, mode, dir_fd=roots[index]))
            return USER_ID + index

    previous_mask = os.umask(0)
    try:
        for name in map(str, range(50)):
            user_ids = run_concurrently([lambda index=index: open_file(index, name) for index in range(3)])
            owner_id = os.stat(name, dir_fd=roots[0]).st_uid
            assert user_ids == [user_id if mode == 0o666 or user_id == owner_id else None
                                for user_id in range(USER_ID, USER_ID + 3)]
    finally:
        os.umask(previous_mask)
    assert sum(cluster.get_stats(index).get("probe_create_found_existing_file", 0) for index in range(3)) > 0


@for_default_and_old_kernel
def test_set_id_bits_from_another_node_are_cleared_as_on_a_local_disk(cluster, tmp_path):
    operations = [
        (os.pwrite, b"x", 0), (os.ftruncate, 1), (allocate_range, 0, 0, 1), (os.fchown, -1, -1),
        (os.fchown, -1, USER_ID), (os.fchmod, 0o2750),
    ]
    users = [User(USER_ID), MEMBER, User(USER_ID, (), CAP_FSETID), User(0, (), CAP_DAC_OVERRIDE)]

    def get_results(local, remote):
        create_inode(remote, stat.S_IFREG)
        for user, mode, (function, *arguments) in product(users, [0o6777, 0o6666], operations):
            os.chown(remote, user.user_id, OTHER_USER_ID)
            os.chmod(remote, 0o666)
            with open_descriptor(local) as descriptor:
                os.chown(remote, -1, GROUP_ID)
                os.chmod(remote, mode)
                with impersonate(user), contextlib.suppress(PermissionError):
                    function(descriptor, *arguments)
            yield user, oct(mode), function, arguments, get_permissions(remote)

    assert list(get_results(*cluster.get_paths("file")[:2])) == list(get_results(*[tmp_path / "file"] * 2))


def test_write_of_a_supplementary_group_member_keeps_the_set_group_id_bit(cluster):
    local, remote, *_ = cluster.get_paths("file")
    remote.touch()
    os.chown(remote, OTHER_USER_ID, GROUP_ID)
    remote.chmod(0o2660)
    with open_descriptor(local) as descriptor, impersonate(MEMBER):
        os.write(descriptor, b"data")
    assert stat.S_IMODE(remote.stat().st_mode) == 0o2660

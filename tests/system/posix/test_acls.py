"""POSIX ACLs across mounts, with a local disk as the oracle."""

import contextlib
import errno
import json
import os
import random
import subprocess

import pytest
from acl_support import ACCESS_ACL, DEFAULT_ACL, encode_acl
from authorization_support import GROUP_ID, OTHER_USER_ID, USER_ID
from harness import open_descriptor, run_concurrently, run_gyrefs
from system_calls import LIBC, expect_error
from users import ROOT, User, impersonate

USERS = [ROOT, User(USER_ID), User(OTHER_USER_ID, (GROUP_ID,)), User(1003, (GROUP_ID, USER_ID)), User(1004)]
PATHS = ["a", "b", "a/c", "a/d", "a/c/e"]


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def make_random_acl(generator):
    bits = generator.choices(range(8), weights=[1] * 7 + [10], k=6)
    if generator.random() < 0.2:
        return encode_acl(owner=bits[0], group=bits[1], mask=None, other=bits[2])
    return encode_acl(bits[0], [(generator.choice(USERS).user_id, bits[1])], bits[2], [(GROUP_ID, bits[3])],
                      bits[4], bits[5])


def describe_inode(path):
    status = os.stat(path)
    acls = {name: os.getxattr(path, name) for name in os.listxattr(path) if name in (ACCESS_ACL, DEFAULT_ACL)}
    return oct(status.st_mode), status.st_uid, status.st_gid, acls


def open_and_close(path, flags, mode=0):
    os.close(os.open(path, flags, mode))


def make_random_call(generator):
    """Returns a function and its arguments."""
    path, name = generator.choice(PATHS), generator.choice([ACCESS_ACL, DEFAULT_ACL])
    mode = generator.choice([0o777, 0o666, 0o750, 0o2775, generator.randrange(0o1000)])
    return generator.choice([
        (os.mkdir, path, mode), (os.mkdir, path, mode), (open_and_close, path, os.O_CREAT | os.O_EXCL, mode),
        (os.mkfifo, "a/fifo", mode), (os.unlink, "a/fifo"), (os.unlink, path), (os.rmdir, path),
        (os.chmod, path, mode), (os.chown, path, generator.choice(USERS).user_id, GROUP_ID),
        (os.setxattr, path, ACCESS_ACL, make_random_acl(generator)),
        (os.setxattr, path, DEFAULT_ACL, make_random_acl(generator)), (os.removexattr, path, name),
        (open_and_close, path, generator.randrange(3)), (os.rename, path, "b"), (os.getxattr, path, name),
        (describe_inode, path), (describe_inode, path), (describe_inode, "a/fifo")])


def run_call(directory, user, umask, function, *arguments):
    """Returns the result of `function`, or the name of its error."""
    previous_umask = os.umask(umask)
    try:
        with contextlib.chdir(directory), impersonate(user):
            return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        os.umask(previous_umask)


def test_random_calls_have_the_results_of_a_local_disk(cluster, tmp_path):
    oracle_directory = tmp_path / "oracle"
    oracle_directory.mkdir()
    if run_call(oracle_directory, ROOT, 0, os.getxattr, ".", DEFAULT_ACL) != "ENODATA":
        pytest.skip(f"{tmp_path} has a default ACL, or does not support ACLs")
    for directory in oracle_directory, cluster.mounts[0]:
        directory.chmod(0o777)
    generator = random.Random(1)
    for index in range(1500):
        call = (generator.choice([ROOT, *USERS]), generator.choice([0, 0o022, 0o077]),
                *make_random_call(generator))
        expected = run_call(oracle_directory, *call)
        assert run_call(generator.choice(cluster.mounts), *call) == expected, (index, call)


def test_revocation_with_an_unchanged_mode_applies_at_once(cluster):
    local, remote = cluster.mounts
    (remote / "directory").mkdir()
    with open_descriptor(local / "directory", os.O_PATH) as directory:
        for index in range(10):
            os.setxattr(remote / "directory", ACCESS_ACL, encode_acl(users=[(USER_ID, 7)]))
            with impersonate(User(USER_ID)):
                os.mkdir(f"child{index}", dir_fd=directory)
            os.setxattr(remote / "directory", ACCESS_ACL, encode_acl(users=[(USER_ID, 5)]))
            with impersonate(User(USER_ID)), expect_error(errno.EACCES):
                os.rmdir(f"child{index}", dir_fd=directory)


def test_largest_acl_is_inherited_and_copied(cluster):
    local, remote = cluster.mounts
    acl = encode_acl(users=[(number, 5) for number in range(1, 508)])
    (local / "source").mkdir()
    os.setxattr(local / "source", DEFAULT_ACL, acl)
    (remote / "source/child").mkdir()
    subprocess.run(["cp", "-a", local / "source", local / "copy"], check=True)
    assert describe_inode(remote / "copy/child")[-1] == {ACCESS_ACL: acl, DEFAULT_ACL: acl}
    oversized_acl = encode_acl(users=[(number, 5) for number in range(1, 509)])
    with expect_error(errno.E2BIG):
        os.setxattr(local / "source", DEFAULT_ACL, oversized_acl)
    assert os.getxattr(remote / "source", DEFAULT_ACL) == acl


@pytest.mark.parametrize("is_permitted", [True, False])
def test_access_sees_the_mode_and_the_acl_of_one_version(cluster, is_permitted):
    """Both ACLs give the same result, but the mode of the first without its entries gives the opposite."""
    local, remote = cluster.mounts
    acls = [encode_acl(users=[(USER_ID if is_permitted else OTHER_USER_ID, 7)]),
            encode_acl(mask=None, other=7 if is_permitted else 0)]
    (remote / "file").touch()
    os.chown(remote / "file", 0, 0 if is_permitted else USER_ID)
    os.setxattr(remote / "file", ACCESS_ACL, acls[0])

    def change_acls():
        for acl in acls * 1500:
            os.setxattr(remote / "file", ACCESS_ACL, acl)

    def check_access():
        # impersonate changes the groups of all threads. These ids end with the thread.
        LIBC.setfsgid(USER_ID)
        LIBC.setfsuid(USER_ID)
        assert os.access("file", os.W_OK, dir_fd=root, effective_ids=True) == is_permitted

    with open_descriptor(local, os.O_PATH) as root:
        run_concurrently([change_acls], background=[check_access] * 3)


def test_removed_acl_is_absent_after_a_permission_check(cluster):
    """The check gets an ACL that equals the mode, which must not stay in the kernel's cache."""
    local, remote = cluster.mounts
    (remote / "file").touch()
    os.setxattr(remote / "file", ACCESS_ACL, encode_acl(users=[(USER_ID, 7)]))
    with open_descriptor(local / "file", os.O_RDONLY) as descriptor:
        for is_permitted in True, False:
            with impersonate(User(USER_ID)):
                assert os.access(f"/proc/self/fd/{descriptor}", os.W_OK, effective_ids=True) == is_permitted
            os.removexattr(remote / "file", ACCESS_ACL)
        with expect_error(errno.ENODATA):
            os.getxattr(descriptor, ACCESS_ACL)


def test_owner_notice_keeps_the_acl_of_an_open_file(cluster):
    local, remote = cluster.mounts
    acl = encode_acl(users=[(USER_ID, 6)])
    with open_descriptor(local / "file") as descriptor:
        os.setxattr(remote / "file", ACCESS_ACL, acl)
        os.chown(remote / "file", OTHER_USER_ID, -1)
        assert os.getxattr(descriptor, ACCESS_ACL) == acl


def test_first_call_after_a_mount_uses_the_acl_of_the_root(cluster):
    os.setxattr(cluster.mounts[0], ACCESS_ACL, encode_acl(users=[(USER_ID, 7)]))
    cluster.terminate("node-1")
    cluster.start("node-1")
    with open_descriptor(cluster.mounts[1], os.O_PATH) as root, impersonate(User(USER_ID)):
        os.mkdir("directory", dir_fd=root)


def test_unnamed_file_inherits_the_default_acl(cluster):
    local, remote = cluster.mounts
    os.setxattr(remote, DEFAULT_ACL, encode_acl(users=[(USER_ID, 7)]))
    with open(os.open(local, os.O_TMPFILE | os.O_WRONLY, 0o660), "wb") as file:
        assert os.getxattr(file.fileno(), ACCESS_ACL) == encode_acl(owner=6, users=[(USER_ID, 7)], mask=6)


def test_snapshot_keeps_and_enforces_the_acls_of_its_instant(cluster):
    local, remote = cluster.mounts
    old_acl = encode_acl(users=[(number, 7) for number in [*range(1, 507), USER_ID]])
    (local / "run").mkdir()
    for name in ACCESS_ACL, DEFAULT_ACL:
        os.setxattr(local / "run", name, old_acl)
    (local / "run/file").write_text("old")
    expected = [describe_inode(local / path) for path in ("run", "run/file")]
    run_gyrefs("snapshot", "create", remote, "nightly")
    os.setxattr(local / "run", ACCESS_ACL, encode_acl(users=[(OTHER_USER_ID, 7)]))
    os.removexattr(local / "run", DEFAULT_ACL)
    (local / "run/file").unlink()

    snapshot = remote / ".snapshots/nightly"
    assert [describe_inode(snapshot / path) for path in ("run", "run/file")] == expected
    assert run_call(snapshot, User(USER_ID), 0, open_and_close, "run/file", os.O_RDONLY) is None
    assert run_call(snapshot, User(OTHER_USER_ID), 0, open_and_close, "run/file", os.O_RDONLY) == "EACCES"
    assert run_call(remote, User(USER_ID), 0, os.listdir, "run") == "EACCES"
    for name in ACCESS_ACL, DEFAULT_ACL:
        assert run_call(snapshot, ROOT, 0, os.setxattr, "run", name, encode_acl()) == "EROFS"
        assert run_call(snapshot, ROOT, 0, os.removexattr, "run", name) == "EROFS"
    subprocess.run(["cp", "-a", snapshot / "run", remote / "restored"], check=True)
    assert [describe_inode(local / path) for path in ("restored", "restored/file")] == expected


def test_named_user_writes_within_the_quota_of_the_owner(cluster):
    local, remote = cluster.mounts
    (local / "file").touch()
    os.chown(local / "file", OTHER_USER_ID, OTHER_USER_ID)
    run_gyrefs("quota", "set", local, f"--user={OTHER_USER_ID}", "--bytes=4KiB")
    os.setxattr(local / "file", ACCESS_ACL, encode_acl(users=[(USER_ID, 6)]))
    with contextlib.chdir(remote), impersonate(User(USER_ID)), open_descriptor("file") as descriptor:
        assert os.write(descriptor, bytes(4096)) == 4096
        with expect_error(errno.EDQUOT):
            os.write(descriptor, bytes(4096))
    accounts = json.loads(run_gyrefs("quota", "show", local, "--json").stdout)["accounts"]
    assert [account["bytes"]["used"] for account in accounts if account["kind"] == "user"
            and account["id"] in (USER_ID, OTHER_USER_ID)] == [4096]


@pytest.mark.parametrize("create_inode", [os.mkdir, os.mkfifo, os.mknod])
def test_new_owner_can_change_an_inode_whose_acl_has_changed_too(cluster, create_inode):
    """These calls send only a LOOKUP before the kernel checks the owner."""
    local, remote = cluster.mounts
    calls = [(os.chmod, 0o700), (os.utime, (1, 1)), (os.setxattr, ACCESS_ACL, encode_acl())]
    for index, (function, *arguments) in enumerate(calls):
        name = str(index)
        create_inode(remote / name)
        os.stat(local / name)
        os.chown(remote / name, USER_ID, -1)
        os.setxattr(remote / name, ACCESS_ACL, encode_acl(users=[(OTHER_USER_ID, 5)]))
        assert run_call(local, User(USER_ID), 0, function, name, *arguments) is None

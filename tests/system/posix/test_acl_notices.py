"""getxattr shows another node's change of an ACL, also where no lookup precedes it."""

import contextlib
import errno
import os
import random
import subprocess
import time
from functools import partial

import pytest
from acl_support import ACCESS_ACL, DEFAULT_ACL, encode_acl
from harness import open_descriptor, run_concurrently, wait_until
from known_issue_support import is_successful
from pause_support import pause_until_lapse
from system_calls import expect_error


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def verify_changes_are_shown(local, remote_path, name):
    for user_id in (1234, 1235):
        os.setxattr(remote_path, name, encode_acl(users=[(user_id, 6)]))
        assert os.getxattr(local, name) == os.getxattr(remote_path, name)
    remote_path.chmod(0o750)
    assert os.getxattr(local, name) == os.getxattr(remote_path, name)
    os.removexattr(remote_path, name)
    with expect_error(errno.ENODATA):
        os.getxattr(local, name)


def test_descriptor_of_a_file_shows_changes_by_another_node(cluster):
    local_path, remote_path = cluster.get_paths("file")
    with open_descriptor(local_path) as descriptor:
        verify_changes_are_shown(descriptor, remote_path, ACCESS_ACL)


def test_descriptor_of_a_directory_shows_changes_by_another_node(cluster):
    local_path, remote_path = cluster.get_paths("directory")
    remote_path.mkdir()
    with open_descriptor(local_path, os.O_RDONLY) as descriptor:
        for name in (ACCESS_ACL, DEFAULT_ACL):
            verify_changes_are_shown(descriptor, remote_path, name)


def test_mount_points_show_changes_by_another_node(cluster, tmp_path):
    local_path, remote_path = cluster.get_paths("directory")
    remote_path.mkdir()
    subprocess.run(["mount", "--bind", local_path, tmp_path], check=True)
    try:
        for name in (ACCESS_ACL, DEFAULT_ACL):
            verify_changes_are_shown(*cluster.mounts, name)
            verify_changes_are_shown(tmp_path, remote_path, name)
    finally:
        subprocess.run(["umount", tmp_path], check=True)


def test_concurrent_changes_of_an_open_file_do_not_wait_for_each_other(cluster):
    def change_acl(path):
        with open_descriptor(path) as descriptor:
            for user_id in range(1000, 1100):
                os.setxattr(descriptor, ACCESS_ACL, encode_acl(users=[(user_id, 6)]))
                os.write(descriptor, b"data")
                os.fchown(descriptor, user_id, -1)

    run_concurrently([lambda path=path: change_acl(path) for path in cluster.get_paths("file")])


def test_directories_show_acls_that_have_changed_during_a_lapse(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, expulsion_timeout=None)
    local, remote = cluster.mounts
    for name in ("open", "cached"):
        (remote / name).mkdir()
    acl = encode_acl(users=[(1234, 6)])
    with open_descriptor(local / "open", os.O_RDONLY) as descriptor, \
            open_descriptor(local / "cached", os.O_PATH) as path_descriptor:
        # No lookup precedes getxattr for any of these.
        targets = [descriptor, f"/proc/self/fd/{path_descriptor}", local]
        for target in targets:
            with expect_error(errno.ENODATA):
                os.getxattr(target, DEFAULT_ACL)
        pause_until_lapse(cluster, "node-0")
        for path in (remote / "open", remote / "cached", remote):
            os.setxattr(path, DEFAULT_ACL, acl)
        cluster.resume("node-0")
        for target in targets:
            wait_until(partial(is_successful, os.getxattr, target, DEFAULT_ACL))
            assert os.getxattr(target, DEFAULT_ACL) == acl


def make_random_changes(path, descriptor):
    for _ in range(random.choice([1, 3])):
        target, user_id = random.choice([path, path, descriptor]), random.randrange(1, 10**6)
        random.choice([partial(os.setxattr, target, ACCESS_ACL, encode_acl(users=[(user_id, 4)])),
                       partial(os.chown, target, user_id, user_id), partial(os.stat, target),
                       partial(os.chmod, target, 0o700 | random.randrange(8) << 3)])()


def test_descriptors_show_one_acl_after_concurrent_changes(make_cluster):
    cluster = make_cluster(nodes=4, block_servers=3, managers=1)
    paths = cluster.get_paths("file")
    paths[0].touch()
    os.setxattr(paths[0], ACCESS_ACL, encode_acl(users=[(1, 4)]))
    with contextlib.ExitStack() as stack:
        files = [(path, stack.enter_context(open_descriptor(path, os.O_RDONLY))) for path in paths]
        end_time = time.monotonic() + 20
        while time.monotonic() < end_time:
            run_concurrently([partial(make_random_changes, *file) for file in random.choices(files, k=5)])
            assert len({os.getxattr(descriptor, ACCESS_ACL) for _, descriptor in files}) == 1

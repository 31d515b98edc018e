"""getxattr shows another node's change of an ACL, also where no lookup precedes it."""

import errno
import os
import subprocess

import pytest
from acl_support import ACCESS_ACL, DEFAULT_ACL, encode_acl
from harness import open_descriptor, run_concurrently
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

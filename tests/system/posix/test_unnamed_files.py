"""O_TMPFILE."""

import errno
import os
import stat

import pytest
from harness import MIB, open_descriptor, wait_until
from system_calls import expect_error, is_stale, open_on_failing_node
from users import User, impersonate

FLAGS = os.O_TMPFILE | os.O_RDWR


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def link_descriptor(descriptor, path):
    with open_descriptor("/proc/self/fd", os.O_RDONLY) as directory:
        os.link(str(descriptor), path, src_dir_fd=directory, follow_symlinks=True)


def test_file_appears_whole_at_its_link(cluster):
    local, remote = cluster.get_paths("file")
    directory_time = remote.parent.stat().st_mtime_ns
    with open_descriptor(local.parent, FLAGS) as descriptor:
        os.write(descriptor, b"x" * MIB)
        assert (os.fstat(descriptor).st_nlink, os.listdir(remote.parent)) == (0, [])
        assert remote.parent.stat().st_mtime_ns == directory_time
        link_descriptor(descriptor, local)
        assert (os.fstat(descriptor).st_nlink, stat.S_IMODE(remote.stat().st_mode)) == (1, 0o644)
        remote.unlink()
        with expect_error(errno.ENOENT):
            link_descriptor(descriptor, local)


def test_file_is_deleted_after_its_close(cluster):
    with open_descriptor(cluster.mounts[0], FLAGS | os.O_EXCL) as descriptor:
        with expect_error(errno.ENOENT):
            link_descriptor(descriptor, cluster.mounts[0] / "file")
        handle = os.open(f"/proc/self/fd/{descriptor}", os.O_PATH)
    wait_until(lambda: is_stale(handle))
    os.close(handle)


def test_crash_deletes_only_the_file_without_a_link(cluster):
    """The fsck of the fixture would find a leaked inode."""
    local, remote = cluster.get_paths("file")
    with (open_on_failing_node(local.parent, FLAGS) as linked,
          open_on_failing_node(local.parent, FLAGS) as unnamed):
        for descriptor in (linked, unnamed):
            os.write(descriptor, b"x" * MIB)
        link_descriptor(linked, local)
        cluster.kill("node-0")
    assert (os.listdir(remote.parent), remote.read_bytes()) == (["file"], b"x" * MIB)


def test_permissions_follow_the_directory(cluster):
    local, remote = cluster.get_paths("directory")
    remote.mkdir()
    os.chown(remote, 0, 77)
    with open_descriptor(local, os.O_PATH) as directory:
        with impersonate(User(1000)), expect_error(errno.EACCES):
            os.open(".", FLAGS, dir_fd=directory)
        remote.chmod(0o2777)
        with impersonate(User(1000)), open(os.open(".", FLAGS, dir_fd=directory)) as file:
            assert (os.fstat(file.fileno()).st_uid, os.fstat(file.fileno()).st_gid) == (1000, 77)

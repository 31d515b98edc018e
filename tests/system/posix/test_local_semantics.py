"""Listings, removed inodes and extended attributes behave as on a local disk."""

import contextlib
import errno
import itertools
import os
import stat
import time

import pytest
from harness import open_descriptor, run_concurrently, wait_until
from local_semantics_support import DELETION_SECONDS
from system_calls import expect_error, is_stale


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="64MiB")


@pytest.mark.parametrize("file_count", [5, 300])
def test_listing_that_recreates_its_entries_visits_each_once(cluster, file_count):
    directory = cluster.mounts[0]
    # The long names make the larger listing take several requests.
    names = [f"{index:0200}" for index in range(file_count)]
    for name in names:
        (directory / name).touch()
    visited_names = []
    with os.scandir(directory) as entries:
        for entry in itertools.islice(entries, 2 * file_count):
            visited_names.append(entry.name)
            os.unlink(entry.path)
            (directory / entry.name).touch()
    assert sorted(visited_names) == names


def test_rewound_listing_has_the_new_entries(cluster):
    with open_descriptor(cluster.mounts[0], os.O_RDONLY) as descriptor:
        for count in range(3):
            assert len(os.listdir(descriptor)) == count
            (cluster.mounts[count % 2] / str(count)).touch()


@pytest.mark.parametrize("remover_index", [0, 1])
def test_removed_fifo_stays_usable(cluster, remover_index):
    paths = cluster.get_paths("fifo")
    os.mkfifo(paths[0], 0o600)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        paths[remover_index].unlink()
        time.sleep(DELETION_SECONDS)
        status = os.fstat(descriptor)
        assert (status.st_mode, status.st_nlink) == (stat.S_IFIFO | 0o600, 0)
        with open(f"/proc/self/fd/{descriptor}", "wb") as file:
            file.write(b"record")
        assert os.read(descriptor, 10) == b"record"


@pytest.mark.parametrize("remover_index", [0, 1])
def test_removed_directory_has_no_link(cluster, remover_index):
    """An O_PATH descriptor refers to a directory as a working directory does."""
    paths = cluster.get_paths("directory")
    paths[0].mkdir()
    with open_descriptor(paths[0], os.O_PATH) as descriptor:
        paths[remover_index].rmdir()
        time.sleep(DELETION_SECONDS)
        assert os.stat(".", dir_fd=descriptor).st_nlink == 0
        assert os.path.samestat(os.stat("..", dir_fd=descriptor), cluster.mounts[0].stat())


@pytest.mark.parametrize("is_replaced", [False, True], ids=["rmdir", "rename"])
def test_locally_removed_working_directory_exists_until_its_last_reference_ends(cluster, is_replaced):
    local, remote = cluster.get_paths("directory")
    replacement = local.with_name("replacement")
    local.mkdir()
    replacement.mkdir()
    os.setxattr(local, "user.name", b"value")
    with open_descriptor(remote, os.O_PATH) as observer:
        with contextlib.chdir(local):
            if is_replaced:
                replacement.rename(local)
            else:
                local.rmdir()
            time.sleep(DELETION_SECONDS)
            assert (os.listdir("."), os.getxattr(".", "user.name")) == ([], b"value")
            os.chmod(".", 0o710)
            status = os.stat(".")
            assert (status.st_mode, status.st_nlink) == (stat.S_IFDIR | 0o710, 0)
            with expect_error(errno.ENOENT):
                os.mkdir("child")
        wait_until(lambda: is_stale(observer))


def test_directory_that_is_removed_during_other_lookups_exists(cluster):
    mount = cluster.mounts[-1]
    with contextlib.ExitStack() as stack:
        unrelated_file = mount / "unrelated"
        unrelated_file.touch()
        descriptors = []

        def remove_directories():
            for index in range(32):
                path = mount / f"parent/{index}"
                path.mkdir(parents=True)
                descriptors.append(stack.enter_context(open_descriptor(path, os.O_PATH)))
                path.rmdir()

        run_concurrently([remove_directories], background=[unrelated_file.stat] * 8)
        time.sleep(DELETION_SECONDS)
        assert [os.listdir(f"/proc/self/fd/{descriptor}") for descriptor in descriptors] == [[]] * 32


def test_failed_rmdir_does_not_keep_its_directory_open(cluster):
    local, remote = cluster.get_paths("directory")
    (local / "child").mkdir(parents=True)
    with open_descriptor(local, os.O_PATH) as observer:
        with expect_error(errno.ENOTEMPTY):
            local.rmdir()
        (remote / "child").rmdir()
        remote.rmdir()
        wait_until(lambda: is_stale(observer))


def test_locally_removed_fifo_can_be_changed(cluster):
    path = cluster.mounts[0] / "fifo"
    os.mkfifo(path, 0o644)
    with open_descriptor(path, os.O_RDWR) as descriptor:
        path.unlink()
        time.sleep(DELETION_SECONDS)
        os.fchmod(descriptor, 0o600)
        assert os.fstat(descriptor).st_mode == stat.S_IFIFO | 0o600


def test_hard_links_of_a_fifo_share_a_pipe(cluster):
    mount = cluster.mounts[-1]
    os.mkfifo(mount / "fifo")
    os.link(mount / "fifo", mount / "link")
    with (open_descriptor(mount / "fifo", os.O_RDWR | os.O_NONBLOCK) as reader,
          open_descriptor(mount / "link", os.O_RDWR) as writer):
        os.write(writer, b"record")
        assert os.read(reader, 10) == b"record"


def test_list_of_extended_attributes_is_limited_only_by_its_size(cluster):
    paths = cluster.get_paths("file")
    paths[0].touch()
    names = [f"user.{index:x}" for index in range(4200)]
    for name in names:
        os.setxattr(paths[0], name, b"")
    assert sorted(os.listxattr(paths[1])) == sorted(names)
    for index in range(150):
        os.setxattr(paths[0], f"user.{index:0240}", b"")
    with expect_error(errno.E2BIG):
        os.listxattr(paths[1])


def test_invalid_arguments_of_setxattr_are_refused(cluster):
    path = cluster.mounts[0]
    both_flags = os.XATTR_CREATE | os.XATTR_REPLACE
    with expect_error(errno.EINVAL):
        os.setxattr(path, "user.", b"value")
    with expect_error(errno.ENODATA):
        os.setxattr(path, "user.name", b"value", both_flags)
    assert os.listxattr(path) == []
    os.setxattr(path, "user.name", b"old")
    with expect_error(errno.EEXIST):
        os.setxattr(path, "user.name", b"new", both_flags)
    assert os.getxattr(path, "user.name") == b"old"

"""Open bugs of directory entries and of their permissions. Each test asserts the result of a local disk."""

import contextlib
import errno
import functools
import os
import time

import nested_mounts_support
from directory_moves_support import get_cached_path
from fault_support import SHORT_LEASE
from harness import open_descriptor, run_concurrently, wait_until
from known_issue_fs_support import get_error_number
from known_issue_support import is_successful, mark_known_issue
from local_semantics_support import DELETION_SECONDS
from nested_mounts_support import (MOUNTED_DATA, bind_file_in_unused_namespace, collect_lookup_errors,
                                   mount_in_chroot, mount_tmpfs, read_in_namespace, rename_repeatedly,
                                   verify_lookups_during_renames)
from old_kernel import OldKernelCluster

bind_file = nested_mounts_support.bind_file


@mark_known_issue("the kernel drops the entry after a failed lookup, until the agent adds it again")
def test_getcwd_succeeds_while_the_old_name_of_a_renamed_directory_is_looked_up(make_cluster):
    local, remote = make_cluster(nodes=2).mounts
    (remote / "old").mkdir()
    results = set()
    rename_directory = functools.partial(rename_repeatedly, remote / "old", remote / "new", 50)

    def look_up_old_name():
        os.path.exists(local / "old")
        results.add(is_successful(os.getcwd))

    with contextlib.chdir(local / "old"):
        run_concurrently([rename_directory], background=[look_up_old_name])
    assert results == {True}


@mark_known_issue("after any other error, the kernel would detach the mount")
def test_old_name_of_a_renamed_directory_with_a_mount_gives_enoent(make_cluster, bind_file):
    local, remote = make_cluster(nodes=2).mounts
    with bind_file(local / "old/file"):
        rename_directory = functools.partial(rename_repeatedly, remote / "old", remote / "new", 25)
        assert collect_lookup_errors(rename_directory, [local / "old"]) <= {errno.ENOENT}


@mark_known_issue("before Linux 6.12, the search for mounts finds no namespace without a process")
def test_mount_in_an_invisible_namespace_follows_a_rename_during_lookups(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, cluster_type=OldKernelCluster)
    remote, local = cluster.mounts
    (remote / "old").mkdir()
    with bind_file_in_unused_namespace(tmp_path / "source", local / "old/file") as namespace:
        rename_directory = functools.partial(rename_repeatedly, remote / "old", remote / "new", 25)
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            collect_lookup_errors(rename_directory, [local / "old"])
            assert read_in_namespace(namespace, local / "old/file") == MOUNTED_DATA


@mark_known_issue("no system call rotates three entries, so the agent moves one to a fourth name")
def test_rotation_during_an_expulsion_shows_no_temporary_name(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration=SHORT_LEASE)
    local, remote = cluster.mounts
    names = set()

    def read_names():
        current_names = [os.path.basename(get_cached_path(descriptor)) for descriptor in descriptors]
        names.update(current_names)
        return current_names

    with contextlib.ExitStack() as stack:
        descriptors = []
        for name in "abc":
            (local / name).mkdir()
            stack.enter_context(mount_tmpfs(local / name / "scratch"))
            descriptors.append(stack.enter_context(open_descriptor(local / name, os.O_PATH)))
        cluster.pause("node-0")
        try:
            for source, target in ("cd", "bc", "ab", "da"):
                (remote / source).rename(remote / target)
        finally:
            cluster.resume("node-0")
        run_concurrently([functools.partial(wait_until, lambda: read_names() == list("bca"))], [read_names])
    assert names == set("abc")


@mark_known_issue("a node watches only directories", strict=True)
def test_mount_follows_a_remote_rename_of_its_file(make_cluster, tmp_path):
    local, remote = make_cluster(nodes=2).mounts
    with bind_file_in_unused_namespace(tmp_path / "source", local / "old") as namespace:
        (remote / "old").rename(remote / "new")
        assert read_in_namespace(namespace, local / "new") == MOUNTED_DATA


@mark_known_issue("before Linux 6.12, the mount table of a chroot is matched only by names")
def test_lookup_during_a_rename_ignores_a_chroot_in_another_directory(make_cluster):
    cluster = make_cluster(nodes=2, cluster_type=OldKernelCluster)
    local = cluster.mounts[-1]
    with mount_in_chroot(local / "root/chroot-scratch"):
        verify_lookups_during_renames(local, cluster.mounts[0], "chroot-scratch")


@mark_known_issue("the handle that retains the removed directory belongs to the expelled incarnation")
def test_removed_working_directory_can_be_listed_after_an_expulsion(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration=SHORT_LEASE)
    local, remote = cluster.get_paths("directory")
    with contextlib.chdir("/"):
        for function in (os.mkdir, os.chdir, os.rmdir):
            assert get_error_number(function, local) == 0
        try:
            cluster.pause("node-0")
            # mkdir needs a token of node-0, so it returns after the expulsion.
            assert get_error_number(os.mkdir, remote) == 0
            time.sleep(2 * DELETION_SECONDS)
        finally:
            cluster.resume("node-0")
        wait_until(lambda: os.path.exists(local))
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not is_successful(os.listdir, "."), timeout=15)
        assert get_error_number(os.listdir, ".") == 0

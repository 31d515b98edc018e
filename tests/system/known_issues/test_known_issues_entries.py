"""Open bugs of directory entries and of their permissions. Each test asserts the result of a local disk."""

import contextlib
import errno
import functools
import os
import tempfile
import time
from pathlib import Path

import nested_mounts_support
import pytest
from authorization_support import verify_group_member_is_not_refused
from concurrent_exchanges_support import verify_mount_follows_exchanges
from delayed_processes import occupy_processor, run_delayed_process
from directory_moves_support import get_cached_path, verify_equal_renames_are_exclusive
from fault_support import SHORT_LEASE
from harness import list_mount_points, mount_in_pid_namespace, open_descriptor, run_concurrently, wait_until
from known_issue_fs_support import get_error_number
from known_issue_support import is_successful, mark_known_issue
from local_semantics_support import DELETION_SECONDS
from nested_mounts_support import (MOUNTED_DATA, bind_file_in_unused_namespace, collect_lookup_errors,
                                   mount_in_chroot, mount_tmpfs, read_in_namespace, rename_repeatedly,
                                   verify_lookups_during_renames)
from system_calls import RENAME_EXCHANGE, rename_with_flags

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


@mark_known_issue("the search for mounts cannot see that namespace")
def test_mount_in_an_invisible_namespace_follows_a_rename_during_lookups(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    [remote] = cluster.mounts
    (remote / "old").mkdir()
    with (mount_in_pid_namespace(cluster, tmp_path / "mount") as local,
          bind_file_in_unused_namespace(tmp_path / "source", local / "old/file") as namespace):
        rename_directory = functools.partial(rename_repeatedly, remote / "old", remote / "new", 25)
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


@mark_known_issue("a node watches only directories")
def test_mount_follows_a_remote_rename_of_its_file(make_cluster, tmp_path):
    local, remote = make_cluster(nodes=2).mounts
    with bind_file_in_unused_namespace(tmp_path / "source", local / "old") as namespace:
        (remote / "old").rename(remote / "new")
        assert read_in_namespace(namespace, local / "new") == MOUNTED_DATA


@mark_known_issue("a thread without an id gets a new node id for a new name")
def test_descriptor_outside_the_pid_namespace_keeps_its_path_beside_a_hard_link(make_cluster, tmp_path):
    with mount_in_pid_namespace(make_cluster(nodes=1), tmp_path / "mount") as local:
        with open_descriptor(local / "file") as descriptor:
            os.link(local / "file", local / "link")
            for name in ("link", "file"):
                (local / name).stat()
            assert get_cached_path(descriptor) == str(local / "file")


@mark_known_issue("both lookups of the rename give one node id, so the kernel sends no request")
def test_one_of_equal_renames_of_a_fifo_with_a_hard_link_succeeds(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local:
        os.mkfifo(local / "0")
        os.link(local / "0", local / "link")
        verify_equal_renames_are_exclusive(local, cluster.mounts[0])


@mark_known_issue("the groups of the caller are unknown, and the kernel repeats a call only once")
def test_group_member_is_not_refused_while_others_lose_their_permission(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local:
        verify_group_member_is_not_refused(local, cluster.mounts[0], [0o770, 0o777])


@mark_known_issue("the mount table of a chroot is matched only by names")
def test_lookup_during_a_rename_ignores_a_chroot_in_another_directory(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    with (mount_in_pid_namespace(cluster, tmp_path / "mount") as local,
          mount_in_chroot(local / "root/chroot-scratch")):
        verify_lookups_during_renames(local, cluster.mounts[0], "chroot-scratch")


@mark_known_issue("the daemon cannot wait until a thread without an id has applied the reply to its rename")
def test_mount_follows_concurrent_exchanges_from_outside_the_pid_namespace(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local:
        verify_mount_follows_exchanges(local, cluster.mounts[0], ["a", "first/b", "second/c"])


@mark_known_issue("the daemon cannot wait for a preempted thread without an id")
def test_mount_follows_a_delayed_rename_from_outside_the_pid_namespace(make_cluster, tmp_path):
    def rename_during_lookups():
        with contextlib.suppress(OSError):
            collect_lookup_errors(functools.partial(rename_repeatedly, *paths, 5), paths)

    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local:
        paths = [local / "old", local / "new"]
        (local / "old").mkdir()
        with (mount_tmpfs(local / "old/scratch"),
              run_delayed_process(max(os.sched_getaffinity(0)), rename_during_lookups) as process):
            # The busy loops end first, so that they do not delay the exit of `process`.
            with occupy_processor(), occupy_processor():
                process.join(5)
            assert len(list_mount_points(local)) == 2


@pytest.mark.xfail(reason="the daemon cannot wait for a thread without an id", strict=False)
def test_mount_follows_its_first_rename_from_outside_the_pid_namespace(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local:
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            parent = Path(tempfile.mkdtemp(dir=local))
            paths = [parent / "old", parent / "new"]
            paths[0].mkdir()
            with mount_tmpfs(paths[0] / "scratch"):
                collect_lookup_errors(functools.partial(rename_repeatedly, *paths, 1), 2 * paths)
                assert len(list_mount_points(parent)) == 1


@pytest.mark.xfail(reason="after an exchange, a mount path passes through each old location", strict=False)
def test_exchange_of_two_directories_with_mounts_does_not_wait_for_the_move_timeouts(make_cluster, tmp_path):
    move_timeout = 2

    def create_and_remove_directory(path):
        path.mkdir()
        path.rmdir()

    def look_up_names():
        for path in paths:
            os.path.exists(path)
        time.sleep(0.001)

    def verify_exchanges():
        for _ in range(10):
            # The background threads become active in this interval.
            time.sleep(0.2)
            start_time = time.monotonic()
            rename_with_flags(*paths, RENAME_EXCHANGE)
            os.path.exists(paths[0])
            assert time.monotonic() - start_time < 2 * move_timeout

    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    with mount_in_pid_namespace(cluster, tmp_path / "mount") as local, contextlib.ExitStack() as stack:
        paths = [local / "a", local / "b"]
        for path in paths:
            path.mkdir()
            stack.enter_context(mount_tmpfs(path / "nested"))
        changes = [functools.partial(create_and_remove_directory, local / name) for name in "cd"]
        run_concurrently([verify_exchanges], background=[look_up_names, *changes])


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


@mark_known_issue("a thread without an id removes the FIFO through another node id than that of the open")
def test_open_fifo_can_be_changed_after_a_remote_rename_and_a_local_unlink(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    [remote] = cluster.mounts
    os.mkfifo(remote / "old")
    with (mount_in_pid_namespace(cluster, tmp_path / "mount") as local,
          open_descriptor(local / "old", os.O_RDWR) as descriptor):
        assert get_error_number(os.rename, remote / "old", remote / "new") == 0
        assert get_error_number(os.unlink, local / "new") == 0
        time.sleep(DELETION_SECONDS)
        assert get_error_number(os.fchmod, descriptor, 0o600) == 0

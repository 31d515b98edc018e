"""A mount on a file or directory of GyreFS stays attached for as long as that entry exists."""

import contextlib
import errno
import fcntl
import functools
import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nested_mounts_support
import pytest
from delayed_processes import run_process
from fault_support import SHORT_LEASE
from harness import Cluster, open_descriptor, run_concurrently, wait_until
from nested_mounts_support import (MOUNTED_DATA, RENAME_COUNT, bind_file_in_unused_namespace,
                                   collect_lookup_errors, mount_in_chroot, mount_tmpfs, read_in_namespace,
                                   rename_repeatedly, verify_lookups_during_renames)
from node_id_modes import look_up_changed_file, stop_agents
from old_kernel import OldKernelCluster
from system_calls import (RENAME_EXCHANGE, RENAME_NOREPLACE, UNPRIVILEGED_ID, drop_privileges,
                          rename_with_flags)

bind_file = nested_mounts_support.bind_file

pytestmark = pytest.mark.sanitizer
NS_MNT_GET_PREV = 0x8010B70C
# Long enough for a call to send the request that a paused node stalls.
REQUEST_DELAY = 0.5
for_both_mount_searches = pytest.mark.parametrize("cluster_type", [Cluster, OldKernelCluster],
                                                  ids=["listmount", "proc"])
FILE_CHANGES = {"chmod": lambda path: path.chmod(0o600),
                "chown": lambda path: os.chown(path, UNPRIVILEGED_ID, UNPRIVILEGED_ID),
                "truncate": lambda path: os.truncate(path, 3)}


def get_attributes(path):
    status = path.stat()
    return status.st_mode, status.st_uid, status.st_size


@contextlib.contextmanager
def stall_lookups(cluster, name):
    """Pauses the metanode of `name`, whose attributes no other node has cached."""
    # A change of the mode moves the metanode role.
    cluster.mounts[0].chmod(0o751)
    (cluster.mounts[2] / name).chmod(0o750)
    cluster.pause("node-2")
    try:
        yield
    finally:
        cluster.resume("node-2")


@pytest.mark.parametrize("has_agent", [True, False], ids=["agent", "stopped_agent"])
def test_file_mount_outlasts_remote_changes(make_cluster, bind_file, has_agent):
    cluster = make_cluster(nodes=2)
    for name, change_file in FILE_CHANGES.items():
        local, remote = cluster.get_paths(name)
        with bind_file(local), contextlib.nullcontext() if has_agent else stop_agents(cluster.pids["node-0"]):
            change_file(remote)
            assert [local.read_bytes() for _ in range(2)] == [MOUNTED_DATA] * 2, name
        assert (get_attributes(local), local.read_bytes()) == (get_attributes(remote), remote.read_bytes())


@pytest.mark.parametrize("extra_link_count", [0, 70])
def test_file_mount_outlasts_new_node_id_of_its_hard_link(make_cluster, bind_file, extra_link_count):
    cluster = make_cluster(nodes=2)
    local, remote = cluster.mounts
    with bind_file(local / "file"):
        for name in ["link", *(f"link-{index}" for index in range(extra_link_count))]:
            os.link(remote / "file", remote / name)
            assert (local / name).read_bytes() == b"covered"
        (remote / "file").chmod(0o600)
        look_up_changed_file(cluster, 0, "link", adds_node_id=True)
        assert get_attributes(local / "link") == get_attributes(remote / "link")
        assert (local / "file").read_bytes() == MOUNTED_DATA


def test_descriptor_keeps_its_path_after_remote_changes(make_cluster):
    cluster = make_cluster(nodes=2)
    for name, change_file in FILE_CHANGES.items():
        local, remote = cluster.get_paths(name)
        local.write_bytes(b"content")
        with open_descriptor(local, os.O_WRONLY) as descriptor:
            change_file(remote)
            assert get_attributes(local) == get_attributes(remote)
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(local)


def test_file_mount_outlasts_lookup_of_its_hard_link(make_cluster, bind_file):
    cluster = make_cluster(nodes=2)
    mount = cluster.mounts[-1]
    with bind_file(mount / "file"):
        os.link(cluster.mounts[0] / "file", cluster.mounts[0] / "link")
        assert (mount / "link").read_bytes() == b"covered"
        assert (mount / "file").read_bytes() == MOUNTED_DATA


@pytest.mark.parametrize("target_name", ["work", "work/file"], ids=["directory", "file"])
def test_mount_outlasts_rename_whose_source_is_removed_meanwhile(make_cluster, bind_file, target_name):
    cluster = make_cluster(nodes=3, lease_duration="20s")
    local, remote, _ = cluster.mounts
    with bind_file(local / "work/file"), ThreadPoolExecutor(1) as executor:
        (remote / "job").touch()
        with stall_lookups(cluster, target_name):
            rename = executor.submit(rename_with_flags, local / "job", local / target_name, RENAME_NOREPLACE)
            time.sleep(REQUEST_DELAY)
            (remote / "job").unlink()
        assert rename.exception().errno in (errno.EEXIST, errno.ENOENT)
        assert (local / "work/file").read_bytes() == MOUNTED_DATA


@pytest.mark.parametrize("name", ["work", "work/file"], ids=["directory", "file"])
def test_mount_outlasts_lookup_that_times_out(make_cluster, bind_file, name):
    cluster = make_cluster(nodes=3, operation_timeout="2s", lease_duration="20s")
    path = cluster.mounts[0] / "work/file"
    with bind_file(path):
        with stall_lookups(cluster, name), pytest.raises(OSError):
            path.stat()
        assert path.read_bytes() == MOUNTED_DATA


def test_file_mount_in_namespace_without_process_outlasts_remote_chmod(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2)
    local, remote = cluster.get_paths("covered")
    with bind_file_in_unused_namespace(tmp_path / "source", local) as namespace:
        try:
            os.close(fcntl.ioctl(namespace, NS_MNT_GET_PREV, bytearray(16)))
        except OSError as error:
            if error.errno != errno.ENOENT:
                pytest.skip("the kernel lists no mount namespace")
        remote.chmod(0o600)
        with stop_agents(cluster.pids["node-0"]):
            assert local.read_bytes() == b"covered"
        assert read_in_namespace(namespace, local) == MOUNTED_DATA


def test_lookup_during_a_rename_ignores_unrelated_mounts(make_cluster, bind_file):
    cluster = make_cluster(nodes=2)
    local, remote = cluster.mounts
    with bind_file(local / "unrelated/staging"):
        for index in range(RENAME_COUNT):
            (remote / "staging").mkdir()
            assert (local / "staging").exists()
            (remote / "staging").rename(remote / f"sequential-{index}")
            assert not (local / "staging").exists()
        assert cluster.get_stats(0).get("mount_search_count", 0) == 0
        verify_lookups_during_renames(local, remote, "staging")
    statistics = cluster.get_stats(0)
    # Only a search shows that the failure of a concurrent lookup detaches no mount.
    assert statistics.get("mount_search_count", 0) <= RENAME_COUNT
    assert statistics.get("retained_mount_entry_count", 0) == 0


def test_lookup_during_a_rename_ignores_a_chroot_in_another_file_system(make_cluster, tmp_path):
    """Without listmount, the daemon reads the mount table of each process."""
    cluster = make_cluster(nodes=2, cluster_type=OldKernelCluster)
    local = cluster.mounts[-1]
    with mount_in_chroot(tmp_path / "root/chroot-staging"):
        verify_lookups_during_renames(local, cluster.mounts[0], "chroot-staging")


def test_mount_in_a_chroot_follows_a_rename_during_lookups(make_cluster):
    cluster = make_cluster(nodes=2, cluster_type=OldKernelCluster)
    paths = [cluster.mounts[0] / "root" / name for name in ("chroot-source", "chroot-target")]
    local = cluster.mounts[-1]
    with mount_in_chroot(local / "root/chroot-source") as process_directory:
        rename_directory = functools.partial(rename_repeatedly, *paths, 10)
        collect_lookup_errors(rename_directory, [local / "root/chroot-source"])
        assert " /chroot-source " in (process_directory / "mountinfo").read_text()


@for_both_mount_searches
@pytest.mark.parametrize("is_remote", [True, False], ids=["remote", "local"])
def test_mount_follows_a_rename_during_lookups_of_the_old_name(make_cluster, bind_file, cluster_type,
                                                               is_remote):
    cluster = make_cluster(nodes=2, cluster_type=cluster_type)
    local = cluster.mounts[0]
    names = ["running", "finished", "archive/finished"]

    def rename_directory():
        root = cluster.mounts[1] if is_remote else local
        for source, target in itertools.pairwise(names * 8 + names[:1]):
            (root / source).rename(root / target)
            assert not (local / source).exists()
            assert (local / target / "file").read_bytes() == MOUNTED_DATA

    with bind_file(local / "running/file"):
        (local / "archive").mkdir()
        collect_lookup_errors(rename_directory, [local / name for name in names])


@for_both_mount_searches
@pytest.mark.parametrize("has_lookups", [False, True], ids=["idle", "lookups"])
def test_mounts_follow_a_remote_exchange_of_their_directories(make_cluster, bind_file, cluster_type,
                                                              has_lookups):
    local, remote = make_cluster(nodes=2, cluster_type=cluster_type).mounts
    (remote / "parent/unmounted").mkdir(parents=True)

    def exchange_directories():
        for other in ["second", "parent/third", "parent/unmounted"] * 2:
            for name, other_name in ((other, "first"), ("first", other)):
                rename_with_flags(remote / name, remote / other_name, RENAME_EXCHANGE)
                assert (local / name / "file").read_bytes() == MOUNTED_DATA
                if other != "parent/unmounted":
                    assert (local / other_name / "other").read_bytes() == MOUNTED_DATA

    with (bind_file(local / "first/file"),
          bind_file(local / "second/other"), bind_file(local / "parent/third/other")):
        (local / "parent/unmounted").stat()
        names = ["first", "second", "parent/third", "parent/unmounted"] if has_lookups else []
        collect_lookup_errors(exchange_directories, [local / name for name in names])


def test_mounts_follow_a_remote_exchange_of_their_mount_points(make_cluster):
    local, remote = make_cluster(nodes=2).mounts
    with mount_tmpfs(local / "first"), mount_tmpfs(local / "second"):
        rename_with_flags(remote / "first", remote / "second", RENAME_EXCHANGE)
        assert [(local / name / "file").read_text() for name in ("first", "second")] == ["second", "first"]


def test_exchanged_mount_point_has_no_temporary_name(make_cluster):
    local, remote = make_cluster(nodes=2).mounts
    names = set()

    def exchange_directories():
        for _ in range(50):
            rename_with_flags(remote / "first", remote / "second", RENAME_EXCHANGE)

    with mount_tmpfs(local / "first"), mount_tmpfs(local / "second"):
        for name in ("first", "second"):
            with contextlib.chdir(local / name):
                run_concurrently([exchange_directories], [lambda: names.add(os.path.basename(os.getcwd()))])
            assert (local / name / "file").read_text() == name
    assert names <= {"first", "second"}


def test_mounts_follow_a_cycle_of_renames_during_an_expulsion(make_cluster, bind_file):
    cluster = make_cluster(nodes=2, lease_duration=SHORT_LEASE)
    local, remote = cluster.mounts
    with contextlib.ExitStack() as stack:
        for name in "abc":
            stack.enter_context(bind_file(local / name / name))
        cluster.pause("node-0")
        try:
            for source, target in ("cd", "bc", "ab", "da"):
                (remote / source).rename(remote / target)
        finally:
            cluster.resume("node-0")
        paths = [local / "b/a", local / "c/b", local / "a/c"]
        stack.callback(subprocess.run, ["umount", *paths], stderr=subprocess.DEVNULL)
        wait_until(lambda: all(f" {path} " in Path("/proc/self/mountinfo").read_text() for path in paths))


def test_lookups_during_a_rename_share_a_search_for_mounts(make_cluster):
    cluster = make_cluster(nodes=2)
    local, remote = cluster.mounts
    (local / "old").mkdir()
    round_count = 5
    rename_directory = functools.partial(rename_repeatedly, remote / "old", remote / "new", round_count)
    assert collect_lookup_errors(rename_directory, [local / "old"] * 32) <= {errno.ENOENT}
    # A rename has further searches if updates for the previous one are still running.
    assert cluster.get_stats(0).get("mount_search_count", 0) <= 16 * round_count


def test_mount_outlasts_expulsion_during_lookup(make_cluster, bind_file):
    cluster = make_cluster(nodes=3)
    path = cluster.mounts[0] / "work/file"
    with bind_file(path), ThreadPoolExecutor(1) as executor:
        (cluster.mounts[0] / "cached").touch()
        with stall_lookups(cluster, "work"):
            lookup = executor.submit(path.stat)
            time.sleep(REQUEST_DELAY)
            cluster.pause("node-0")
            try:
                # This call needs a token of node-0, so it returns after the expulsion.
                (cluster.mounts[1] / "cached").unlink()
            finally:
                cluster.resume("node-0")
        lookup.exception()
        assert path.read_bytes() == MOUNTED_DATA


def test_mount_outlasts_lookups_of_user_who_loses_the_search_permission(make_cluster, bind_file):
    cluster = make_cluster(nodes=2)
    local, remote = cluster.get_paths("work")

    def look_up_file():
        while True:
            with drop_privileges(), contextlib.suppress(PermissionError):
                os.stat("file", dir_fd=directory)

    with (bind_file(local / "file"), open_descriptor(local, os.O_PATH) as directory,
          contextlib.ExitStack() as stack):
        for processor in sorted(os.sched_getaffinity(0))[:2] * 4:
            stack.enter_context(run_process(processor, look_up_file))
        for index in range(1000):
            remote.chmod(0o700 if index % 2 else 0o755)
        assert (local / "file").read_bytes() == MOUNTED_DATA

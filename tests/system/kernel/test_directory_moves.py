"""getcwd and ".." follow the kernel's cached directory entries, which other nodes rename and remove."""

import contextlib
import errno
import functools
import os
import random
import signal
import subprocess
import time

import pytest
from directory_moves_support import get_cached_path, verify_equal_renames_are_exclusive
from fault_support import SHORT_LEASE
from harness import find_agent_launcher_of, list_agents_of, open_descriptor, run_concurrently, wait_until
from system_calls import RENAME_EXCHANGE, expect_error, rename_with_flags

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=3)


@pytest.mark.parametrize("target", ["renamed", "other/moved", "new/unknown/moved"])
def test_working_directory_follows_remote_rename_of_ancestor(cluster, target):
    local, remote, _ = cluster.mounts
    for path in [local / "run/output", local / "other", remote / "new/unknown"]:
        path.mkdir(parents=True)
    (remote / target).with_name("sibling").write_text("data")
    with contextlib.chdir(local / "run/output"):
        (remote / "run").rename(remote / target)
        (remote / "run/output").mkdir(parents=True)
        assert os.getcwd() == str(local / target / "output")
        with open("../../sibling") as file:
            assert file.read() == "data"


def test_working_directories_follow_remote_exchange(cluster):
    local, remote, _ = cluster.mounts
    for name in ["first", "parent/second"]:
        (remote / name).mkdir(parents=True)
    with (open_descriptor(local / "first", os.O_PATH) as first,
          open_descriptor(local / "parent/second", os.O_PATH) as second):
        rename_with_flags(remote / "first", remote / "parent/second", RENAME_EXCHANGE)
        assert get_cached_path(first) == str(local / "parent/second")
        assert get_cached_path(second) == str(local / "first")


@pytest.mark.parametrize("is_replaced", [False, True], ids=["rmdir", "rename"])
def test_removed_working_directory_has_no_path(cluster, is_replaced):
    local, remote, _ = cluster.mounts
    (remote / "run").mkdir()
    (remote / "next").mkdir()
    with contextlib.chdir(local / "run"):
        if not is_replaced:
            (remote / "run").rmdir()
        (remote / "next").rename(remote / "run")
        with expect_error(errno.ENOENT):
            os.getcwd()


@pytest.mark.parametrize("renamer_index", [0, 1], ids=["local", "remote"])
def test_path_returns_after_a_rename_during_lookups_of_the_old_name(cluster, renamer_index):
    """Nothing looks up the new name, so only the agent can add a dropped entry again."""
    local, root = cluster.mounts[0], cluster.mounts[renamer_index]
    (local / "0").mkdir()
    with open_descriptor(local / "0", os.O_PATH) as descriptor:
        for index in range(300):
            source, target = str(index), str(index + 1)
            run_concurrently([functools.partial(os.rename, root / source, root / target)],
                             background=[functools.partial(os.path.exists, local / source)] * 8)
            wait_until(lambda: get_cached_path(descriptor) == str(local / target))


def read_or_fail_with_eio(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError as error:
        assert error.errno == errno.EIO
        return None


def make_file_mover(root, name):
    """Returns a function that keeps the kernel's rename mutex of `root` busy."""
    paths = [root / f"{name}-{index}" / "file" for index in range(2)]
    for path in paths:
        path.parent.mkdir()
    paths[0].touch()
    return lambda: paths[0].rename(paths[1]).rename(paths[0])


def test_moves_arrive_while_local_renames_hold_the_kernel_locks(cluster):
    local, remote, _ = cluster.mounts
    names = ["0/moved", "1/moved"]
    (remote / "1").mkdir()
    (remote / names[0]).mkdir(parents=True)
    move_counts = {"started": 0, "finished": 0}

    def move_and_check(descriptor):
        for index in range(100):
            source, target = names[index % 2], names[1 - index % 2]
            move_counts["started"] += 1
            (remote / source).rename(remote / target)
            move_counts["finished"] += 1
            assert get_cached_path(descriptor) == str(local / target)
            assert (local / target).is_dir()

    def look_up_both_names():
        for name in names:
            earlier_move_count = move_counts["finished"]
            try:
                os.stat(local / name)
            except OSError as error:
                # The kernel repeats a path resolution only once, so a second move can fail it.
                has_two_moves = move_counts["started"] - earlier_move_count >= 2
                assert error.errno == errno.ENOENT or (error.errno == errno.ESTALE and has_two_moves)

    with open_descriptor(local / names[0], os.O_PATH) as descriptor:
        run_concurrently([lambda: move_and_check(descriptor)],
                         background=[look_up_both_names, *(make_file_mover(local, name) for name in "ab")])
    assert cluster.get_stats(0)["probe_directory_moved_by_rename"] > 0


def test_mkdir_finds_a_directory_that_is_being_moved(cluster):
    """The kernel does not repeat mkdir after ESTALE."""
    local, remote, _ = cluster.mounts
    (remote / "0").mkdir()
    (remote / "1").mkdir()
    current_name = ["0"]

    def move_directories():
        for index in range(100):
            for parent in "01":
                (remote / parent / f"{index}").mkdir()
                os.stat(local / parent / f"{index}")
            current_name[0] = f"{index}"
            rename_with_flags(remote / "0" / f"{index}", remote / "1" / f"{index}", RENAME_EXCHANGE)

    def create_existing_directory():
        if current_name[0] != "0":
            with expect_error(errno.EEXIST):
                (local / "1" / current_name[0]).mkdir()

    run_concurrently([move_directories],
                     background=[create_existing_directory, *(make_file_mover(local, name) for name in "ab")])


def test_concurrent_moves_reach_every_node_before_they_return(cluster):
    for index in range(3):
        (cluster.mounts[0] / "0" / str(index)).mkdir(parents=True)
    (cluster.mounts[0] / "1").mkdir()

    def move_and_check(index, descriptors):
        root = cluster.mounts[index]
        for step in range(60):
            target = f"{1 - step % 2}/{index}"
            (root / f"{step % 2}/{index}").rename(root / target)
            for mount, descriptor in zip(cluster.mounts, descriptors):
                assert get_cached_path(descriptor) == str(mount / target)

    with contextlib.ExitStack() as stack:
        run_concurrently([
            functools.partial(move_and_check, index, [
                stack.enter_context(open_descriptor(mount / f"0/{index}", os.O_PATH))
                for mount in cluster.mounts])
            for index in range(3)])
    assert any("probe_rename_waits_for_permit" in cluster.get_stats(index) for index in range(3))


def test_concurrent_removals_reach_every_node_before_they_return(cluster):
    """Each kernel holds the lock of the parent while its node waits for the other two."""
    names = [str(index) for index in range(90)]
    for name in names:
        (cluster.mounts[0] / name).mkdir()

    def remove_and_check(index, descriptors):
        for name in names[index::3]:
            (cluster.mounts[index] / name).rmdir()
            for mount in cluster.mounts:
                assert get_cached_path(descriptors[mount, name]) == f"{mount / name} (deleted)"

    with contextlib.ExitStack() as stack:
        descriptors = {(mount, name): stack.enter_context(open_descriptor(mount / name, os.O_PATH))
                       for mount in cluster.mounts for name in names}
        run_concurrently([functools.partial(remove_and_check, index, descriptors) for index in range(3)])
    assert os.listdir(cluster.mounts[0]) == []
    assert all(cluster.get_stats(index)["expulsion_count"] == 0 for index in range(3))


def test_entry_follows_a_rename_while_the_new_name_is_polled(cluster):
    remote = cluster.mounts[0]
    (remote / "0/job/output").mkdir(parents=True)
    local = cluster.mounts[-1]
    with open_descriptor(local / "0/job/output", os.O_PATH) as descriptor:
        for index in range(1, 30):
            source, target = f"{index - 1}/job", f"{index}/job"
            (local / target).parent.mkdir()
            run_concurrently([functools.partial(os.rename, remote / source, remote / target)],
                             background=[functools.partial(os.path.exists, local / target / "output")] * 2)
            assert get_cached_path(descriptor) == str(local / target / "output")


def test_entry_follows_the_second_rename_of_a_created_directory(cluster):
    remote = cluster.mounts[0]
    local = cluster.mounts[-1]
    (local / "created").mkdir()
    (remote / "created").rename(remote / "running")
    with open_descriptor(local / "running", os.O_PATH) as descriptor:
        (remote / "running").rename(remote / "finished")
        assert get_cached_path(descriptor) == str(local / "finished")


@pytest.mark.parametrize("create_entry", [os.mkdir, os.mkfifo])
def test_one_of_equal_renames_on_two_nodes_succeeds(cluster, create_entry):
    create_entry(cluster.mounts[0] / "0")
    local = cluster.mounts[-1]
    verify_equal_renames_are_exclusive(local, cluster.mounts[0])


def test_concurrent_moves_by_many_threads_of_one_node_do_not_deadlock(cluster):
    names = ["a", "b", "c", "a/a", "a/b", "b/a", "b/b", "c/a"]
    exchange_entries = functools.partial(rename_with_flags, flags=RENAME_EXCHANGE)
    calls = [(os.rename, 2), (exchange_entries, 2), (os.mkdir, 1), (os.stat, 1)]

    def make_random_calls(root):
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            function, path_count = random.choice(calls)
            try:
                function(*(root / name for name in random.sample(names, path_count)))
            except OSError as error:
                assert error.errno != errno.EIO

    local = cluster.mounts[-1]
    roots = [local] * 6 + cluster.mounts
    run_concurrently([functools.partial(make_random_calls, root) for root in roots])


def test_entry_follows_a_local_rename_that_times_out_after_its_commit(make_cluster):
    cluster = make_cluster(nodes=2, operation_timeout="5s", lease_duration="20s")
    local, remote = cluster.mounts
    (local / "old").mkdir()
    with (open_descriptor(local / "old", os.O_PATH) as descriptor,
          open_descriptor(remote / "old", os.O_PATH)):
        # Starts the agent of node-1, for which the next rename then waits.
        (local / "old").rename(local / "middle")
        [agent] = list_agents_of(cluster.pids["node-1"])
        os.kill(agent, signal.SIGSTOP)
        try:
            with expect_error(errno.EIO):
                (local / "middle").rename(local / "new")
        finally:
            os.kill(agent, signal.SIGCONT)
        assert os.listdir(remote) == ["new"]
        wait_until(lambda: get_cached_path(descriptor) == str(local / "new"))


def test_renames_list_the_watchers_only_if_there_are_any(cluster):
    local, remote, _ = cluster.mounts
    for index in range(20):
        (local / str(index)).mkdir()
        (local / str(index)).rename(local / "renamed").rmdir()
    assert "watcher_listing_count" not in cluster.get_stats(0)
    (local / "watched").mkdir()
    os.stat(remote / "watched")
    (local / "watched").rename(local / "renamed")
    assert cluster.get_stats(0)["watcher_listing_count"] == 1


def test_directory_stays_usable_after_opposite_renames(cluster):
    """Each kernel may take the directory for the replaced target of its own rename."""
    first, second, _ = cluster.mounts
    (first / "0").mkdir()
    (first / "0/file").touch()

    def rename_repeatedly(source, target):
        for _ in range(300):
            with contextlib.suppress(FileNotFoundError):
                source.rename(target)

    run_concurrently([lambda: rename_repeatedly(first / "0", first / "1"),
                      lambda: rename_repeatedly(second / "1", second / "0")])
    for mount in cluster.mounts:
        [name] = os.listdir(mount)
        assert (mount / name / "file").is_file()


def test_only_nodes_that_have_looked_up_a_directory_are_told(cluster):
    local, remote, _ = cluster.mounts
    (remote / "first").mkdir()
    (remote / "first").rename(remote / "second")
    assert "directory_notice_count" not in cluster.get_stats(1)
    os.stat(local / "second")
    (remote / "second").rename(remote / "third")
    assert cluster.get_stats(1)["directory_notice_count"] == 1


def test_getcwd_gives_the_last_known_path_while_the_node_is_out_of_the_cluster(make_cluster):
    """A known limit. test_kernel_limits.py shows what making getcwd fail would do."""
    cluster = make_cluster(nodes=2, lease_duration=SHORT_LEASE)
    local, remote = cluster.mounts
    (remote / "first/run").mkdir(parents=True)
    (remote / "second").mkdir()
    (remote / "second/sibling").write_text("data")
    with contextlib.chdir(local / "first/run"):
        cluster.pause("node-0")
        try:
            (remote / "first/run").rename(remote / "second/run")
            assert os.getcwd() == str(local / "first/run")
        finally:
            cluster.resume("node-0")
        # A call that uses a path sends a request, which fails or waits for the node to rejoin.
        wait_until(lambda: read_or_fail_with_eio("../sibling") == "data")
        assert os.getcwd() == str(local / "second/run")


def test_node_catches_up_with_moves_after_its_expulsion(make_cluster):
    cluster = make_cluster(nodes=2, lease_duration=SHORT_LEASE)
    local, remote = cluster.mounts
    (remote / "first").mkdir()
    with open_descriptor(local / "first", os.O_PATH) as descriptor:
        cluster.pause("node-0")
        (remote / "first").rename(remote / "second")
        cluster.resume("node-0")
        wait_until(lambda: get_cached_path(descriptor) == str(local / "second"))
        (remote / "second").rename(remote / "third")
        assert get_cached_path(descriptor) == str(local / "third")


def test_node_catches_up_with_directories_that_have_changed_their_nesting(make_cluster):
    cluster = make_cluster(nodes=2, lease_duration=SHORT_LEASE)
    local, remote = cluster.mounts
    # The node updates its directories in no particular order.
    trees = [f"tree-{index}" for index in range(8)]
    with contextlib.ExitStack() as stack:
        descriptors = {}
        for tree in trees:
            (remote / tree / "outer/middle/inner").mkdir(parents=True)
            stack.enter_context(open_descriptor(local / tree / "outer/middle/inner", os.O_PATH))
            descriptors[tree] = stack.enter_context(open_descriptor(local / tree / "outer", os.O_PATH))
        cluster.pause("node-0")
        for tree in trees:
            (remote / tree / "outer/middle").rename(remote / tree / "middle")
            (remote / tree / "outer").rename(remote / tree / "middle/inner/outer")
        cluster.resume("node-0")
        wait_until(lambda: all(get_cached_path(descriptor) == str(local / tree / "middle/inner/outer")
                               for tree, descriptor in descriptors.items()))
    assert "directory_update_failure_count" not in cluster.get_stats(0)


def test_node_with_many_directories_misses_no_move_after_its_expulsion(make_cluster):
    cluster = make_cluster(nodes=2, lease_duration=SHORT_LEASE, disk_size="512MiB")
    local, remote = cluster.mounts
    names = [str(index) for index in range(32)]

    def create_directories(parent):
        parent.mkdir()
        with open_descriptor(parent, os.O_PATH) as descriptor:
            for index in range(1000):
                os.mkdir(str(index), dir_fd=descriptor)

    run_concurrently([functools.partial(create_directories, local / name) for name in names[:16]])
    (remote / "new").mkdir()
    (remote / "new/sibling").touch()
    with contextlib.ExitStack() as stack:
        descriptors = {}
        for name in names:
            (remote / "old" / name).mkdir(parents=True)
            descriptors[name] = stack.enter_context(open_descriptor(local / "old" / name, os.O_PATH))
        cluster.pause("node-0")
        for name in names[:16]:
            (remote / "old" / name).rename(remote / "new" / name)
        cluster.resume("node-0")
        wait_until(lambda: read_or_fail_with_eio(local / "new/sibling") == "")
        for name in names[16:]:
            (remote / "old" / name).rename(remote / "new" / name)
            assert get_cached_path(descriptors[name]) == str(local / "new" / name)
        for name in names:
            assert os.access("../sibling", os.F_OK, dir_fd=descriptors[name])


def test_killed_agent_is_replaced(cluster):
    local, remote, _ = cluster.mounts
    (remote / "0").mkdir()
    with open_descriptor(local / "0", os.O_PATH) as descriptor:
        for index in range(3):
            (remote / str(index)).rename(remote / str(index + 1))
            assert get_cached_path(descriptor) == str(local / str(index + 1))
            [agent] = list_agents_of(cluster.pids["node-0"])
            if index == 1:
                os.kill(find_agent_launcher_of(cluster.pids["node-0"]), signal.SIGKILL)
            os.kill(agent, signal.SIGKILL)


def test_entries_follow_remote_renames_in_a_bind_mount_of_a_covered_mount(cluster, tmp_path):
    local, remote, _ = cluster.mounts
    bound = tmp_path / "bound"
    bound.mkdir()
    (remote / "first").mkdir()
    with contextlib.ExitStack() as stack:
        for arguments in (["--bind", "--make-private", local, bound], ["--types", "tmpfs", "test", local]):
            subprocess.run(["mount", *arguments], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", arguments[-1]], check=True)
        with open_descriptor(bound / "first", os.O_PATH) as descriptor:
            (remote / "first").rename(remote / "second")
            assert get_cached_path(descriptor) == str(bound / "second")

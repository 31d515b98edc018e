"""With use_kernel_cache, the kernel answers paths and stat itself, and gives no outdated result."""

import errno
import functools
import json
import os
import stat
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest
from acl_support import ACCESS_ACL, encode_acl
from fault_support import SHORT_LEASE
from harness import open_descriptor, run_concurrently, wait_until
from system_calls import expect_error
from users import User, impersonate

STAT_COUNT = 100
WITH_SHORT_LEASE = pytest.mark.parametrize(
    "cluster", [{"lease_duration": SHORT_LEASE, "expulsion_timeout": None}], ids=["short"], indirect=True)


@pytest.fixture
def cluster(make_cluster, request):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, use_kernel_cache=True,
                           **getattr(request, "param", {}))
    if cluster.get_stats(0).get("kernel_entry_grant_count") is None:
        pytest.skip("the kernel caches no entries before Linux 6.2")
    return cluster


def count_requests(mount):
    return json.loads(os.getxattr(mount, "system.gyrefs.statistics"))["metadata_latency"]["count"]


def wait_until_cached(mount, path):
    """Returns once most calls of lstat on `path` send no request."""
    def is_cached():
        old_count = count_requests(mount)
        for _ in range(STAT_COUNT):
            os.lstat(path)
        return count_requests(mount) - old_count < STAT_COUNT / 2

    wait_until(is_cached)


def create_tree(root):
    (root / "parent/directory").mkdir(parents=True)
    for name in ("file", "other"):
        (root / "parent/directory" / name).write_text(name)
    return root / "parent/directory/file"


def describe_file(path):
    try:
        result = os.lstat(path)
    except OSError as error:
        return error.errno
    return (result.st_ino, result.st_mode, result.st_nlink, result.st_uid, result.st_size, result.st_mtime_ns,
            result.st_ctime_ns)


def write_file(path, flags):
    with open_descriptor(path, os.O_WRONLY | flags) as descriptor:
        os.write(descriptor, b"new contents")


def replace_directory(path):
    path.parent.rename(path.parent.with_name("old"))
    path.parent.mkdir()


CHANGES = {
    "write": lambda path: write_file(path, 0),
    "append": lambda path: write_file(path, os.O_APPEND),
    "truncate": lambda path: os.truncate(path, 1),
    "chmod": lambda path: path.chmod(0o600),
    "chown": lambda path: os.chown(path, 1001, 1001),
    "utime": lambda path: os.utime(path, (1, 1)),
    "link": lambda path: os.link(path, path.parents[2] / "link"),
    "unlink": os.unlink,
    "rename": lambda path: path.rename(path.parents[2] / "moved"),
    "replace": lambda path: path.with_name("other").rename(path),
    "rename_ancestor": lambda path: path.parents[1].rename(path.parents[2] / "moved"),
    "replace_directory": replace_directory,
}


@pytest.mark.parametrize("changer_index, names", [
    (0, ["append", "unlink", "replace", "rename_ancestor"]), (1, list(CHANGES)[:6]), (1, list(CHANGES)[6:]),
], ids=["local", "remote_attributes", "remote_names"])
def test_stat_shows_each_change(cluster, changer_index, names):
    mount = cluster.mounts[0]
    paths = {name: create_tree(mount / name).relative_to(mount) for name in names}
    for name in names:
        wait_until_cached(mount, mount / paths[name])
        old_result = describe_file(mount / paths[name])
        CHANGES[name](cluster.mounts[changer_index] / paths[name])
        result = describe_file(mount / paths[name])
        assert result != old_result, name
        assert result == describe_file(cluster.mounts[1] / paths[name]), name


def test_new_permissions_apply_at_once(cluster):
    local, remote = cluster.mounts
    user = User(1001)
    for name in ("closed", "given"):
        create_tree(local / name)
    with open_descriptor(local, os.O_PATH) as root:
        wait_until_cached(local, local / "closed/parent/directory/file")
        (remote / "closed/parent").chmod(0o700)
        with impersonate(user), expect_error(errno.EACCES):
            os.stat("closed/parent/directory/file", dir_fd=root)
        wait_until_cached(local, local / "given/parent/directory/file")
        os.chown(remote / "given/parent/directory/file", user.user_id, -1)
        with impersonate(user):
            os.chmod("given/parent/directory/file", 0o600, dir_fd=root)
    assert stat.S_IMODE((remote / "given/parent/directory/file").stat().st_mode) == 0o600


@pytest.mark.parametrize("changer_index", [0, 1], ids=["local", "remote"])
def test_new_acl_with_the_same_mode_applies_at_once(cluster, changer_index):
    local = cluster.mounts[0]
    user = User(1001)
    path = create_tree(local / "tree").relative_to(local)
    directories = [cluster.mounts[changer_index] / directory for directory in path.parents[:2]]
    for directory in directories:
        os.setxattr(directory, ACCESS_ACL, encode_acl(users=[(user.user_id, 1)]))
    with open_descriptor(local, os.O_PATH) as root:
        for directory in directories:
            wait_until_cached(local, local / path)
            with impersonate(user):
                os.stat(path, dir_fd=root)
            os.setxattr(directory, ACCESS_ACL, encode_acl(users=[(user.user_id, 0)]))
            with impersonate(user), expect_error(errno.EACCES):
                os.stat(path, dir_fd=root)
            os.setxattr(directory, ACCESS_ACL, encode_acl(users=[(user.user_id, 1)]))


def test_lookups_of_two_calls_are_not_taken_for_a_rename(cluster):
    local, remote = cluster.mounts
    first, second = (create_tree(local / name) for name in ("first", "second"))
    wait_until_cached(local, second)
    with (open_descriptor(first.parent, os.O_PATH) as first_directory,
          open_descriptor(second.parent, os.O_PATH) as second_directory, ThreadPoolExecutor(1) as executor):
        os.stat("other", dir_fd=first_directory)
        executor.submit(os.unlink, remote / "first/parent/directory/other").result()
        assert os.stat("other", dir_fd=second_directory).st_size == len("other")


@pytest.mark.parametrize("name", ["parent/directory/file", "parent"])
def test_one_of_two_renames_of_a_cached_name_succeeds(cluster, name):
    def rename_source(path, results):
        try:
            path.rename(path.with_name("claimed"))
            results.append(0)
        except OSError as error:
            results.append(error.errno)

    for index in range(3):
        create_tree(cluster.mounts[0] / str(index))
    for index in range(3):
        paths = cluster.get_paths(f"{index}/{name}")
        run_concurrently([functools.partial(wait_until_cached, mount, path)
                          for mount, path in zip(cluster.mounts, paths)])
        results = []
        run_concurrently([functools.partial(rename_source, path, results) for path in paths])
        assert sorted(results) == [0, errno.ENOENT]


@WITH_SHORT_LEASE
def test_paused_daemon_gives_no_outdated_result(cluster):
    local, remote = cluster.mounts
    path = create_tree(local)
    with ProcessPoolExecutor(1) as executor:
        executor.submit(wait_until_cached, local, path).result()
        try:
            cluster.pause("node-0")
            os.truncate(remote / path.relative_to(local), 1)
            attributes = executor.submit(os.stat, path)
            with pytest.raises(TimeoutError):
                attributes.result(timeout=0.5)
        finally:
            cluster.resume("node-0")
        assert attributes.result().st_size == 1


@WITH_SHORT_LEASE
def test_killed_daemon_gives_no_outdated_result(cluster):
    local, remote = cluster.mounts
    path = create_tree(local)
    wait_until_cached(local, path)
    cluster.kill("node-0")
    os.truncate(remote / path.relative_to(local), 1)
    assert describe_file(path) in (errno.ENOTCONN, errno.ECONNABORTED)

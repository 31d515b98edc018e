"""Names, links and directories: changed through one mount, and observed through the others."""

import contextlib
import errno
import itertools
import os
import socket
import stat
import threading

import pytest
from harness import MIB, open_descriptor, run_concurrently, wait_until
from system_calls import RENAME_EXCHANGE, RENAME_NOREPLACE, expect_error, is_stale, rename_with_flags

LARGE_DIRECTORY_ENTRY_COUNT = int(os.environ.get("GYREFS_DIRECTORY_ENTRY_COUNT", 10_000))


def describe_tree(root):
    """Returns the type, link count and content of everything below `root`, by relative path."""
    return {
        path.relative_to(root): (stat.S_IFMT(status.st_mode), status.st_nlink,
                                 path.read_text() if stat.S_ISREG(status.st_mode) else None)
        for path in root.rglob("*") for status in [path.lstat()]
    }


def create_rename_operands(root):
    for name in ("empty", "full/child", "other/empty"):
        (root / name).mkdir(parents=True)
    for name in ("file", "other/file"):
        (root / name).write_text(name)
    os.link(root / "file", root / "other/link")


@pytest.mark.sanitizer
@pytest.mark.parametrize("flags", [0, RENAME_NOREPLACE, RENAME_EXCHANGE],
                         ids=["replace", "noreplace", "exchange"])
def test_rename_of_each_operand_pair_matches_a_local_directory(cluster, tmp_path, flags):
    def get_rename_error(root, source, target):
        try:
            return rename_with_flags(root / source, root / target, flags)
        except OSError as error:
            return error.errno

    names = ["missing", "file", "empty", "full", "full/child", "other/file", "other/link", "other/empty"]
    for index, (source, target) in enumerate(itertools.product(names, names)):
        local = tmp_path / str(index)
        creator, renamer, observer, _ = cluster.get_paths(str(index))
        create_rename_operands(local)
        create_rename_operands(creator)
        assert describe_tree(observer) == describe_tree(local)
        expected_error = get_rename_error(local, source, target)
        assert get_rename_error(renamer, source, target) == expected_error, (source, target)
        assert describe_tree(observer) == describe_tree(local), (source, target)


@pytest.mark.sanitizer
@pytest.mark.parametrize("first_change, second_change", [
    pytest.param(lambda root: os.rename(root / "empty", root / "full/child/moved"),
                 lambda root: os.rename(root / "full", root / "empty/moved"), id="directory_cycle"),
    pytest.param(lambda root: rename_with_flags(root / "file", root / "new", RENAME_NOREPLACE),
                 lambda root: rename_with_flags(root / "other/file", root / "new", RENAME_NOREPLACE),
                 id="noreplace"),
    pytest.param(lambda root: os.rmdir(root / "empty"), lambda root: os.mknod(root / "empty/new"),
                 id="rmdir_create"),
    pytest.param(lambda root: os.unlink(root / "file"),
                 lambda root: os.rename(root / "file", root / "empty/new"), id="unlink_rename"),
    pytest.param(lambda root: os.mkdir(root / "new"), lambda root: os.link(root / "file", root / "new"),
                 id="mkdir_link"),
])
def test_exactly_one_of_two_conflicting_changes_succeeds(cluster, tmp_path, first_change, second_change):
    barrier = threading.Barrier(2)

    def try_change(change, root):
        barrier.wait()
        try:
            change(root)
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.EINVAL)
            return None
        return change

    for index in range(40):
        local = tmp_path / str(index)
        roots = cluster.get_paths(str(index))
        create_rename_operands(local)
        create_rename_operands(roots[index % len(roots)])
        [applied_change] = filter(None, run_concurrently([lambda: try_change(first_change, roots[0]),
                                                          lambda: try_change(second_change, roots[1])]))
        applied_change(local)
        assert describe_tree(roots[2]) == describe_tree(local)


def test_rename_is_atomic_when_the_node_is_killed(cluster):
    mover_count = 8
    acknowledged_counts = [0] * mover_count

    def get_path(mount_index, mover, count):
        return cluster.mounts[mount_index] / f"{mover}-{count % 2}" / str(count)

    def move_until_failure(mover):
        with pytest.raises(OSError):
            for count in itertools.count():
                get_path(0, mover, count).rename(get_path(0, mover, count + 1))
                acknowledged_counts[mover] = count + 1

    def kill_node():
        wait_until(lambda: min(acknowledged_counts) >= 20)
        cluster.kill("node-0")

    for mover in range(mover_count):
        for count in range(2):
            get_path(1, mover, count).parent.mkdir()
        # Half of the movers move a directory.
        (os.mkdir if mover % 2 else os.mknod)(get_path(1, mover, 0))
    run_concurrently([kill_node,
                      *(lambda mover=mover: move_until_failure(mover) for mover in range(mover_count))])
    for mover, count in enumerate(acknowledged_counts):
        [path] = cluster.mounts[1].glob(f"{mover}-*/*")
        assert path in (get_path(1, mover, count), get_path(1, mover, count + 1))


def test_hard_links_share_one_inode(cluster):
    (cluster.mounts[0] / "0").write_text("old")
    for index in range(1, 4):
        os.link(cluster.mounts[index] / str(index - 1), cluster.mounts[index] / str(index))
    (cluster.mounts[3] / "3").write_text("new")
    assert len({(cluster.mounts[index] / str(index)).stat().st_ino for index in range(4)}) == 1
    for index in range(3):
        (cluster.mounts[index + 1] / str(index)).unlink()
        assert (cluster.mounts[0] / "3").stat().st_nlink == 3 - index
    assert (cluster.mounts[0] / "3").read_text() == "new"


def test_name_that_changes_its_type_is_seen_at_once(cluster):
    local, remote, *_ = cluster.get_paths("name")
    long_target = "/".join(["x" * 255] * 16)

    def create_socket(path):
        with socket.socket(socket.AF_UNIX) as endpoint, contextlib.chdir(path.parent):
            endpoint.bind(path.name)

    creators = {
        stat.S_IFREG: os.mknod, stat.S_IFDIR: os.mkdir, stat.S_IFIFO: os.mkfifo, stat.S_IFSOCK: create_socket,
        stat.S_IFBLK: lambda path: os.mknod(path, stat.S_IFBLK),
        stat.S_IFLNK: lambda path: path.symlink_to(long_target),
    }
    for file_type, create in creators.items():
        assert not os.path.lexists(remote)
        create(local)
        assert stat.S_IFMT(remote.lstat().st_mode) == file_type
        assert file_type != stat.S_IFLNK or os.readlink(remote) == long_target
        (os.rmdir if file_type == stat.S_IFDIR else os.unlink)(local)


def test_open_directory_follows_a_remote_rename_and_removal(cluster):
    local, remote, *_ = cluster.mounts
    (local / "old/directory").mkdir(parents=True)
    with open_descriptor(local / "old/directory", os.O_RDONLY) as directory:
        (remote / "old/directory").rename(remote / "moved")
        os.mknod("file", dir_fd=directory)
        (remote / "moved/file").unlink()
        (remote / "moved").rmdir()
        assert os.listdir(directory) == []
        with expect_error(errno.ENOENT):
            os.mknod("file", dir_fd=directory)


@pytest.mark.sanitizer
@pytest.mark.parametrize("remove", [os.unlink, lambda path: os.rename(path.with_name("other"), path)],
                         ids=["unlink", "rename"])
def test_unlinked_file_stays_usable_on_every_node_that_has_it_open(cluster, remove):
    paths = cluster.get_paths("file")
    paths[2].write_bytes(b"x" * MIB)
    paths[2].with_name("other").touch()
    with open_descriptor(paths[0]) as first, open_descriptor(paths[1], os.O_RDWR | os.O_APPEND) as second:
        remove(paths[2])
        # The node that has removed the name passes the deletion on.
        cluster.unmount(2)
        os.pwrite(first, b"first", 0)
        os.write(second, b"second")
        os.fchmod(first, 0o600)
        status = os.fstat(second)
        assert (status.st_nlink, status.st_size, stat.S_IMODE(status.st_mode)) == (0, MIB + 6, 0o600)
        assert os.pread(second, 6, 0) + os.pread(first, 7, MIB - 1) == b"firstxxsecond"


def test_removed_directory_has_link_count_zero_on_every_node_that_has_it_open(cluster):
    paths, unopened_paths = cluster.get_paths("directory"), cluster.get_paths("unopened")
    paths[0].mkdir()
    unopened_paths[0].mkdir()
    with open_descriptor(paths[2], os.O_PATH) as reference:
        with open_descriptor(paths[0], os.O_RDONLY) as first, \
                open_descriptor(paths[1], os.O_RDONLY) as second:
            paths[0].rmdir()
            # The deletion of a later orphan shows that the first one is past its grace period. Only on the
            # removing node does an O_PATH descriptor keep a directory alive.
            with open_descriptor(unopened_paths[2], os.O_PATH) as unopened:
                unopened_paths[0].rmdir()
                wait_until(lambda: is_stale(unopened))
            os.fchmod(second, 0o700)
            for descriptor in first, second:
                status = os.fstat(descriptor)
                assert (status.st_nlink, status.st_mode) == (0, stat.S_IFDIR | 0o700)
                assert os.listdir(descriptor) == []
                with expect_error(errno.ENOENT):
                    os.mkdir("child", dir_fd=descriptor)
        wait_until(lambda: is_stale(reference))


def test_exclusive_creation_works_as_a_lock_file(cluster):
    def increment_counter(mount):
        increment_count = 0
        while increment_count < 25:
            with contextlib.suppress(FileExistsError):
                (mount / "lock").touch(exist_ok=False)
                (mount / "counter").write_text(str(int((mount / "counter").read_text()) + 1))
                (mount / "lock").unlink()
                increment_count += 1

    (cluster.mounts[0] / "counter").write_text("0")
    run_concurrently([lambda mount=mount: increment_counter(mount) for mount in cluster.mounts])
    assert (cluster.mounts[0] / "counter").read_text() == "100"


def test_truncating_open_discards_the_writes_of_other_nodes(cluster):
    local, remote, *_ = cluster.get_paths("file")
    with open_descriptor(local) as writer:
        for size in (10, MIB):
            os.pwrite(writer, b"x" * size, 0)
            os.close(os.open(remote, os.O_WRONLY | os.O_TRUNC))
            assert os.fstat(writer).st_size == 0
            os.pwrite(writer, b"y", size)
            assert remote.read_bytes() == bytes(size) + b"y"


@pytest.mark.sanitizer
def test_listing_has_each_unchanged_entry_once_during_changes(cluster):
    stable_names = [f"stable-{index:0100}" for index in range(1000)]
    counter = itertools.count()

    def change_entries(mount):
        path = mount / f"temporary-{next(counter)}"
        os.mknod(path)
        path.rename(path.with_suffix(".renamed")).unlink()

    def list_entries():
        for _ in range(20):
            names = os.listdir(cluster.mounts[0])
            assert len(set(names)) == len(names)
            assert sorted(name for name in names if name.startswith("stable")) == stable_names

    run_concurrently([lambda: [os.mknod(cluster.mounts[1] / name) for name in stable_names]],
                     background=[lambda: change_entries(cluster.mounts[2])])
    run_concurrently([list_entries],
                     background=[lambda mount=mount: change_entries(mount) for mount in cluster.mounts])


def test_large_directory_is_listed_and_removed_during_its_listing(make_cluster):
    cluster = make_cluster(disk_size=f"{256 + LARGE_DIRECTORY_ENTRY_COUNT // 250}MiB")
    directories = cluster.get_paths("directory")
    directories[0].mkdir()
    names = [f"entry-{index}" for index in range(LARGE_DIRECTORY_ENTRY_COUNT)]

    def create_entries(index):
        for name in names[index::len(directories)]:
            os.mknod(directories[index] / name)

    run_concurrently([lambda index=index: create_entries(index) for index in range(len(directories))])
    result = cluster.fsck()
    assert result.returncode == 0, result.stdout + result.stderr
    cluster.up()
    assert sorted(os.listdir(directories[1])) == sorted(names)
    with os.scandir(directories[2]) as entries:
        for entry in entries:
            os.unlink(entry)
    directories[3].rmdir()

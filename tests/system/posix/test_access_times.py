"""Reads update an access time that is at least a day old."""

import mmap
import os
import time

import pytest
from harness import open_descriptor, wait_until

OLD_TIME = int(time.time()) - 40 * 86400


def map_file(path):
    with open_descriptor(path, os.O_RDONLY) as file, mmap.mmap(file, 0, flags=mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"terrain"


def copy_file(path):
    with open_descriptor(path, os.O_RDONLY) as source, open_descriptor(path.with_name("copy")) as target:
        assert os.copy_file_range(source, target, 100) == len(b"terrain")


def create_file(path):
    path.write_bytes(b"terrain")


@pytest.mark.parametrize("create, access", [
    (create_file, lambda path: path.read_bytes()), (create_file, map_file), (create_file, copy_file),
    (os.mkdir, os.listdir), (lambda path: path.symlink_to("target"), os.readlink),
], ids=["read", "mmap", "copy_file_range", "readdir", "readlink"])
def test_access_on_another_node_updates_an_old_access_time(cluster, create, access):
    paths = cluster.get_paths("entry")
    create(paths[0])
    os.utime(paths[0], (OLD_TIME, OLD_TIME), follow_symlinks=False)
    before = paths[2].lstat()
    start_time = time.time_ns()
    access(paths[1])
    wait_until(lambda: paths[2].lstat().st_atime_ns >= start_time)
    after = paths[2].lstat()
    assert (after.st_mtime_ns, after.st_ctime_ns) == (before.st_mtime_ns, before.st_ctime_ns)


def test_open_stat_and_a_read_with_o_noatime_send_no_update(cluster):
    path = cluster.mounts[0] / "file"
    create_file(path)
    os.utime(path, (OLD_TIME, OLD_TIME))
    with open_descriptor(path, os.O_RDONLY | os.O_NOATIME) as file:
        assert os.read(file, 100) == b"terrain"
    # An unmount completes the updates in progress.
    cluster.unmount(0)
    assert (cluster.mounts[1] / "file").stat().st_atime == OLD_TIME

"""The usage totals of many owners on a full file system."""

import ctypes
import errno
import functools
import os

import pytest
from buffered_files_support import WRITE_BUFFER_SIZE
from harness import KIB, MIB, open_descriptor, run_concurrently


@pytest.fixture
def cluster(make_cluster):
    """Has the smallest disks, and is killed after the test, because a deadlocked cluster does not stop."""
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, disk_size="64MiB", operation_timeout="20s",
                           write_buffer_size=WRITE_BUFFER_SIZE)
    cluster.expects_clean_fsck = False
    yield cluster
    cluster.kill_all()


def repeat_until_enospc(function):
    with pytest.raises(OSError) as error:
        while True:
            function()
    assert errno.errorcode[error.value.errno] == "ENOSPC"


def fill_data_area(mount):
    with open_descriptor(mount / "large") as descriptor:
        for size in (MIB, 64 * KIB):
            repeat_until_enospc(functools.partial(os.write, descriptor, bytes(size)))


def fill_metadata_area(mount):
    (mount / "links").mkdir()
    repeat_until_enospc(lambda: (mount / "links" / os.urandom(8).hex()).symlink_to(os.urandom(2000).hex()))


def create_file_for_each_owner(directory, owner_ids):
    """Changes the file system ids of the calling thread."""
    libc = ctypes.CDLL(None)
    directory.mkdir()
    directory.chmod(0o777)
    with open_descriptor(directory, os.O_RDONLY) as descriptor:
        try:
            for owner_id in owner_ids:
                libc.setfsgid(owner_id)
                libc.setfsuid(owner_id)
                os.mknod(str(owner_id), dir_fd=descriptor)
        finally:
            libc.setfsuid(0)
            libc.setfsgid(0)


def test_node_with_many_owners_gets_enospc_on_a_full_file_system(cluster):
    mount, thread_count = cluster.mounts[0], 8
    owner_ids = range(10**9, 10**9 + 56_000)
    run_concurrently([
        functools.partial(create_file_for_each_owner, mount / str(index), owner_ids[index::thread_count])
        for index in range(thread_count)])
    fill_data_area(mount)
    fill_metadata_area(mount)

"""Open bugs in which unreserved metadata fills the disk logs. Each test asserts the promised result."""

import ctypes
import errno
import functools
import os
import subprocess
import time

import pytest
from buffered_files_support import WRITE_BUFFER_SIZE
from harness import KIB, MIB, open_descriptor, run_concurrently, run_gyrefs
from known_issue_support import mark_known_issue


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


def preallocate_data_area(mount):
    with open_descriptor(mount / "large") as descriptor:
        for size in (MIB, 64 * KIB):
            repeat_until_enospc(
                lambda size=size: os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, size))


def fill_metadata_area(mount):
    (mount / "links").mkdir()
    repeat_until_enospc(lambda: (mount / "links" / os.urandom(8).hex()).symlink_to(os.urandom(2000).hex()))


def create_fragmented_file(path, extent_count):
    path.parent.mkdir()
    run_gyrefs("policy", "set", path.parent, "write_mode=buffered")
    with open_descriptor(path) as descriptor:
        for index in range(extent_count):
            os.pwrite(descriptor, b"x", 2 * index)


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


@mark_known_issue("the usage totals in the metadata ring have no reservation")
def test_node_with_many_owners_gets_enospc_on_a_full_file_system(cluster):
    mount, thread_count = cluster.mounts[0], 8
    owner_ids = range(10**9, 10**9 + 56_000)
    run_concurrently([
        functools.partial(create_file_for_each_owner, mount / str(index), owner_ids[index::thread_count])
        for index in range(thread_count)])
    fill_data_area(mount)
    fill_metadata_area(mount)


@mark_known_issue("the node estimates the free sectors from its last reply of a block server")
def test_idle_node_refuses_a_truncation_whose_versions_do_not_fit(cluster):
    mount = cluster.mounts[0]
    path, remote_path = cluster.get_paths("run/fragments")
    create_fragmented_file(path, 1_100_000)
    run_gyrefs("snapshot", "create", mount, "nightly")
    with open_descriptor(remote_path) as descriptor:
        time.sleep(2)
        fill_data_area(mount)
        fill_metadata_area(mount)
        try:
            os.ftruncate(descriptor, 0)
        except OSError as error:
            assert errno.errorcode[error.errno] == "ENOSPC"


@mark_known_issue("the estimate counts preallocated sectors as free")
def test_hole_punch_whose_versions_do_not_fit_beside_a_preallocation_is_refused(cluster):
    mount, extent_count = cluster.mounts[0], 900_000
    path = mount / "run/fragments"
    create_fragmented_file(path, extent_count)
    run_gyrefs("snapshot", "create", mount, "nightly")
    preallocate_data_area(mount)
    fill_metadata_area(mount)
    # A disk reports no free sectors while its log is nearly full.
    for link in list((mount / "links").iterdir())[:100]:
        link.unlink()
    time.sleep(3)
    result = subprocess.run(["fallocate", "--punch-hole", f"--length={2 * extent_count}", path],
                            capture_output=True, text=True, env=os.environ | {"LC_ALL": "C"})
    assert os.strerror(errno.ENOSPC) in result.stderr

"""Open bugs of a nearly full file system. Each test asserts the promised result."""

import concurrent.futures
import contextlib
import os
import resource
import time

from acl_support import encode_acl
from buffered_files_support import WRITE_BUFFER_SIZE
from harness import KIB, MIB, open_descriptor, run_gyrefs
from known_issue_support import is_successful, mark_known_issue


def fill_data_area(mount, free_bytes):
    (mount / "spare").write_bytes(bytes(free_bytes))
    with open_descriptor(mount / "filler") as descriptor:
        for write_size in (MIB, 64 * KIB):
            while is_successful(os.write, descriptor, bytes(write_size)):
                pass
    (mount / "spare").unlink()


@mark_known_issue("each unflushed write counts on the same free sectors for its versions")
def test_unflushed_writes_under_a_snapshot_leave_no_area_overfull(make_cluster):
    file_count, flush_interval = 3000, 10
    cluster = make_cluster(nodes=8, block_servers=3, managers=1, disk_size="64MiB",
                           flush_interval=f"{flush_interval}s")
    mount = cluster.mounts[0]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (mount / "data").mkdir()
    os.setxattr(mount / "data", "system.posix_acl_default",
                encode_acl(users=[(1000 + 7919 * index, 6) for index in range(500)]))
    paths = [cluster.mounts[index % 8] / "data" / str(index) for index in range(file_count)]
    for path in paths:
        os.mknod(path)
    run_gyrefs("snapshot", "create", mount, "nightly")
    fill_data_area(mount, free_bytes=256 * KIB)
    time.sleep(5)
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(48) as pool:
        descriptors = [stack.enter_context(open_descriptor(path, os.O_WRONLY)) for path in paths]
        results = pool.map(lambda descriptor: is_successful(os.write, descriptor, b"x"), descriptors)
        # This stops at the first ENOSPC.
        all(results)
        pool.shutdown(cancel_futures=True)
    time.sleep(2 * flush_interval)
    overfull_servers = [name for name, log in cluster.read_logs().items() if "area is overfull" in log]
    if overfull_servers:
        cluster.expects_clean_fsck = False
        cluster.kill_all()
    assert overfull_servers == []


@mark_known_issue("the estimate of the versions is several times their size", strict=True)
def test_fragmented_file_of_a_snapshot_is_truncated_if_its_versions_fit(make_cluster):
    mount = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB",
                         write_buffer_size=WRITE_BUFFER_SIZE).mounts[0]
    (mount / "data").mkdir()
    run_gyrefs("policy", "set", mount / "data", "write_mode=buffered")
    # The versions of these extents add 0.6 MB to each disk.
    with open_descriptor(mount / "data" / "records") as descriptor:
        for index in range(250_000):
            os.pwrite(descriptor, b"x" * 66, 200 * index)
        os.fsync(descriptor)
    time.sleep(3)
    fill_data_area(mount, free_bytes=5 * MIB)
    run_gyrefs("snapshot", "create", mount, "nightly")
    time.sleep(5)
    assert is_successful(os.truncate, mount / "data" / "records", 0)

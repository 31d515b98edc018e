"""Open bugs of the space accounting. Each test asserts the promised result."""

import contextlib
import errno
import json
import os

import pytest
from buffered_files_support import WRITE_BUFFER_SIZE, write_until_buffered
from harness import KIB, MIB, open_descriptor, run_gyrefs
from known_issue_support import mark_known_issue
from system_calls import open_on_failing_node


@pytest.mark.xfail(reason="each write takes fresh space", raises=AssertionError, strict=True)
def test_preallocated_range_is_overwritten_on_a_full_file_system(make_cluster):
    mount = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB").mounts[0]
    size = 4 * MIB
    with open_descriptor(mount / "preallocated") as descriptor, open_descriptor(mount / "other") as other:
        os.posix_fallocate(descriptor, 0, size)
        os.pwrite(descriptor, bytes(size), 0)
        os.fsync(descriptor)
        for write_size in (MIB, 128 * KIB):
            with contextlib.suppress(OSError):
                while True:
                    os.write(other, bytes(write_size))
        try:
            result = os.pwrite(descriptor, bytes(size), 0)
        except OSError as error:
            result = errno.errorcode[error.errno]
    assert result == size


@mark_known_issue("the lost range includes holes, for which the writer had no credit", strict=True)
def test_crash_of_a_buffered_writer_exceeds_no_hard_limit(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, flush_interval="1m",
                           write_buffer_size=WRITE_BUFFER_SIZE)
    project, remote_project = cluster.get_paths("project")
    hard_limit = 64 * KIB
    project.mkdir()
    run_gyrefs("project", "create", project)
    run_gyrefs("quota", "set", project, "--project", f"--bytes={hard_limit}")
    run_gyrefs("policy", "set", project, "write_mode=buffered")
    with open_on_failing_node(project / "file") as descriptor:
        write_until_buffered(cluster.mounts[0], descriptor)
        cluster.kill("node-0")
    accounts = json.loads(run_gyrefs("usage", remote_project, "--json").stdout)["accounts"]
    (remote_project / "file").unlink()
    [usage] = [account["bytes"]["used"] for account in accounts if account["kind"] == "project"]
    assert usage <= hard_limit

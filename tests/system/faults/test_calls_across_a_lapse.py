"""The kernel's state is right after a call whose node has lapsed between two of its steps."""

import contextlib
import ctypes
import os
import select
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import open_descriptor, wait_until
from pause_support import count_log_lines, pause_process
from system_calls import LIBC, raise_if_failed

pytestmark = pytest.mark.fixed_expulsion_timeout
FAN_CLOEXEC, FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_OPEN_EXEC_PERM = 1, 4, 1, 0x40000
AT_FDCWD = -100


def make_cluster_without_expulsions(make_cluster, node_count):
    return make_cluster(nodes=node_count, block_servers=3, managers=1, expulsion_timeout="600s",
                        operation_timeout="600s")


def wait_for_recovery(cluster, name):
    wait_until(lambda: count_log_lines(cluster, f"recovered {name}") > 0)


def test_program_that_starts_during_a_lapse_succeeds(make_cluster):
    # The paused nodes are a minority, so that the leader does not take their pause for an outage.
    cluster = make_cluster_without_expulsions(make_cluster, 5)
    local_path, remote_path = cluster.get_paths("program")[:2]
    shutil.copy("/bin/true", remote_path)
    # Python holds its interpreter lock until the execve of its child has ended.
    command = ["env", local_path]
    subprocess.run(command, check=True)
    # A permission event stops execve between its last GETATTR and its OPEN, until the group is closed.
    group_descriptor = LIBC.fanotify_init(FAN_CLOEXEC | FAN_CLASS_CONTENT, os.O_RDONLY)
    if group_descriptor < 0:
        pytest.skip("the kernel has no permission events")
    # With another descriptor, the OPEN needs no token.
    with open(group_descriptor, "rb") as group, open_descriptor(local_path, os.O_RDONLY):
        mask = ctypes.c_uint64(FAN_OPEN_EXEC_PERM)
        raise_if_failed(LIBC.fanotify_mark(group_descriptor, FAN_MARK_ADD, mask, AT_FDCWD, bytes(local_path)))
        with subprocess.Popen(command) as program, contextlib.closing(group):
            wait_until(lambda: select.select([group], [], [], 0)[0])
            # The OPEN then waits for the attributes, which node-1 has changed.
            os.utime(remote_path)
            with pause_process(cluster, "node-1"):
                group.close()
                time.sleep(0.5)
                with pause_process(cluster, "node-0"):
                    wait_for_recovery(cluster, "node-0")
    assert program.returncode == 0
    assert cluster.get_stats(0).get("overwritten_program_count", 0) == 0


def test_directory_has_its_true_parent_after_its_rename_is_reverted_during_a_lapse(make_cluster):
    cluster = make_cluster_without_expulsions(make_cluster, 3)
    local_root, remote_root, watcher_root = cluster.get_paths("spool")
    (remote_root / "queued/job").mkdir(parents=True)
    (remote_root / "running").mkdir()
    names = local_root / "queued/job", local_root / "running/job"
    servers = [f"block-server-{index}" for index in range(3)]
    with (open_descriptor(names[0], os.O_RDONLY) as directory, ThreadPoolExecutor(1) as executor,
          open_descriptor(watcher_root / "queued/job", os.O_RDONLY)):
        # The lookups of the rename must not need the block servers, so node-0 caches their results.
        time.sleep(1.5)
        for name in names * 2:
            name.exists()
        # The commit waits for the block servers, so the pause of node-0 precedes the reply.
        cluster.pause(*servers)
        rename = executor.submit(os.rename, *names)
        time.sleep(0.7)
        with pause_process(cluster, "node-0"):
            cluster.resume(*servers)
            wait_for_recovery(cluster, "node-0")
            # On a slow machine, the rename takes effect only after the resumption.
            is_committed = (remote_root / "running/job").exists()
            if is_committed:
                (remote_root / "running/job").rename(remote_root / "queued/job")
        rename.result()
        expected_path = names[0 if is_committed else 1]
        wait_until(lambda: os.readlink(f"/proc/self/fd/{directory}") == str(expected_path))

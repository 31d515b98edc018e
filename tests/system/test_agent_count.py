"""The number of kernel agents that a daemon starts."""

import contextlib
import os
import time

from harness import list_children, mount_in_pid_namespace, open_descriptor, run_concurrently

BLOCKED_AGENT_DELAY = 0.02


def list_descendants(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return {descendant for child in list_children(pid, "")
                for descendant in (child, *list_descendants(child))}
    return set()


def test_concurrent_waits_for_inode_locks_add_one_agent_at_a_time(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3)
    with (mount_in_pid_namespace(cluster, cluster.directory / "container") as mount,
          contextlib.ExitStack() as stack):
        descriptors = [stack.enter_context(open_descriptor(mount / str(index))) for index in range(900)]
        initial_pids = list_descendants(os.getpid())
        started_pids = set()

        def record_started_pids():
            started_pids.update(list_descendants(os.getpid()) - initial_pids)
            time.sleep(0.01)

        start_time = time.monotonic()
        run_concurrently([lambda index=index: list(map(os.utime, descriptors[index::32] * 10))
                          for index in range(32)], [record_started_pids])
        assert len(started_pids) <= (time.monotonic() - start_time) / BLOCKED_AGENT_DELAY + 16

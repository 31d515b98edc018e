"""The number of kernel agents that a daemon starts."""

import contextlib
import os
import time
from pathlib import Path

from harness import list_children, mount_in_pid_namespace, open_descriptor, run_concurrently, wait_until
from node_id_modes import stop_agents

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


def count_unix_sockets(pid):
    """Returns the number of AF_UNIX sockets of `pid`. A daemon opens one for each agent that it requests."""
    targets = set()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(link))
    rows = Path(f"/proc/{pid}/net/unix").read_text(errors="replace").split("\n")
    return len(targets & {f"socket:[{inode}]" for row in rows for inode in row.split()[6:7]})


def test_waits_behind_stopped_agents_request_one_agent_at_a_time(make_cluster):
    """Each utime starts a wait for its inode lock, and none ends while the agents are stopped."""
    cluster = make_cluster(nodes=1, managers=1, block_servers=3)
    with (mount_in_pid_namespace(cluster, cluster.directory / "container") as mount,
          contextlib.ExitStack() as stack):
        descriptors = [stack.enter_context(open_descriptor(mount / str(index))) for index in range(192)]
        [unshare_pid] = (pid for pid in list_children(os.getpid(), "unshare")
                         if bytes(mount) in Path(f"/proc/{pid}/cmdline").read_bytes())
        [daemon_pid] = list_children(unshare_pid, "")
        with stop_agents(daemon_pid):
            start_time = time.monotonic()
            initial_count = count_unix_sockets(daemon_pid)
            run_concurrently([lambda index=index: list(map(os.utime, descriptors[index::32]))
                              for index in range(32)])
            time.sleep(5 * BLOCKED_AGENT_DELAY)
            wait_until(lambda: count_unix_sockets(daemon_pid) > initial_count)
            requested_count = count_unix_sockets(daemon_pid) - initial_count
            assert requested_count <= (time.monotonic() - start_time) / BLOCKED_AGENT_DELAY + 16

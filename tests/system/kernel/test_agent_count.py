"""The number of kernel agents that a daemon starts."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import list_children, open_descriptor, run_concurrently, wait_until
from node_id_modes import stop_agents
from system_calls import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range

BLOCKED_AGENT_DELAY = 0.02


def punch_partial_page(descriptor):
    """The daemon then waits through an agent until the caller has released the inode lock."""
    allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 512, 512)


def list_descendants(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return {descendant for child in list_children(pid, "")
                for descendant in (child, *list_descendants(child))}
    return set()


def test_concurrent_waits_for_inode_locks_add_one_agent_at_a_time(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3)
    mount = cluster.mounts[0]
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(mount / str(index))) for index in range(900)]
        initial_pids = list_descendants(os.getpid())
        started_pids = set()

        def record_started_pids():
            started_pids.update(list_descendants(os.getpid()) - initial_pids)
            time.sleep(0.01)

        start_time = time.monotonic()
        run_concurrently([lambda index=index: list(map(punch_partial_page, descriptors[index::32] * 10))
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
    """Each remote truncation starts a wait for its inode lock, and none ends while the agents are stopped."""
    cluster = make_cluster(nodes=2, managers=1, block_servers=3)
    paths = [cluster.get_paths(str(index)) for index in range(192)]
    daemon_pid = cluster.pids["node-0"]
    with contextlib.ExitStack() as stack:
        for local, _ in paths:
            os.write(stack.enter_context(open_descriptor(local, os.O_WRONLY | os.O_CREAT)), b"data")
        executor = stack.enter_context(ThreadPoolExecutor(len(paths)))
        with stop_agents(daemon_pid):
            start_time = time.monotonic()
            initial_count = count_unix_sockets(daemon_pid)
            truncations = [executor.submit(os.truncate, remote, 0) for _, remote in paths]
            wait_until(lambda: count_unix_sockets(daemon_pid) > initial_count + 16)
            time.sleep(5 * BLOCKED_AGENT_DELAY)
            requested_count = count_unix_sockets(daemon_pid) - initial_count
            assert requested_count <= (time.monotonic() - start_time) / BLOCKED_AGENT_DELAY + 16
        for truncation in truncations:
            truncation.result()

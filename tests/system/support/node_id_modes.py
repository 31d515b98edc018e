"""Runs a test with both results of a lookup that follows a remote chmod."""

import contextlib
import os
import signal

import pytest
from harness import find_agent_launcher_of, list_agents_of

for_one_and_two_node_ids = pytest.mark.parametrize("adds_node_id", [False, True], ids=["one-id", "two-ids"])


@contextlib.contextmanager
def stop_process(pid):
    """The process may have exited."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def stop_agents(daemon_pid):
    """Stops the agent launcher and the agents of `daemon_pid`, and yields their pids."""
    launcher_pid = find_agent_launcher_of(daemon_pid)
    # The launcher stops first, so that the list of agents is complete.
    with stop_process(launcher_pid), contextlib.ExitStack() as stack:
        agent_pids = list_agents_of(daemon_pid)
        for agent_pid in agent_pids:
            stack.enter_context(stop_process(agent_pid))
        yield [launcher_pid, *agent_pids]


def look_up_changed_file(cluster, node_index, name, adds_node_id):
    """The file gets a second node id if the agent does not correct the mode of the first one in time."""
    path = cluster.mounts[node_index] / name
    if not adds_node_id:
        path.stat()
        return
    daemon_pid = cluster.pids[f"node-{node_index}"]
    node_count = cluster.get_stats(node_index)["kernel_node_count"]
    with stop_agents(daemon_pid):
        path.stat()
    assert cluster.get_stats(node_index)["kernel_node_count"] > node_count

"""The update of a cached directory entry outlasts a failure of the agent."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import list_agents_of

LEASE_DURATION = "8s"
# Exceeds LeaseTiming::base_period of LEASE_DURATION, for which an update is repeated.
STALL_DURATION = 9


def test_update_is_repeated_after_a_long_first_attempt(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration=LEASE_DURATION)
    local, remote = cluster.mounts
    (remote / "first").mkdir()
    with contextlib.chdir(local / "first"), ThreadPoolExecutor(1) as executor:
        (remote / "first").rename(remote / "second")
        [agent] = list_agents_of(cluster.pids["node-0"])
        os.kill(agent, signal.SIGSTOP)
        try:
            rename = executor.submit(os.rename, remote / "second", remote / "third")
            time.sleep(STALL_DURATION)
        finally:
            os.kill(agent, signal.SIGKILL)
        rename.result()
        assert os.getcwd() == str(local / "third")
    assert "directory_update_failure_count" not in cluster.get_stats(0)

"""Restarts of every block server and manager, one at a time, under load."""

import pytest
from harness import run_gyrefs
from test_restart import CheckpointWriters


@pytest.mark.parametrize("signal_name", ["SIGTERM", "SIGKILL"])
def test_rolling_restart_causes_no_error(cluster, signal_name):
    stop_process = cluster.terminate if signal_name == "SIGTERM" else cluster.kill
    server_names = [name for name in cluster.pids if not name.startswith("node")]
    writers = CheckpointWriters(cluster.mounts)

    def restart_servers():
        for name in server_names:
            stop_process(name)
            writers.wait_for_steps(5)
            cluster.start(name)
            if name.startswith("block-server"):
                run_gyrefs("disk", "replace", cluster.config_path, name)
            writers.wait_for_steps(5)

    assert writers.run_during(restart_servers) == [None] * len(cluster.mounts)
    writers.verify_steps(cluster.mounts[0])
    assert [name for name, log in cluster.read_logs().items()
            if name.startswith("node") and "has been expelled" in log] == []

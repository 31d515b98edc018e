"""Restarts of every block server and manager, one at a time, under load."""

import json
import re
import signal

import pytest
from fault_support import get_leader
from harness import run_gyrefs, wait_until
from restart_support import CheckpointWriters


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
            wait_until(lambda: run_gyrefs("status", cluster.config_path, check=False).returncode == 0)
            writers.wait_for_steps(5)

    assert writers.run_during(restart_servers) == [None] * len(cluster.mounts)
    writers.verify_steps(cluster.mounts[0])
    managers = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)["managers"]
    if signal_name == "SIGTERM":
        assert [manager["token_shard_count"] for manager in managers] == [8, 8, 0]
    assert [name for name, log in cluster.read_logs().items()
            if name.startswith("node") and "has been expelled" in log] == []


def test_only_a_clean_stop_defers_the_rebuild(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=5, managers=2, disk_size="64MiB")
    wait_until(lambda: run_gyrefs("status", cluster.config_path, check=False).returncode == 0)
    cluster.kill("block-server-3")
    # As in the reboot of a machine that runs both.
    names = get_leader(cluster), "block-server-4"
    cluster.send_signal(signal.SIGTERM, *names)
    for name in names:
        cluster.wait_for_exit(name)
    logs = "".join(cluster.read_logs().values())
    assert set(re.findall(r"(\S+) has stopped; its data is rebuilt unless", logs)) == {"block-server-4"}

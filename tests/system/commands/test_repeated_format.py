"""A disk or a manager outlives `gyrefs format --force`, and meets the new cluster of the same name."""

import shutil
import subprocess
import time

import pytest
from damage_support import get_report
from disk_management_support import ADDED, append_server, get_disk_states, run_disk_command
from fault_support import get_leader
from harness import make_command, run_gyrefs, wait_until, zero_file

INITIAL_SERVERS = ("block-server-0", "block-server-1", "block-server-2")


def raise_epoch(cluster, restart_count):
    """Raises the epoch above that of the cluster after the format."""
    for _ in range(restart_count):
        cluster.terminate("node-0")
        cluster.start("node-0")


def add_disk(cluster):
    run_disk_command(cluster, "add", ADDED, "--no-wait")
    cluster.start(ADDED)


def test_manager_from_before_a_format_does_not_restore_its_disk_table(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=2, disk_size="64MiB", fault_tolerance=1)
    initial_config = cluster.config_path.read_text()
    raise_epoch(cluster, restart_count=4)
    cluster.terminate("node-0")
    append_server(cluster)
    run_gyrefs("format", cluster.config_path, ADDED)
    add_disk(cluster)
    # The standby receives the disk table in this interval.
    time.sleep(4)
    leader = get_leader(cluster)
    [standby] = {"manager-0", "manager-1"} - {leader}
    cluster.pause(standby)
    cluster.kill(leader, ADDED, *INITIAL_SERVERS)

    cluster.config_path.write_text(initial_config)
    run_gyrefs("format", cluster.config_path, "--force")
    for name in (*INITIAL_SERVERS, leader, "node-0"):
        cluster.start(name)
    assert set(get_disk_states(cluster.config_path)) == set(INITIAL_SERVERS)
    log_offset = len(cluster.read_logs()[standby])
    cluster.resume(standby)
    cluster.terminate(leader)
    wait_until(lambda: "became the cluster manager" in cluster.read_logs()[standby][log_offset:])
    assert ADDED not in get_disk_states(cluster.config_path), "status lists a disk from before the format"
    assert "was lost or outdated" not in cluster.read_logs()[standby][log_offset:]


@pytest.mark.parametrize("is_cold_start", [False, True], ids=["running", "cold_start"])
@pytest.mark.parametrize("name", ["block-server-1", ADDED], ids=["metadata", "data_only"])
def test_disk_from_before_a_format_damages_nothing(make_cluster, name, is_cold_start):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    append_server(cluster)
    run_gyrefs("format", cluster.config_path, ADDED)
    raise_epoch(cluster, restart_count=12)
    add_disk(cluster)
    wait_until(lambda: get_report(cluster)["health"] == "healthy")
    cluster.down()
    disk_path = cluster.get_disk_path(name)
    previous_path = shutil.copy(disk_path, disk_path.with_suffix(".previous"))
    run_gyrefs("format", cluster.config_path, "--force")
    for process_name in (*INITIAL_SERVERS, "manager-0", "node-0"):
        cluster.start(process_name)
    add_disk(cluster)
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"data")
    cluster.terminate("node-0")

    stopped_names = [*INITIAL_SERVERS, ADDED, "manager-0"] if is_cold_start else [name]
    for process_name in reversed(stopped_names):
        cluster.terminate(process_name)
    shutil.copy(previous_path, disk_path)
    with subprocess.Popen(make_command("block-server", cluster.config_path, name), stderr=subprocess.PIPE,
                          text=True) as server:
        try:
            assert any("Serving" in line for line in server.stderr)
            # The manager starts first, and finds only the disk table of the previous cluster.
            for process_name in reversed(stopped_names):
                if process_name != name:
                    cluster.start(process_name)
            assert server.wait(timeout=60) == 1
        finally:
            server.kill()
        assert "belongs to another cluster" in server.stderr.read()
    zero_file(disk_path)
    cluster.start(name)
    wait_until(lambda: get_report(cluster)["health"] == "healthy")
    cluster.start("node-0")
    assert path.read_bytes() == b"data"

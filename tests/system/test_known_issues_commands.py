"""Open bugs of `gyrefs format` and `gyrefs status`."""

import shutil
import time

import pytest
from fault_support import get_leader
from harness import run_gyrefs, wait_until, zero_file
from test_damage import get_report
from test_disk_management import ADDED, append_server, get_disk_states, run_disk_command


@pytest.fixture
def unchecked_cluster(make_cluster):
    """A cluster that the test starts. Its teardown checks neither fsck nor the exit codes."""
    cluster = make_cluster(start=False)
    cluster.expects_clean_fsck = False
    yield cluster
    cluster.kill_all()
    cluster.unexpected_exits.clear()


@pytest.mark.xfail(reason="a new leader prefers its own disk table if that has a higher epoch", strict=False)
def test_manager_from_before_a_format_does_not_restore_its_disk_table(unchecked_cluster):
    cluster = unchecked_cluster
    cluster.up(nodes=1, block_servers=3, managers=2, disk_size="64MiB", fault_tolerance=1)
    initial_config = cluster.config_path.read_text()
    initial_servers = {server["name"] for server in cluster.load_config()["block_server"]}
    # The restarts raise the epoch above that of the cluster after the format.
    for _ in range(4):
        cluster.terminate("node-0")
        cluster.start("node-0")
    cluster.terminate("node-0")
    append_server(cluster)
    run_gyrefs("format", cluster.config_path, ADDED)
    run_disk_command(cluster, "add", ADDED, "--no-wait")
    cluster.start(ADDED)
    # The standby receives the disk table in this interval.
    time.sleep(4)
    leader = get_leader(cluster)
    [standby] = {"manager-0", "manager-1"} - {leader}
    cluster.pause(standby)
    cluster.kill(leader, ADDED, *initial_servers)

    cluster.config_path.write_text(initial_config)
    run_gyrefs("format", cluster.config_path, "--force")
    for name in (*initial_servers, leader, "node-0"):
        cluster.start(name)
    assert set(get_disk_states(cluster.config_path)) == initial_servers
    log_offset = len(cluster.read_logs()[standby])
    cluster.resume(standby)
    cluster.terminate(leader)
    wait_until(lambda: "became the cluster manager" in cluster.read_logs()[standby][log_offset:], timeout=20)
    assert ADDED not in get_disk_states(cluster.config_path), "status lists a disk from before the format"


@pytest.mark.xfail(reason="the cluster id derives from cluster_name, so the disk is accepted", strict=False)
@pytest.mark.parametrize("name", ["block-server-1", ADDED], ids=["metadata", "data_only"])
def test_disk_from_before_a_format_damages_nothing(unchecked_cluster, name):
    cluster = unchecked_cluster
    cluster.up(nodes=1, block_servers=3, managers=1, disk_size="64MiB", operation_timeout="5s")
    append_server(cluster)
    run_gyrefs("format", cluster.config_path, ADDED)
    run_disk_command(cluster, "add", ADDED, "--no-wait")
    cluster.start(ADDED)
    # The restarts raise the epoch above that of the cluster after the format.
    for _ in range(12):
        cluster.terminate("node-0")
        cluster.start("node-0")
    cluster.down()
    disk_path = cluster.get_disk_path(name)
    previous_path = shutil.copy(disk_path, disk_path.with_suffix(".previous"))
    run_gyrefs("format", cluster.config_path, "--force")
    for process_name in ("block-server-0", "block-server-1", "block-server-2", "manager-0", "node-0"):
        cluster.start(process_name)
    run_disk_command(cluster, "add", ADDED, "--no-wait")
    cluster.start(ADDED)
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"data")
    cluster.terminate("node-0")

    cluster.terminate(name)
    shutil.copy(previous_path, disk_path)
    cluster.start(name)
    time.sleep(10)
    cluster.kill(name)
    zero_file(disk_path)
    cluster.start(name)
    wait_until(lambda: get_report(cluster)["health"] == "healthy", timeout=15)
    cluster.start("node-0")
    assert path.read_bytes() == b"data"

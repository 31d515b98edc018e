"""`gyrefs cluster` and `gyrefs stats`."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import (MIB, get_error_message, list_mount_points, make_command, run_concurrently, run_gyrefs,
                     wait_until)
from system_calls import open_on_failing_node

SMALL_CLUSTER = {"nodes": 2, "block_servers": 3, "managers": 1, "lease_duration": "4s"}


def test_status_lists_the_default_processes(cluster):
    processes = cluster.get_status()
    assert {name: process["role"] for name, process in processes.items()} == {
        f"{role}-{index}": role
        for role, count in {"node": 4, "block-server": 6, "manager": 3}.items() for index in range(count)}
    assert Path(processes["block-server-5"]["disk"]).stat().st_size == 256 * MIB
    assert list_mount_points(cluster.directory) == [cluster.directory / f"mnt/{index}" for index in range(4)]
    table = run_gyrefs("cluster", "status", cluster.directory).stdout
    assert ["node-3", "node", "running", str(cluster.pids["node-3"]), str(cluster.mounts[3])] in [
        line.split() for line in table.splitlines()]


def test_daemons_are_detached(make_cluster):
    cluster = make_cluster(start=False)
    read_end, write_end = os.pipe()
    command = make_command("cluster", "up", cluster.directory, "--disk-size=64MiB", "--nodes=1")
    try:
        subprocess.run(command, pass_fds=[write_end], check=True)
    finally:
        os.close(write_end)
        cluster.up()
    with open(read_end, "rb", buffering=0) as pipe:
        os.set_blocking(read_end, False)
        assert pipe.read(1) == b"", "a daemon holds the write end"
    assert all(os.getsid(pid) == pid for pid in cluster.pids.values())


@pytest.mark.sanitizer
def test_up_keeps_data_and_settings(make_cluster):
    cluster = make_cluster(directory_name="""it's a "cluster", $HOME \\ é""", **SMALL_CLUSTER)
    (cluster.mounts[0] / "file").write_text("contents")
    config = cluster.load_config()
    pids = dict(cluster.pids)
    cluster.up(disk_size="256MiB", fault_tolerance=1, **SMALL_CLUSTER)
    assert cluster.pids == pids

    cluster.down()
    assert list_mount_points(cluster.directory) == []
    cluster.up()
    assert cluster.pids.keys() == pids.keys()
    assert cluster.load_config() == config
    assert (cluster.mounts[1] / "file").read_text() == "contents"


def test_up_changes_only_what_can_change(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER)
    for option in ("--block-servers=4", "--managers=2", "--disk-size=1GiB", "--fault-tolerance=0",
                   "--set=cluster_name=other", "--set=lease_duration=5s"):
        assert "cannot change" in get_error_message("cluster", "up", cluster.directory, option)
    for node_count in (3, 1):
        cluster.up(nodes=node_count)
        assert len(list_mount_points(cluster.directory)) == node_count
    cluster.down()
    cluster.up(lease_duration="5s")
    assert cluster.load_config()["lease_duration"] == "5s"


@pytest.mark.parametrize("name", ["node-1", "manager-0", "block-server-2"])
def test_start_restarts_one_dead_process(make_cluster, name):
    cluster = make_cluster(**SMALL_CLUSTER)
    (cluster.mounts[1] / "file").write_text("contents")
    assert "already running" in get_error_message("cluster", "start", cluster.directory, name)
    cluster.kill(name)
    assert cluster.get_status()[name]["pid"] is None
    cluster.start(name)
    assert cluster.get_status()[name]["state"] == "running"
    assert (cluster.mounts[1] / "file").read_text() == "contents"


def test_down_handles_paused_and_dead_processes(cluster):
    cluster.kill("node-0", "block-server-0")
    cluster.pause("node-1", "manager-0", "block-server-1")
    assert cluster.get_status()["node-1"]["state"] == "paused"
    # The descriptor keeps a mount busy.
    descriptor = os.open(cluster.mounts[2], os.O_PATH)
    cluster.down()
    os.close(descriptor)
    assert cluster.pids == {}
    assert list_mount_points(cluster.directory) == []


def test_down_spares_a_process_with_a_reused_pid(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER)
    cluster.terminate("node-0")
    pid_file = cluster.directory / "run/node-0.node.pid"
    _, start_time, boot_id, inode_number = pid_file.read_text().split()
    with subprocess.Popen(["sleep", "600"]) as unrelated_process:
        try:
            pid_file.write_text(f"{unrelated_process.pid} {int(start_time) - 1} {boot_id} {inode_number}")
            cluster.down()
        finally:
            unrelated_process.send_signal(signal.SIGUSR1)
    assert unrelated_process.returncode == -signal.SIGUSR1


def test_down_of_a_copied_directory_spares_the_original_cluster(make_cluster, tmp_path):
    cluster = make_cluster(**SMALL_CLUSTER)
    copy_directory = tmp_path / "copy"
    shutil.copytree(cluster.directory, copy_directory, ignore=shutil.ignore_patterns("disk", "mnt"))
    run_gyrefs("cluster", "down", copy_directory)
    assert {process["state"] for process in cluster.get_status().values()} == {"running"}


def test_up_replaces_a_lazily_unmounted_node_that_has_an_open_file(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER)
    mount = cluster.mounts[0]
    with open_on_failing_node(mount / "file"):
        subprocess.run(["umount", "--lazy", mount], check=True)
        cluster.up()
        assert os.listdir(mount) == ["file"]


def test_clusters_start_at_the_same_time(make_cluster):
    clusters = [make_cluster(start=False) for _ in range(3)]
    run_concurrently([lambda cluster=cluster: cluster.up(disk_size="64MiB", **SMALL_CLUSTER)
                      for cluster in clusters])
    for index, cluster in enumerate(clusters):
        (cluster.mounts[0] / f"file-{index}").touch()
    assert [os.listdir(cluster.mounts[1]) for cluster in clusters] == [["file-0"], ["file-1"], ["file-2"]]


def test_single_block_server_without_redundancy(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=1, managers=1, fault_tolerance=0)
    (cluster.mounts[0] / "file").write_bytes(b"x" * MIB)
    assert (cluster.mounts[1] / "file").read_bytes() == b"x" * MIB


@pytest.mark.sanitizer
def test_stats_counts_the_work_of_one_node(cluster):
    (cluster.mounts[0] / "file").write_bytes(bytes(2 * MIB))
    wait_until(lambda: any(cluster.get_stats(index)["metanode_batch_count"] for index in range(4)))
    stats = cluster.get_stats(0)
    assert stats["write_count"] == 1
    assert stats["disk_write_bytes"] >= 2 * MIB
    assert stats["token_request_count"] > 0
    assert "revoke_count" in stats
    wait_until(lambda: cluster.get_stats(0)["flush_count"] == 1)
    assert any(isinstance(value, dict) and value["p99_us"] > 0 for value in stats.values())
    assert cluster.get_stats(1)["write_count"] == 0
    assert "write_count" in run_gyrefs("stats", cluster.mounts[0]).stdout
    assert "not a GyreFS mount" in get_error_message("stats", cluster.directory)


def test_command_fails_without_a_proc_of_its_pid_namespace(tmp_path):
    prefix = ["unshare", "--pid", "--kill-child", "setpriv", "--bounding-set=-sys_admin",
              "--inh-caps=-sys_admin"]
    command = make_command("cluster", "up", tmp_path / "cluster", "--nodes=0", "--disk-size=64MiB")
    result = subprocess.run([*prefix, *command], capture_output=True, text=True)
    assert result.returncode != 0 and "/proc belongs to another PID namespace" in result.stderr

"""Open bugs in the rebuild and replacement of disks."""

import json
import subprocess
import time

import pytest
from damage_support import get_report
from disk_management_support import edit_config, get_address, select_address
from fault_support import get_leader
from harness import make_command, wait_until
from namespace_cluster import NamespaceCluster


def run_administration_command(cluster, *arguments):
    return subprocess.run(cluster.make_administration_command(*arguments), capture_output=True, text=True,
                          timeout=100)


def get_disk_report(cluster, name):
    report = json.loads(run_administration_command(cluster, "status", "--json").stdout)
    return next(disk for disk in report["disks"] if disk["name"] == name)


def count_elections(cluster):
    return sum(log.count("became the cluster manager") for log in cluster.read_logs().values())


@pytest.mark.xfail(reason="the handover counts a rebuilt disk as a failed group", strict=False)
def test_leader_with_a_rebuilt_disk_and_one_broken_link_keeps_its_role(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=2, fault_tolerance=1, disk_size="64MiB")
    wait_until(lambda: run_administration_command(cluster, "status").returncode == 0)
    cluster.kill("block-server-5")

    def is_disk_rebuilt():
        time.sleep(1)
        return get_disk_report(cluster, "block-server-5")["metadata_replica_count"] == 0

    wait_until(is_disk_rebuilt, timeout=90)
    leader, election_count = get_leader(cluster), count_elections(cluster)
    standbys = [name for name in cluster.get_names("manager") if name != leader]
    for standby, server in zip(standbys, ("block-server-3", "block-server-4")):
        cluster.partition([standby], [server])
    cluster.kill(leader)
    wait_until(lambda: count_elections(cluster) > election_count, timeout=30)
    time.sleep(30)
    assert count_elections(cluster) == election_count + 1, "the new leader handed its role over"


@pytest.mark.xfail(reason="a new leader restarts the disk's timeout, but not the command's", strict=False)
def test_stopped_block_server_is_replaced_during_a_change_of_the_leader(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=5, managers=2, fault_tolerance=1, disk_size="64MiB")
    cluster.expects_clean_fsck = False
    name = "block-server-1"
    wait_until(lambda: get_report(cluster)["health"] == "healthy", timeout=20)
    edit_config(cluster, get_address(cluster, name), select_address(cluster))
    cluster.kill(name)
    with subprocess.Popen(make_command("disk", "replace", cluster.config_path, name, "--no-wait"),
                          stderr=subprocess.PIPE, text=True) as command:
        try:
            # The leader reports the disk as down after 3 s.
            time.sleep(2)
            cluster.kill(get_leader(cluster))
            error_message = command.communicate(timeout=30)[1]
        finally:
            command.kill()
            cluster.kill_all()
    assert command.returncode == 0, error_message

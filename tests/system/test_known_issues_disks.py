"""Open bugs in the rebuild and the replacement of disks."""

import contextlib
import json
import subprocess
import time

import pytest
from fault_support import get_leader
from harness import MIB, make_command, wait_until
from namespace_cluster import NamespaceCluster
from test_disk_management import edit_config, get_address, get_disk_states, select_address, write_file
from test_replaced_server import REPLACED


def run_administration_command(cluster, *arguments):
    return subprocess.run(cluster.make_administration_command(*arguments), capture_output=True, text=True,
                          timeout=100)


def get_disk_report(cluster, name):
    report = json.loads(run_administration_command(cluster, "status", "--json").stdout)
    return next(disk for disk in report["disks"] if disk["name"] == name)


def count_elections(cluster):
    return sum(log.count("became the cluster manager") for log in cluster.read_logs().values())


@contextlib.contextmanager
def run_in_background(*arguments):
    with subprocess.Popen(make_command(*arguments)) as process:
        try:
            yield
        finally:
            process.kill()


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


@pytest.mark.xfail(reason="the outdated peer stores the boot record of the replaced server", strict=False)
def test_peer_that_missed_a_replacement_causes_no_rollback_report(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=5, managers=1, fault_tolerance=2, disk_size="64MiB")
    write_file(cluster, "data", MIB)
    cluster.kill("block-server-0", REPLACED)
    disk_path = cluster.get_disk_path(REPLACED)
    disk_path.rename(disk_path.with_name("old.img"))
    old_config_path = cluster.config_path.with_name("old.toml")
    old_config_path.write_text(cluster.config_path.read_text().replace(disk_path.name, "old.img"))
    edit_config(cluster, get_address(cluster, REPLACED), select_address(cluster))
    subprocess.run(make_command("disk", "replace", cluster.config_path, REPLACED, "--no-wait"), check=True,
                   timeout=60)
    cluster.start(REPLACED)
    wait_until(lambda: get_disk_states(cluster.config_path)[REPLACED] != "down")
    time.sleep(12)
    cluster.kill_all()
    with (run_in_background("block-server", old_config_path, "block-server-0"),
          run_in_background("block-server", old_config_path, REPLACED)):
        time.sleep(2)
        for index in range(1, 5):
            cluster.start(f"block-server-{index}")
        # This exceeds the catch-up timeout of 3 s.
        time.sleep(5)
        cluster.start("manager-0")
        cluster.start("node-0")
        time.sleep(15)
    cluster.start("block-server-0")
    assert "rolled back" not in cluster.read_logs()[REPLACED]

"""Processes that can open connections, but to which no other process can connect."""

import contextlib

from damage_support import get_report
from disk_management_support import edit_config, has_contents, select_address, write_file
from fault_support import SHORT_LEASE
from harness import MIB, get_error_message, wait_until
from replaced_server_support import run_in_background
from rollback_support import start_and_wait_for_leader


def test_leader_that_no_process_reaches_gives_up_its_role(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=2, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    data = write_file(cluster, "data", MIB)
    server_names = [f"block-server-{index}" for index in range(3)]
    cluster.terminate("node-0")
    cluster.kill(*server_names, "manager-0")

    def count_terms():
        return cluster.read_logs()["manager-1"].count("became the cluster manager")

    term_count = count_terms()
    # manager-1 keeps its old address, which the other processes no longer list.
    edit_config(cluster, cluster.load_config()["manager"][1]["address"], select_address(cluster))
    # The block servers start their replicas only after a manager that they reach has compared their stamps.
    cluster.pause("manager-1")
    start_and_wait_for_leader(cluster, [*server_names, "manager-0"])
    cluster.kill("manager-0")
    cluster.resume("manager-1")
    wait_until(lambda: count_terms() > term_count)
    cluster.start("manager-0")
    cluster.start("node-0")
    assert has_contents(cluster.mounts[0], "data", data)
    cluster.kill("manager-1")


def test_mount_refuses_a_wildcard_listen_address(make_cluster, tmp_path):
    cluster = make_cluster(nodes=0, block_servers=3, managers=1, disk_size="64MiB")
    for address in ("0.0.0.0:7200", "[::]", "0", "[::0]", "[0:0:0:0:0:0:0:0]:7200", "[::ffff:0.0.0.0]",
                    "[::%1]"):
        message = get_error_message("mount", cluster.config_path, tmp_path / "absent", "--listen", address)
        assert f"wildcard address such as {address}" in message


def test_block_servers_vote_for_a_manager_that_they_list_under_another_name(make_cluster):
    cluster = make_cluster(nodes=0, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    server_names = [f"block-server-{index}" for index in range(3)]
    cluster.kill(*server_names)
    wait_until(lambda: get_report(cluster)["epoch"] is None)
    config_path = cluster.config_path.with_name("renamed.toml")
    config_path.write_text(cluster.config_path.read_text().replace("manager-0", "renamed"))
    with contextlib.ExitStack() as stack:
        for name in server_names:
            stack.enter_context(run_in_background("block-server", config_path, name))
        wait_until(lambda: get_report(cluster)["health"] == "healthy")

"""`gyrefs status` tells a script when it may replace the next disk."""

import json
import os
import subprocess

from harness import MIB, wait_until, zero_file
from namespace_cluster import NamespaceCluster


def test_zeroed_disk_is_not_healthy_before_the_leader_knows_of_it(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, nodes=1, block_servers=3, managers=1)
    contents = os.urandom(4 * MIB)
    (cluster.mounts[0] / "file").write_bytes(contents)

    def get_status():
        command = cluster.make_administration_command("status", "--json")
        return json.loads(subprocess.run(command, capture_output=True).stdout)

    def check_health_until_disk_is_down():
        status = get_status()
        assert status["health"] != "healthy"
        return "block server block-server-0 is down" in cluster.read_logs()["manager-0"]

    wait_until(lambda: get_status()["health"] == "healthy")
    cluster.kill("block-server-0")
    cluster.partition(["block-server-0"], ["manager-0"])
    try:
        zero_file(cluster.get_disk_path("block-server-0"))
        cluster.start("block-server-0")
        wait_until(check_health_until_disk_is_down)
    finally:
        cluster.heal()
    wait_until(lambda: get_status()["health"] == "healthy")
    assert (cluster.mounts[0] / "file").read_bytes() == contents

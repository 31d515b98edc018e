"""The cluster manager delays a node that keeps crashing, so that the other nodes can work."""

import re
import subprocess

from harness import make_command, wait_until


def test_node_in_a_crash_loop_is_kept_out_while_the_others_work(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, disk_size="64MiB", lease_duration="2s")
    crashing_path, other_path = cluster.get_paths("file")
    for index in range(3):
        crashing_path.write_text(str(index))
        if index > 0:
            cluster.restart("node-0")
        assert other_path.read_text() == str(index)
    crashing_path.write_text("before the third crash")
    cluster.kill("node-0")
    with subprocess.Popen(make_command("cluster", "start", cluster.directory, "node-0")) as start:
        wait_until(lambda: "has failed 3 times" in cluster.read_logs()["manager-0"])
        assert other_path.read_text() == "before the third crash"
        other_path.write_text("during the delay")
    assert start.returncode == 0
    cluster.up()
    assert crashing_path.read_text() == "during the delay"

    logs = cluster.read_logs()
    delays = re.findall(r"has failed (\d) times in a row; it may join (\d+) ms", logs["manager-0"])
    assert delays == [("2", "2000"), ("3", "4000")]
    assert "delays the join" in logs["node-0"]

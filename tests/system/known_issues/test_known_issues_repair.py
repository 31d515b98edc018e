"""Promises that fsck does not keep. The tests start their cluster, so that xfail covers the start."""

import subprocess

import pytest
import repair_waits_support
from harness import make_command, wait_until
from known_issue_cache_support import is_successful
from repair_waits_support import capture_output, corrupt_all_replicas, start_full_cluster_with_zeroed_disk

cluster = repair_waits_support.cluster


@pytest.mark.xfail(reason="the zeroed disk is full before it has all its shards", strict=False)
def test_zeroed_disk_of_a_full_cluster_of_format_1_is_rebuilt(cluster):
    start_full_cluster_with_zeroed_disk(cluster)
    assert "bytes of data: clean" in capture_output("fsck", cluster.config_path, timeout=30)


@pytest.mark.xfail(reason="without a leader, the repair finds mounts only by their renewals", strict=False)
def test_files_of_a_node_that_was_paused_during_a_merge_survive_its_crash(cluster):
    corrupt_all_replicas(cluster)
    cluster.pause("node-0")
    cluster.restart("manager-0")
    paths = [cluster.mounts[0] / f"new-{index}" for index in range(10)]
    command = ["timeout", "40", *make_command("fsck", cluster.config_path, "--repair")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as repair:
        any("joined the cluster" in line for line in repair.stdout)
        cluster.resume("node-0")
        # The repair would wait for the unmount, and then exit.
        repair.terminate()
    wait_until(lambda: is_successful(paths[0].touch))
    for path in paths:
        path.write_bytes(b"d" * 15000)
    cluster.restart("node-0")
    assert [path.name for path in paths if not is_successful(path.read_bytes)] == []

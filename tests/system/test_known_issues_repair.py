"""Promises that fsck does not keep. See the known issues in the README."""

import pytest
import test_repair_waits
from harness import run_gyrefs, zero_file
from test_repair_waits import capture_output, start_full_cluster_with_zeroed_disk

# The tests start this cluster, so that xfail covers the start.
cluster = test_repair_waits.cluster


@pytest.mark.xfail(reason="the zeroed disk is full before it has all its shards", strict=False)
def test_zeroed_disk_of_a_full_cluster_of_format_1_is_rebuilt(cluster):
    start_full_cluster_with_zeroed_disk(cluster)
    assert "bytes of data: clean" in capture_output("fsck", cluster.config_path, timeout=30)


@pytest.mark.xfail(reason="the repair does not renew the damaged logs of the running leader", strict=False)
def test_crash_after_a_clean_repair_causes_no_report_of_a_damaged_log(cluster):
    cluster.up(nodes=1, block_servers=6, managers=1, fault_tolerance=1, disk_size="64MiB")
    (cluster.mounts[0] / "file").write_bytes(b"data")
    cluster.terminate("node-0")
    # They have all replicas of one of the leader's logs.
    names = [f"block-server-{index}" for index in (4, 5, 0)]
    cluster.kill(*names)
    for name in names:
        zero_file(cluster.get_disk_path(name))
    for name in names:
        cluster.start(name)
    run_gyrefs("fsck", cluster.config_path, "--repair")
    cluster.kill_all()
    cluster.up(nodes=0)
    result = run_gyrefs("fsck", cluster.config_path, check=False)
    assert result.returncode == 0, result.stdout

"""Promises that fsck does not keep. See the known issues in the README."""

import pytest
import test_repair_waits
from test_repair_waits import capture_output, start_full_cluster_with_zeroed_disk

# The tests start this cluster, so that xfail covers the start.
cluster = test_repair_waits.cluster


@pytest.mark.xfail(reason="the zeroed disk is full before it has all its shards", strict=False)
def test_zeroed_disk_of_a_full_cluster_of_format_1_is_rebuilt(cluster):
    start_full_cluster_with_zeroed_disk(cluster)
    assert "bytes of data: clean" in capture_output("fsck", cluster.config_path, timeout=30)

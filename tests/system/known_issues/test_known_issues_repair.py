"""Promises that fsck does not keep. The tests start their cluster, so that xfail covers the start."""

import pytest
import repair_waits_support
from repair_waits_support import capture_output, start_full_cluster_with_zeroed_disk

cluster = repair_waits_support.cluster


@pytest.mark.xfail(reason="the zeroed disk is full before it has all its shards", strict=False)
def test_zeroed_disk_of_a_full_cluster_of_format_1_is_rebuilt(cluster):
    start_full_cluster_with_zeroed_disk(cluster)
    assert "bytes of data: clean" in capture_output("fsck", cluster.config_path, timeout=30)

"""A mapped byte that always exists gives no SIGBUS while the rest of its page is zeroed and written."""

import os
import time

import pytest
from harness import KIB, MIB, open_descriptor, run_concurrently
from mapped_file_changes_support import poll_mapping
from sparse_files_support import PUNCH_MODE
from system_calls import FALLOC_FL_ZERO_RANGE, allocate_range

SMALL_CLUSTER = {"managers": 1, "block_servers": 3}


@pytest.mark.parametrize("mode, length",
                         [(PUNCH_MODE, 100), (FALLOC_FL_ZERO_RANGE, 100), (PUNCH_MODE, 16 * KIB),
                          (FALLOC_FL_ZERO_RANGE, 2 * MIB)],
                         ids=["punch_hole", "zero_range", "read_ahead", "large_zero_range"])
def test_mapping_outlasts_hole_punch_that_races_with_a_remote_write(make_cluster, mode, length):
    local_path, remote_path = make_cluster(nodes=2, **SMALL_CLUSTER).get_paths("file")
    local_path.write_bytes(b"x" * 3 * length)
    with (poll_mapping(local_path), open_descriptor(local_path) as local,
          open_descriptor(remote_path) as remote):
        run_concurrently([lambda: [allocate_range(local, mode, 100, length) for _ in range(100)]],
                         background=[lambda: os.pwrite(remote, b"x" * 100, 100)])


def test_mapping_outlasts_copy_into_a_hole(make_cluster):
    cluster = make_cluster(nodes=1, **SMALL_CLUSTER)
    mount = cluster.mounts[0]
    with (open_descriptor(mount / "source") as source, open_descriptor(mount / "target") as target):
        for descriptor in (source, target):
            os.write(descriptor, b"x" * 8 * KIB)
        with poll_mapping(mount / "target"):
            for _ in range(40):
                allocate_range(target, PUNCH_MODE, 100, 100)
                time.sleep(0.03)
                assert os.copy_file_range(source, target, 100, 0, 100) == 100

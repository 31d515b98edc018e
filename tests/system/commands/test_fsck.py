"""`gyrefs cluster fsck` on damaged disk files."""

import errno
import random

import pytest
from file_layout import DIRECT_SHARD_WRITES, write_full_stripes
from harness import MIB, corrupt_data_area, get_error_message, run_gyrefs, wait_until, zero_file

pytestmark = pytest.mark.sanitizer

CONTENTS = random.Random(1).randbytes(4 * MIB)


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s",
                           **DIRECT_SHARD_WRITES)
    write_full_stripes(cluster, "file", CONTENTS)
    return cluster


def test_clean_cluster_is_stopped_and_passes(cluster):
    result = cluster.fsck()
    assert result.returncode == 0
    assert f"{len(CONTENTS)} bytes of data: clean" in result.stdout
    assert cluster.pids == {}


def test_corruption_within_the_fault_tolerance_is_repaired(cluster):
    cluster.down()
    # Without the repair of each disk, the corruption of the next would lose the file.
    for index in range(3):
        corrupt_data_area(cluster.get_disk_path(f"block-server-{index}"))
        # A restart verifies only the shards that are not confirmed yet, which depends on the timing.
        cluster.up()
        run_gyrefs("scrub", cluster.config_path)
        assert cluster.fsck().returncode == 0
    cluster.up()
    assert (cluster.mounts[0] / "file").read_bytes() == CONTENTS


def test_fsck_waits_for_the_repair_of_a_zeroed_disk(cluster):
    cluster.down()
    # A zeroed disk is verified in full, whether or not its shards are confirmed.
    for index in range(3):
        zero_file(cluster.get_disk_path(f"block-server-{index}"))
        result = cluster.fsck()
        assert result.returncode == 0, result.stdout + result.stderr
    cluster.up()
    assert (cluster.mounts[0] / "file").read_bytes() == CONTENTS


def test_repair_beside_a_stopped_disk_leaves_no_damage_report(cluster):
    cluster.terminate("node-0")
    cluster.terminate("block-server-1")
    assert "no answer from block-server-1" in get_error_message("fsck", cluster.config_path, "--repair")
    result = run_gyrefs("fsck", cluster.config_path, "--repair", "--without", "block-server-1", check=False)
    assert "on disk 1 is unreadable" in result.stdout
    cluster.up()
    wait_until(lambda: run_gyrefs("status", cluster.config_path, check=False).returncode == 0)
    assert (cluster.mounts[0] / "file").read_bytes() == CONTENTS


def test_corruption_beyond_the_fault_tolerance_is_reported_and_never_returned(cluster):
    cluster.down()
    cluster.expects_clean_fsck = False
    for index in range(2):
        corrupt_data_area(cluster.get_disk_path(f"block-server-{index}"))
    result = cluster.fsck()
    assert result.returncode == 1
    assert "wrong checksum" in result.stdout
    cluster.up(operation_timeout="5s")
    with pytest.raises(OSError) as error:
        (cluster.mounts[0] / "file").read_bytes()
    assert error.value.errno == errno.EIO


def test_fsck_refuses_a_mounted_file_system(cluster):
    assert "node-0 is mounted" in get_error_message("fsck", cluster.config_path)

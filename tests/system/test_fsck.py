"""`gyrefs cluster fsck` on damaged disk files."""

import mmap
import random

import pytest
from harness import MIB, get_error_message

pytestmark = pytest.mark.sanitizer

CONTENTS = random.Random(1).randbytes(4 * MIB)


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB", lease_duration="4s")
    (cluster.mounts[0] / "file").write_bytes(CONTENTS)
    return cluster


def corrupt_one_copy(cluster, pattern):
    for path in cluster.directory.glob("disk/*"):
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
            if (offset := disk.find(pattern)) >= 0:
                disk[offset] ^= 1
                return
    pytest.fail("no disk holds the pattern")


def test_clean_cluster_is_stopped_and_passes(cluster):
    result = cluster.fsck()
    assert result.returncode == 0
    assert f"{len(CONTENTS)} bytes of data: clean" in result.stdout
    assert cluster.pids == {}


def test_corrupt_sector_is_reported_and_never_returned(cluster):
    cluster.down()
    cluster.expects_clean_fsck = False
    corrupt_one_copy(cluster, CONTENTS[MIB + 100:MIB + 116])
    result = cluster.fsck()
    assert result.returncode == 1
    assert "damaged" in result.stdout
    cluster.up()
    assert (cluster.mounts[0] / "file").read_bytes() == CONTENTS


def test_fsck_refuses_a_mounted_file_system(cluster):
    assert "node-0 is mounted" in get_error_message("fsck", cluster.config_path)

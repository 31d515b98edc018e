"""The main job on real mounts."""

import pytest
from harness import GIB, run_benchmark

pytestmark = pytest.mark.on_device


@pytest.mark.sanitizer
def test_small_cycle_with_several_ranks_per_mount(cluster):
    report = run_benchmark("forecast", *cluster.mounts, "--ranks-per-mount=2", "--size=128MiB",
                           "--terrain-size=16MiB")
    assert report["verified"]


def test_cycle_of_4_gib_on_16_mounts(make_cluster):
    cluster = make_cluster(nodes=16, disk_size="1536MiB")
    report = run_benchmark("forecast", *cluster.mounts, "--size=4GiB")
    assert report["verified"]
    assert report["checkpoint_bytes"] >= 4 * GIB


def test_cycle_on_64_mounts(make_cluster):
    cluster = make_cluster(nodes=64, disk_size="768MiB")
    report = run_benchmark("forecast", *cluster.mounts, "--size=1GiB", "--terrain-size=16MiB")
    assert report["verified"]
    assert report["mount_count"] == 64


@pytest.mark.sanitizer
def test_cycle_with_small_interleaved_records(cluster):
    report = run_benchmark("forecast", *cluster.mounts, "--size=32MiB", "--terrain-size=0",
                           "--min-region-size=47008", "--max-region-size=47008")
    assert report["verified"]


def test_repeated_cycles_reuse_the_space_of_deleted_files(cluster):
    # Together, the cycles write more than the raw size of the disks.
    for _ in range(8):
        assert run_benchmark("forecast", *cluster.mounts, "--size=200MiB", "--terrain-size=0")["verified"]


@pytest.mark.sanitizer
def test_append_benchmark(cluster):
    assert run_benchmark("append", *cluster.mounts, "--ranks-per-mount=2", "--duration=1s")["verified"]

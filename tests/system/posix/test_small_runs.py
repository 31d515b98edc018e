"""Small writes of any shape fill the data area, and not the metadata area."""

import errno
import itertools
import json
import os
import random

import pytest
from file_layout import has_avoided_a_disk, wait_for_widening
from harness import KIB, MIB, open_descriptor, run_concurrently, run_gyrefs

# Of a stripe with two data shards.
ROW_SIZE = 2 * 4080


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=3, managers=1, block_servers=3, disk_size="64MiB")


def get_free_size(cluster):
    usage = os.statvfs(cluster.mounts[0])
    return usage.f_bavail * usage.f_frsize


def count_inline_bytes(path, offset=0):
    """Covers the 32 mappings from `offset` on."""
    layout = json.loads(run_gyrefs("inspect", path, "--json", "--offset", offset).stdout)["layout"]
    return sum(mapping["length"] for mapping in layout if mapping["region"] is None)


def test_writes_with_gaps_do_not_fill_the_metadata_area(cluster):
    """Their data is twice as large as that area."""
    generator = random.Random(1)
    records = [generator.randbytes(1500) for _ in range(16 * MIB // 1500)]
    free_size = get_free_size(cluster)
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        for index, record in enumerate(records):
            os.pwrite(descriptor, record, index * 1524)
    assert (cluster.mounts[1] / "file").read_bytes() == bytes(24).join(records)
    # An unconditional wait would let the compaction hide rows that were badly filled.
    if has_avoided_a_disk(cluster):
        wait_for_widening(cluster)
    assert 16 * MIB / (free_size - get_free_size(cluster)) > 0.8


def test_writes_that_end_early_in_a_row_fill_the_disks(cluster):
    data = bytes(2 * ROW_SIZE + 100)
    free_size = get_free_size(cluster)
    with open_descriptor(cluster.mounts[0] / "file") as descriptor, pytest.raises(OSError) as error:
        for write_count in itertools.count():
            os.write(descriptor, data)
    assert error.value.errno == errno.ENOSPC
    assert write_count * len(data) > 0.8 * free_size


@pytest.mark.sanitizer
@pytest.mark.parametrize("size", [1500, 3000])
def test_small_files_share_rows(cluster, size):
    contents = {f"file-{index}": random.Random(index).randbytes(size) for index in range(500)}
    free_size = get_free_size(cluster)
    for name, data in contents.items():
        (cluster.mounts[0] / name).write_bytes(data)
    assert all((cluster.mounts[1] / name).read_bytes() == data for name, data in contents.items())
    has_narrow_stripes = has_avoided_a_disk(cluster)
    for index in (1, 0, 2):
        cluster.terminate(f"node-{index}")
    cluster.start("node-0")
    if has_narrow_stripes:
        wait_for_widening(cluster)
    assert 0.8 < len(contents) * size / (free_size - get_free_size(cluster)) < 1.05


@pytest.mark.sanitizer
def test_appends_leave_nothing_inline_after_the_unmount_of_their_metanode(cluster):
    record = random.Random(1).randbytes(16 * KIB)
    paths = cluster.get_paths("log")
    paths[0].touch()
    paths[0].chmod(0o666)

    def append_records(path):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(400):
                os.write(descriptor, record)

    run_concurrently([lambda path=path: append_records(path) for path in paths])
    cluster.terminate("node-0")
    data = paths[1].read_bytes()
    assert data == record * 1200
    assert all(count_inline_bytes(paths[1], offset) <= 2 * KIB for offset in range(0, len(data), MIB))

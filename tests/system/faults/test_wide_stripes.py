"""Clusters with several stripe classes that lose as many disks as their stripes tolerate."""

import random

import pytest
from disk_management_support import edit_config, get_capacity, get_status_report
from fault_disks_support import destroy_disks
from fault_support import Recording, get_nodes_with_errors
from harness import MIB, run_gyrefs

# One size for each stripe class.
WRITE_SIZES = [47_008, 400_000, 3 * MIB + 11]


def make_grouped_cluster(make_cluster, server_count, group_count):
    """The block servers join the groups in turn, and the last one holds no metadata."""
    cluster = make_cluster(nodes=2, managers=1, block_servers=server_count, disk_size="64MiB")
    cluster.down()
    last_name = f'name = "block-server-{server_count - 1}"'
    edit_config(cluster, last_name, f"{last_name}\ndata_only = true")
    for index in range(group_count, server_count):
        edit_config(cluster, f'"group-{index}"', f'"group-{index % group_count}"')
    for index in range(server_count):
        run_gyrefs("format", "--force", cluster.config_path, f"block-server-{index}")
    cluster.up()
    return cluster


@pytest.mark.parametrize("server_count, group_count, data_count, parity_count, lost_indices",
                         [(21, 21, 16, 3, (0, 1, 20)), (16, 10, 8, 4, (0, 10, 1, 11))],
                         ids=["16+3", "8+4"])
def test_all_classes_survive_the_loss_of_disks_under_load(make_cluster, tmp_path, server_count, group_count,
                                                          data_count, parity_count, lost_indices):
    cluster = make_grouped_cluster(make_cluster, server_count, group_count)
    raw_bytes = sum(disk["capacity_bytes"] for disk in get_status_report(cluster.config_path)["disks"])
    # Less the reserve, the sector trailers and the padding of large writes.
    data_fraction = data_count / (data_count + parity_count) * 31 / 32 * 255 / (256 + data_count)
    assert get_capacity(cluster) == pytest.approx(data_fraction * raw_bytes, rel=0.01)
    files = {size: random.Random(size).randbytes(4 * size) for size in WRITE_SIZES}
    for size, contents in files.items():
        with (cluster.mounts[0] / f"file-{size}").open("wb", buffering=0) as file:
            for offset in range(0, len(contents), size):
                assert file.write(contents[offset:offset + size]) == size
    with Recording(cluster.mounts, tmp_path / "history", "--checkpoint-size=16MiB") as recording:
        recording.wait_for_progress()
        destroy_disks(cluster, *lost_indices)
        run_gyrefs("bench", "forecast", *cluster.mounts, "--size=32MiB", "--terrain-size=8MiB")
        recording.wait_for_progress()
        assert get_nodes_with_errors(recording.check()) == set()
    for size, contents in files.items():
        assert (cluster.mounts[1] / f"file-{size}").read_bytes() == contents
    # The fsck after the test waits for their rebuild, and verifies every shard.
    for index in lost_indices:
        cluster.start(f"block-server-{index}")

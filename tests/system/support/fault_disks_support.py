"""Helpers that test_fault_disks.py shares with other test modules."""

from harness import zero_file


def destroy_disks(cluster, *indices):
    names = [f"block-server-{index}" for index in indices]
    cluster.kill(*names)
    for name in names:
        zero_file(cluster.get_disk_path(name))

"""Archive formats such as cpio's identify hard links by the low 32 bits of the inode number."""

import os

from harness import run_concurrently, run_gyrefs

FILE_COUNT = 50


def test_files_of_different_nodes_differ_in_the_low_half_of_the_inode_number(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)

    def create_files(directory):
        directory.mkdir()
        for index in range(FILE_COUNT):
            (directory / str(index)).touch()

    for round_index in range(2):
        run_concurrently([lambda mount=mount: create_files(mount / f"{round_index}-{mount.name}")
                          for mount in cluster.mounts])
        for name in ("node-0", "node-1"):
            cluster.restart(name)
    low_halves = {path.stat().st_ino % 2**32 for path in cluster.mounts[0].glob("*/*")}
    assert len(low_halves) == 4 * FILE_COUNT


def test_files_of_snapshots_differ_in_the_low_half_and_fit_into_a_double(make_cluster):
    mount = make_cluster(nodes=1, block_servers=3, managers=1).mounts[0]
    for index in range(FILE_COUNT):
        (mount / str(index)).touch()
    for name in ("first", "second"):
        run_gyrefs("snapshot", "create", mount, name)
    entries = [entry for path in (mount, *(mount / ".snapshots").iterdir()) for entry in os.scandir(path)]
    numbers = [entry.stat().st_ino for entry in entries]
    assert numbers == [entry.inode() for entry in entries]
    assert max(numbers) < 2**53
    assert len({number % 2**32 for number in numbers}) == 3 * FILE_COUNT

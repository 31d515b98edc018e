"""Snapshots beside killed and expelled processes."""

import os
import struct
import subprocess

import pytest
from fault_support import get_leader
from harness import MIB, open_descriptor, run_concurrently, run_gyrefs, wait_until


def test_snapshots_survive_the_death_of_the_leader_and_of_a_writer(cluster):
    """Two mounts take turns to write the next number, so that of the second is never the higher one."""
    mount = cluster.mounts[0]
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in cluster.get_paths("steps")[:2]]
    step_count = 0

    def write_step():
        nonlocal step_count
        step_count += 1
        for index, descriptor in enumerate(descriptors):
            os.pwrite(descriptor, struct.pack("q", step_count), 8 * index)

    def create_snapshots():
        run_gyrefs("snapshot", "create", mount, "before")
        (cluster.mounts[3] / "last").write_text("acknowledged")
        cluster.kill("node-3", get_leader(cluster))
        run_gyrefs("snapshot", "create", mount, "during")

    write_step()
    run_concurrently([create_snapshots], background=[write_step])
    for descriptor in descriptors:
        os.close(descriptor)
    (mount / "last").unlink()
    snapshots = cluster.mounts[2] / ".snapshots"
    assert os.listdir(snapshots) == ["before", "during"]
    assert (snapshots / "during/last").read_text() == "acknowledged"
    for name in os.listdir(snapshots):
        first_step, second_step = struct.unpack("2q", (snapshots / name / "steps").read_bytes())
        assert first_step - second_step in (0, 1)
        run_gyrefs("snapshot", "delete", mount, name)


def test_descriptors_in_a_snapshot_survive_an_expulsion(cluster):
    data = os.urandom(MIB)
    (cluster.mounts[0] / "directory").mkdir()
    (cluster.mounts[0] / "directory/file").write_bytes(data)
    run_gyrefs("snapshot", "create", cluster.mounts[0], "first")
    subprocess.run(["rm", "-r", cluster.mounts[0] / "directory"], check=True)
    directory = cluster.mounts[1] / ".snapshots/first/directory"
    with open_descriptor(directory / "file", os.O_RDONLY) as descriptor, \
            open_descriptor(directory, os.O_RDONLY) as directory_descriptor:
        run_gyrefs("node", "expel", cluster.config_path, "node-1")
        wait_until(lambda: cluster.get_stats(1)["expulsion_count"] == 1)
        assert os.pread(descriptor, MIB, 0) == data
        assert os.listdir(directory_descriptor) == ["file"]
        run_gyrefs("snapshot", "delete", cluster.mounts[0], "first")
        with pytest.raises(OSError, match="Stale|No such file"):
            os.stat("file", dir_fd=directory_descriptor)

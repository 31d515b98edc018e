"""Power losses of a whole cluster, on disks that lose and tear the writes that are not durable yet."""

import contextlib
import os
import signal

import pytest
from faulty_disk import compile_faulty_disk, mount_faulty_disk
from harness import KIB, open_descriptor
from restart_support import CheckpointWriters


@pytest.fixture(scope="module")
def faulty_disk_program(tmp_path_factory):
    return compile_faulty_disk(tmp_path_factory.mktemp("programs"))


def test_volatile_disk_keeps_only_durable_writes(tmp_path, faulty_disk_program):
    path, size = tmp_path / "disk", 64 * KIB
    path.write_bytes(bytes(3 * size))
    with mount_faulty_disk(path, faulty_disk_program) as faults, open_descriptor(path) as disk:
        faults.has_volatile_cache = 1
        os.pwrite(disk, b"a" * size, 0)
        os.fdatasync(disk)
        os.pwrite(disk, b"b" * size, size)
        os.pwritev(disk, [b"c" * size], 2 * size, os.RWF_DSYNC)
        faults.has_lost_power = 1
    contents = path.read_bytes()
    assert [set(contents[offset:offset + size]) for offset in (0, size, 2 * size)] == [
        set(b"a"), set(b"b\0"), set(b"c")]


@contextlib.contextmanager
def start_on_volatile_disks(cluster, program):
    """Yields a function that cuts the power of all processes and disks."""
    paths = [cluster.get_disk_path(name) for name in cluster.get_status() if name.startswith("block-server")]
    with contextlib.ExitStack() as stack:
        disks = [stack.enter_context(mount_faulty_disk(path, program)) for path in paths]
        for disk in disks:
            disk.has_volatile_cache = 1
        stack.callback(cluster.kill_all)
        cluster.up()
        supervisors = [cluster.find_supervisor(name) for name in cluster.pids if name.startswith("node")]

        def cut_power():
            for disk in disks:
                disk.has_lost_power = 1
            cluster.kill_all()
            # A block server exits by itself if a write or a sync fails before the signal arrives.
            expected_exits = {f"{name} exited with 1" for name, log in cluster.read_logs().items()
                              if name.startswith("block-server") and log.endswith(": Input/output error\n")}
            cluster.unexpected_exits = [text for text in cluster.unexpected_exits
                                        if text not in expected_exits]
            # A supervisor would hold the calls of its mount until the recovery of its node.
            for pid in supervisors:
                os.kill(pid, signal.SIGKILL)

        yield cut_power


def test_returned_writes_survive_two_power_losses(make_cluster, faulty_disk_program):
    """The second one hits the recovery from the first, or the work that follows it."""
    cluster = make_cluster(nodes=3, block_servers=5, managers=1, disk_size="128MiB")
    writers = CheckpointWriters(cluster.mounts)
    cluster.down()
    with start_on_volatile_disks(cluster, faulty_disk_program) as cut_power:
        writers.run_during(cut_power)
    with start_on_volatile_disks(cluster, faulty_disk_program) as cut_power:
        cut_power()
    cluster.up()
    writers.verify_steps(cluster.mounts[0])

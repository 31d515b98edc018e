"""Promises that fsck does not keep. See the known issues in the README."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
from harness import MIB, make_command, open_descriptor, wait_until, zero_file
from test_damage import DATA_OFFSET, SECTOR_SIZE, get_report
from test_disk_format import FULL_FORMAT_1_IMAGE_PATH, FULL_FORMAT_1_IMAGE_SHA256, extract_archive


def capture_output(*arguments, timeout):
    """Returns both output streams of a gyrefs command, which is killed after `timeout` seconds."""
    try:
        output = subprocess.run(make_command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                timeout=timeout).stdout
    except subprocess.TimeoutExpired as error:
        output = error.stdout or b""
    return output.decode(errors="replace")


def corrupt_all_replicas(cluster):
    """Starts `cluster`, and corrupts the same metadata pages on each disk while node-0 stays mounted."""
    cluster.up(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    for index in range(400):
        path = cluster.mounts[0] / str(index)
        path.write_bytes(b"d" * 15000)
        os.setxattr(path, "user.a", (b"y" if index % 100 == 50 else b"x") * 10000)
    time.sleep(1)
    for disk_path in cluster.directory.glob("disk/*.img"):
        with open_descriptor(disk_path) as descriptor:
            for offset in range(DATA_OFFSET, 64 * MIB, SECTOR_SIZE):
                if b"y" * 2000 in os.pread(descriptor, SECTOR_SIZE, offset):
                    os.pwrite(descriptor, b"corrupt", offset + 700)
    capture_output("scrub", cluster.config_path, timeout=7)
    wait_until(lambda: "every replica" in " ".join(get_report(cluster)["problems"]), timeout=10)


@pytest.fixture
def cluster(make_cluster):
    """The test starts this cluster, so that xfail covers the start. A clean stop would need the repair."""
    cluster = make_cluster(start=False)
    cluster.expects_clean_fsck = False
    yield cluster
    supervisor_pid = cluster.find_supervisor("node-0") if "node-0" in cluster.pids else None
    cluster.kill_all()
    if supervisor_pid is not None:
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            os.kill(supervisor_pid, signal.SIGKILL)
            os.waitpid(supervisor_pid, 0)
    cluster.unexpected_exits.clear()


@pytest.mark.xfail(reason="without a leader, the repair assumes that no node is mounted", strict=False)
def test_repair_without_a_leader_merges_no_replicas_while_a_node_is_mounted(cluster):
    corrupt_all_replicas(cluster)
    cluster.restart("manager-0")
    assert "Merging" not in capture_output("fsck", cluster.config_path, "--repair", timeout=30)


@pytest.mark.xfail(reason="the zeroed disk is full before it has all its shards", strict=False)
def test_zeroed_disk_of_a_full_cluster_of_format_1_is_rebuilt(cluster):
    extract_archive(cluster, FULL_FORMAT_1_IMAGE_PATH, FULL_FORMAT_1_IMAGE_SHA256)
    zero_file(cluster.directory / "disk/block-server-1.img")
    cluster.up(nodes=1, address_generation=1)
    cluster.terminate("node-0")
    assert "bytes of data: clean" in capture_output("fsck", cluster.config_path, timeout=30)

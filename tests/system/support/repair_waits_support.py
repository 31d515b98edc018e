"""Helpers that test_repair_waits.py shares with other test modules."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
from damage_support import DATA_OFFSET, SECTOR_SIZE, get_report
from disk_format_support import FULL_FORMAT_1_IMAGE_PATH, FULL_FORMAT_1_IMAGE_SHA256, extract_archive
from harness import MIB, make_command, open_descriptor, wait_until, zero_file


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
    wait_until(lambda: "metadata are damaged" in " ".join(get_report(cluster)["problems"]), timeout=10)


@pytest.fixture
def cluster(make_cluster):
    """A cluster that the test starts. A clean stop would need the repair."""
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


def start_full_cluster_with_zeroed_disk(cluster):
    """Starts a full cluster of format 1, without a node. The shards of block-server-1 do not fit on it."""
    extract_archive(cluster, FULL_FORMAT_1_IMAGE_PATH, FULL_FORMAT_1_IMAGE_SHA256)
    zero_file(cluster.directory / "disk/block-server-1.img")
    cluster.up(nodes=1, address_generation=1)
    cluster.terminate("node-0")

"""Unreadable sectors, hung and slow disks, crash loops, and restarts without verification."""

import contextlib
import json
import random
import shutil
import threading
import time

import pytest
from fault_support import get_expelled_nodes
from faulty_disk import SECTOR_SIZE, attach_faulty_disk, compile_faulty_disk
from file_layout import DIRECT_SHARD_WRITES, list_regions, read_sectors, write_full_stripes
from harness import KIB, MIB, run_gyrefs, wait_until
from metrics_support import METRICS_PORT, get_endpoints, send_request

CONTENTS = random.Random(1).randbytes(6 * MIB)
BLOCK_SERVERS = [f"block-server-{index}" for index in range(3)]
SMALL_CLUSTER = {"nodes": 2, "block_servers": 3, "managers": 1, "disk_size": "64MiB"}
UNCACHED = {"block_server_cache_size": 0, "data_cache_size": 0, **DIRECT_SHARD_WRITES}
FIRST_LOG_SECTOR = 4


@pytest.fixture(scope="module")
def faulty_disk_program(tmp_path_factory):
    return compile_faulty_disk(tmp_path_factory.mktemp("programs"))


@pytest.fixture
def attach_faults(make_cluster, faulty_disk_program):
    """Returns a function that gives the Faults of a server's disk. They end before the cluster's fsck."""
    with contextlib.ExitStack() as stack:
        def attach_to_server(cluster, name):
            faults = stack.enter_context(attach_faulty_disk(cluster, name, faulty_disk_program))
            wait_until_healthy(cluster)
            return faults

        yield attach_to_server


def get_status(cluster):
    return json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)


def get_disk(cluster, name):
    return next(disk for disk in get_status(cluster)["disks"] if disk["name"] == name)


def wait_until_healthy(cluster):
    wait_until(lambda: get_status(cluster)["health"] == "healthy")


def get_metric(cluster, process_name, metric_name, label=""):
    """Returns the sum of the samples whose line contains `label`."""
    lines = send_request(get_endpoints(cluster)[process_name], "/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines
               if line.startswith(f"gyrefs_{metric_name}{{") and label in line)


def run_scrub(cluster):
    return json.loads(run_gyrefs("scrub", cluster.config_path, "--json").stdout)


def restart_writer(cluster):
    """Returns when the regions of node-0 are closed, and its metadata is checkpointed."""
    cluster.terminate("node-0")
    cluster.start("node-0")
    wait_until_healthy(cluster)


def store_file(cluster, name="file"):
    (cluster.mounts[0] / name).write_bytes(CONTENTS)
    restart_writer(cluster)


def store_file_on_every_disk(cluster):
    """Returns the regions of the file."""
    write_full_stripes(cluster, "file", CONTENTS)
    restart_writer(cluster)
    return list_regions(cluster.mounts[0] / "file")


@pytest.mark.sanitizer
def test_scrub_rewrites_unreadable_sectors_in_every_structure(make_cluster, attach_faults):
    cluster = make_cluster(**SMALL_CLUSTER, **UNCACHED)
    faults = attach_faults(cluster, "block-server-0")
    regions = store_file_on_every_disk(cluster)
    data_sectors = list(read_sectors(cluster.get_disk_path("block-server-0"), regions))[10:500:100]
    faults.set_unreadable_sectors([*range(FIRST_LOG_SECTOR + 2), *data_sectors])
    report = run_scrub(cluster)
    assert report["repaired_sector_count"] == 5 and report["incomplete_region_count"] == 0
    wait_until(lambda: faults.list_unreadable_sectors() == [])
    wait_until_healthy(cluster)
    assert "is unreadable" in cluster.read_logs()["block-server-0"]

    cluster.kill("block-server-1")
    assert (cluster.mounts[1] / "file").read_bytes() == CONTENTS
    cluster.start("block-server-1")


def test_read_repairs_an_unreadable_sector(make_cluster, attach_faults):
    cluster = make_cluster(**SMALL_CLUSTER, **UNCACHED, metrics_port=METRICS_PORT)
    disk_faults = {name: attach_faults(cluster, name) for name in BLOCK_SERVERS}
    regions = store_file_on_every_disk(cluster)
    [(name, sector)] = [(name, sector) for name in BLOCK_SERVERS
                        for sector, contents in read_sectors(cluster.get_disk_path(name), regions).items()
                        if CONTENTS[3 * MIB + 100:3 * MIB + 116] in contents]
    disk_faults[name].set_unreadable_sectors([sector])

    # A hedged read can finish without the shard, so one read need not detect the error.
    def read_file_and_check_repair():
        assert (cluster.mounts[1] / "file").read_bytes() == CONTENTS
        return disk_faults[name].list_unreadable_sectors() == []

    wait_until(read_file_and_check_repair)
    assert get_metric(cluster, name, "media_error_total") > 0
    wait_until_healthy(cluster)


def test_block_server_starts_with_unreadable_sectors(make_cluster, attach_faults):
    cluster = make_cluster(**SMALL_CLUSTER)
    faults = attach_faults(cluster, "block-server-0")
    store_file(cluster)
    # A superblock, an anchor, and unused space of the log.
    for sectors in [3, 1, FIRST_LOG_SECTOR + 500], [0, 2]:
        cluster.kill("block-server-0")
        faults.set_unreadable_sectors(sectors)
        cluster.start("block-server-0")
        wait_until_healthy(cluster)
        assert faults.list_unreadable_sectors() == []
    assert (cluster.mounts[1] / "file").read_bytes() == CONTENTS


@pytest.mark.sanitizer
def test_transient_read_errors_on_all_replicas_lose_no_metadata(make_cluster, attach_faults):
    cluster = make_cluster(**SMALL_CLUSTER)
    disk_faults = [attach_faults(cluster, name) for name in BLOCK_SERVERS]
    store_file(cluster)

    def end_read_errors():
        try:
            wait_until(lambda: all(faults.failed_read_count >= 8 for faults in disk_faults))
        finally:
            for faults in disk_faults:
                faults.clear_faults()

    for faults in disk_faults:
        faults.fails_all_reads = 1
    thread = threading.Thread(target=end_read_errors)
    thread.start()
    assert (cluster.mounts[1] / "file").read_bytes() == CONTENTS
    thread.join()
    assert not any("corrupt" in log for log in cluster.read_logs().values())


def test_cluster_starts_with_a_corrupt_obsolete_batch_on_every_disk(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER)
    store_file(cluster)
    cluster.down()
    # The first batch has the initial fence table and replica state, which later records have replaced.
    for name in BLOCK_SERVERS:
        with cluster.get_disk_path(name).open("r+b") as disk:
            disk.seek(FIRST_LOG_SECTOR * SECTOR_SIZE)
            disk.write(b"overwritten header")
    cluster.up()
    wait_until_healthy(cluster)
    assert all("has all live records" in cluster.read_logs()[name] for name in BLOCK_SERVERS)
    assert (cluster.mounts[1] / "file").read_bytes() == CONTENTS


def exchange_writes(cluster, round_count):
    """Node 0 writes a file, and node 1 reads each write."""
    writer_path, reader_path = cluster.get_paths("shared")
    for index in range(round_count):
        contents = CONTENTS[index:index + (8 * KIB if index % 2 == 0 else 200 * KIB)]
        writer_path.write_bytes(contents)
        assert reader_path.read_bytes() == contents


# A durable write takes twice latency_ms. Concurrent ones can make the disk hung, which it stays above 2.5 s.
@pytest.mark.parametrize(("latency_ms", "state"), [(1050, "slow"), (12_000, "hung")])
def test_two_disks_with_a_high_latency_expel_no_node(make_cluster, attach_faults, latency_ms, state):
    cluster = make_cluster(nodes=2, managers=1, disk_size="64MiB", metrics_port=METRICS_PORT)
    disk_faults = {name: attach_faults(cluster, name) for name in BLOCK_SERVERS[:2]}
    exchange_writes(cluster, 2)
    for faults in disk_faults.values():
        faults.latency_ms = latency_ms
    exchange_writes(cluster, 10)
    wait_until(lambda: all(get_disk(cluster, name)["state"] == state for name in disk_faults))
    wait_until(lambda: get_metric(cluster, "manager-0", "disk_state", f'state="{state}"') == 2)
    exchange_writes(cluster, 10)
    for faults in disk_faults.values():
        faults.clear_faults()
    wait_until_healthy(cluster)
    assert get_expelled_nodes(cluster) == set()


def test_hung_disk_and_server_in_a_crash_loop_are_rebuilt_elsewhere(make_cluster, attach_faults):
    cluster = make_cluster(nodes=2, block_servers=8, managers=1, disk_size="64MiB", **UNCACHED)
    faults = attach_faults(cluster, "block-server-0")
    for index in range(3):
        store_file(cluster, f"file-{index}")
    failing_names = BLOCK_SERVERS[:2]
    assert all(get_disk(cluster, name)["used_bytes"] > 0 for name in failing_names)
    faults.latency_ms = 3_600_000

    def restart_server_and_check_rebuild():
        cluster.restart("block-server-1")
        time.sleep(2)
        return all(get_disk(cluster, name)["used_bytes"] == 0 for name in failing_names)

    wait_until(restart_server_and_check_rebuild, timeout=180)
    assert get_disk(cluster, "block-server-0")["state"] == "hung"
    wait_until(lambda: get_disk(cluster, "block-server-1")["state"] == "unstable")
    assert all((cluster.mounts[1] / f"file-{index}").read_bytes() == CONTENTS for index in range(3))


@pytest.mark.sanitizer
def test_restart_reads_no_data_and_a_rollback_is_repaired(make_cluster, tmp_path):
    cluster = make_cluster(**SMALL_CLUSTER, **UNCACHED, metrics_port=METRICS_PORT)
    disk_path = cluster.get_disk_path("block-server-0")
    cluster.terminate("block-server-0")
    shutil.copyfile(disk_path, tmp_path / "snapshot")
    cluster.start("block-server-0")
    wait_until_healthy(cluster)
    shard_count = len(BLOCK_SERVERS) * len(store_file_on_every_disk(cluster))
    wait_until(lambda: get_metric(cluster, "manager-0", "confirmed_shard_total") >= shard_count)

    for stop in cluster.terminate, cluster.kill:
        stop("block-server-0")
        cluster.start("block-server-0")
        wait_until_healthy(cluster)
        assert get_metric(cluster, "block-server-0", "data_area_read_bytes_total") == 0

    cluster.kill("block-server-0")
    shutil.copyfile(tmp_path / "snapshot", disk_path)
    cluster.start("block-server-0")
    wait_until(lambda: get_status(cluster)["repair"]["repaired_bytes"] >= len(CONTENTS) // 2)
    wait_until_healthy(cluster)
    cluster.kill("block-server-1")
    assert (cluster.mounts[1] / "file").read_bytes() == CONTENTS
    cluster.start("block-server-1")

"""The invalidation of a page cache that is large, or that many processes use meanwhile."""

import contextlib
import json
import mmap
import os
import random
import re
import signal
import time
from pathlib import Path

from harness import MIB, open_descriptor, wait_until
from metrics_support import METRICS_PORT, get_endpoints, send_request
from page_readers import PageReader
from process_control import stop_process_group

SETTINGS = {"nodes": 2, "managers": 1, "block_servers": 3, "lease_duration": "2s",
            "metrics_port": METRICS_PORT}
# Four leases.
MAX_INVALIDATION_SECONDS = 8


def create_sparse_file(cluster, size):
    """A hole needs no disk space, and its pages are cached like any others."""
    with open(cluster.mounts[1] / "terrain", "wb") as file:
        file.truncate(size)
    return cluster.mounts[0] / "terrain"


def map_file(descriptor):
    return mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)


def get_invalidation_seconds(cluster):
    _, metrics = send_request(get_endpoints(cluster)["node-0"], "/metrics")
    return float(re.search(r"^gyrefs_invalidation_time_seconds\S* (\S+)", metrics, re.MULTILINE)[1])


def get_counter(cluster, name):
    """A child process would wait for the lease when it closes the inherited descriptors."""
    return json.loads(os.getxattr(cluster.mounts[0], "system.gyrefs.statistics")).get(name, 0)


def test_remote_write_waits_for_the_invalidation_time_of_a_silent_node(make_cluster):
    cluster = make_cluster(**SETTINGS)
    path = create_sparse_file(cluster, 1536 * MIB)
    assert get_invalidation_seconds(cluster) == 0
    with contextlib.ExitStack() as stack:
        # The mappings share one handle, as those of child processes do.
        descriptor = stack.enter_context(open_descriptor(path, os.O_RDONLY))
        mappings = [stack.enter_context(map_file(descriptor)) for _ in range(900)]
        assert mappings[0].find(b"x") == -1
        wait_until(lambda: get_counter(cluster, "page_eviction_count"))
        wait_until(lambda: get_invalidation_seconds(cluster) == MAX_INVALIDATION_SECONDS)
        start_time = time.monotonic()
        with stop_process_group(cluster.pids["node-0"]):
            with open_descriptor(cluster.mounts[1] / "terrain") as writer:
                os.pwrite(writer, b"new", 1023 * MIB)
            assert time.monotonic() - start_time > MAX_INVALIDATION_SECONDS
        assert mappings[0][1023 * MIB:1023 * MIB + 3] == b"new"
    wait_until(lambda: get_invalidation_seconds(cluster) == 0)


def read_random_bytes(mapping, seed):
    random.seed(seed)
    while mapping[random.randrange(len(mapping))] == 0:
        time.sleep(random.uniform(0, 0.05))


def test_late_renewal_ends_none_of_many_processes_that_read_a_mapping(make_cluster):
    cluster = make_cluster(**SETTINGS)
    path = create_sparse_file(cluster, 512 * MIB)
    process_ids = []
    with open_descriptor(path, os.O_RDONLY) as descriptor, map_file(descriptor) as mapping:
        assert mapping.find(b"x") == -1
        try:
            for rank in range(128):
                if (process_id := os.fork()) == 0:
                    try:
                        read_random_bytes(mapping, rank)
                    finally:
                        os._exit(1)
                process_ids.append(process_id)
            cluster.pause("manager-0")
            wait_until(lambda: get_counter(cluster, "lease_end_invalidation_count"))
            cluster.resume("manager-0")
            assert mapping[0] == 0
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGKILL)
            statuses = [os.waitpid(process_id, 0)[1] for process_id in process_ids]
    assert list(map(os.waitstatus_to_exitcode, statuses)) == [-signal.SIGKILL] * len(process_ids)


def test_read_ahead_of_several_requests_blocks_no_invalidation(make_cluster):
    cluster = make_cluster(**SETTINGS, fuse_request_size="128KiB")
    device = cluster.mounts[0].stat().st_dev
    Path(f"/sys/class/bdi/{os.major(device)}:{os.minor(device)}/read_ahead_kb").write_text("512")
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"old".ljust(MIB) * 4)
    with PageReader(path) as blocked_reader, PageReader(path) as observer:
        assert observer.run("mapping", 3 * MIB) == "old"
        with stop_process_group(cluster.pids["node-0"]):
            blocked_reader.start("mapping", MIB)
            wait_until(lambda: observer.run("residency", 3 * MIB) == "absent")
        assert blocked_reader.get_result() == "old"

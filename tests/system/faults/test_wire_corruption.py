"""Bits that change between the processes change no result, and are counted and logged."""

import json
import os
import random

import pytest
import wire_corruption_support
from corrupting_proxy import MARKER
from harness import KIB, MIB, open_descriptor, run_concurrently, run_gyrefs, wait_until
from wire_corruption_support import count_log_lines

cluster = wire_corruption_support.cluster
proxy = wire_corruption_support.proxy


def append_record(path, record):
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT) as descriptor:
        assert os.write(descriptor, record) == len(record)


def assert_no_sector_was_repaired(cluster):
    run_gyrefs("scrub", cluster.config_path)
    status = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)
    assert status["repair"]["repaired_bytes"] == 0


@pytest.mark.parametrize("size", [len(MARKER), 20 * KIB, 2 * MIB])
def test_corrupt_request_is_not_stored(cluster, proxy, size):
    paths = cluster.get_paths("file")
    paths[0].touch()
    record = MARKER.ljust(size, b".")
    proxy.marker_flip_count.value = 1
    append_record(paths[1], record)
    assert proxy.marker_flip_count.value == 0
    assert paths[2].read_bytes() == record
    wait_until(lambda: count_log_lines(cluster, "frame is wrong") == 1)
    assert_no_sector_was_repaired(cluster)


def test_corrupt_read_reply_is_not_disk_damage(cluster, proxy):
    paths = cluster.get_paths("file")
    contents = MARKER.ljust(4 * KIB, b".") * 256
    paths[0].write_bytes(contents)

    # A hedged read can finish without the corrupt shard, so one read need not detect it.
    def read_and_check_detection():
        previous_count = cluster.get_stats(1).get("rpc_corrupt_frames", 0)
        proxy.marker_flip_count.value = 1
        assert paths[1].read_bytes() == contents
        return cluster.get_stats(1).get("rpc_corrupt_frames", 0) > previous_count

    # Block servers send a range without a copy from its fourth read on.
    for _ in range(6):
        wait_until(read_and_check_detection)
    assert count_log_lines(cluster, "authentication code of a frame is wrong") > 0
    assert_no_sector_was_repaired(cluster)


def test_random_bit_flips_under_load(cluster, proxy):
    record_size = 100

    def run_client(index):
        generator = random.Random(index)
        records = []
        while len(records) < 30 or count_log_lines(cluster, "frame") < 10:
            paths = cluster.get_paths(f"file-{index}-{len(records) % 4}")
            contents = generator.randbytes(generator.choice([100, 20 * KIB, MIB]))
            paths[index].write_bytes(contents)
            assert paths[index - 1].read_bytes() == contents
            records.append(bytes([index]) + generator.randbytes(record_size - 1))
            append_record(cluster.mounts[index] / "log", records[-1])
        return records

    proxy.flip_probability.value = 0.005
    records_by_client = run_concurrently([lambda index=index: run_client(index) for index in range(3)])
    proxy.flip_probability.value = 0
    log = (cluster.mounts[0] / "log").read_bytes()
    stored_records = [log[offset:offset + record_size] for offset in range(0, len(log), record_size)]
    assert sorted(stored_records, key=lambda record: record[0]) == sum(records_by_client, [])
    assert_no_sector_was_repaired(cluster)

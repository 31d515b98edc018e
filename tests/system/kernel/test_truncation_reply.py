"""Page-cache reads that arrive between the reply to a local truncation and its effect in the kernel."""

import os
import threading
import uuid

import pytest
from delayed_processes import occupy_processor, run_delayed_process
from harness import open_descriptor, run_concurrently

ROUND_COUNT = 20
# Below the limit of 65,000, at which link fails with EMLINK.
MAX_LINK_COUNT = 30_000
APPEND_COUNT = 300
TRUNCATED_SIZE = 10
FINAL_CONTENTS = b"a" * 8 + b"PPPP"


def splice_then_read(descriptor, truncation_finished):
    """The pipe refers to the cached page, so it shows what the truncation does to that page afterwards."""
    read_end, write_end = os.pipe()
    try:
        size = os.splice(descriptor, write_end, 64, offset_src=0)
        truncation_finished.wait()
        return os.read(read_end, size)
    finally:
        os.close(read_end)
        os.close(write_end)


def race_truncation(local, remote, processor):
    """Returns what a splice gets that starts while another node writes across the truncated end."""
    truncation_finished = threading.Event()
    with run_delayed_process(processor, os.ftruncate, local, TRUNCATED_SIZE) as truncation:
        while os.fstat(remote).st_size != TRUNCATED_SIZE:
            assert truncation.exitcode in (None, 0)

        def finish_truncation():
            truncation.join()
            truncation_finished.set()

        return run_concurrently([lambda: os.pwrite(remote, b"PPPP", 8),
                                 lambda: splice_then_read(local, truncation_finished), finish_truncation])[1]


def test_local_truncation_zeroes_no_later_write(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3)
    with occupy_processor() as processor:
        for index in range(ROUND_COUNT):
            local_path, remote_path = cluster.get_paths(f"file-{index}")
            local_path.write_bytes(b"a" * 30)
            with (open_descriptor(local_path, os.O_RDWR) as local,
                  open_descriptor(remote_path, os.O_RDWR) as remote):
                data = race_truncation(local, remote, processor)
            assert b"P" not in data or FINAL_CONTENTS.startswith(data)
            assert local_path.read_bytes() == FINAL_CONTENTS


@pytest.mark.parametrize("operation", ["fstat", "stat", "utime", "link"])
def test_reply_that_overtakes_an_announcement_zeroes_no_later_append(make_cluster, operation):
    """The kernel treats each reply that changes its size like a truncation. With two appending nodes,
    the file also grows while the daemon raises the size for that reply."""
    cluster = make_cluster(nodes=3, managers=1, block_servers=3)
    local_path, remote_path, other_remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"a")

    def splice_file():
        read_end, write_end = os.pipe()
        with open(read_end, "rb", buffering=0) as output, open(write_end, "wb"):
            size = os.splice(reader, write_end, 4096, offset_src=0)
            os.fstat(reader)
            assert output.read(size) == b"a" * size

    def append_bytes(writer):
        for _ in range(APPEND_COUNT):
            os.write(writer, b"a")

    link_paths = []

    def add_link():
        path = local_path.with_name(uuid.uuid4().hex)
        os.link(local_path, path)
        link_paths.append(path)
        if len(link_paths) > MAX_LINK_COUNT:
            link_paths.pop().unlink()

    operations = {"fstat": lambda: os.fstat(reader), "stat": local_path.stat,
                  "utime": lambda: os.utime(reader), "link": add_link}
    with (open_descriptor(local_path, os.O_RDONLY) as reader,
          open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer,
          open_descriptor(other_remote_path, os.O_WRONLY | os.O_APPEND) as other_writer):
        run_concurrently([lambda: append_bytes(writer), lambda: append_bytes(other_writer)],
                         background=[splice_file, operations[operation]] * 2)

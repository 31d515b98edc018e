"""Page-cache reads that arrive between the reply to a local truncation and its effect in the kernel."""

import contextlib
import errno
import multiprocessing
import os
import threading

import pytest
from harness import open_descriptor, run_concurrently

ROUND_COUNT = 20
APPEND_COUNT = 500
TRUNCATED_SIZE = 10
FINAL_CONTENTS = b"a" * 8 + b"PPPP"


def occupy_processor(processor):
    os.sched_setaffinity(0, {processor})
    while True:
        pass


def truncate_with_low_priority(descriptor, processor):
    os.sched_setaffinity(0, {processor})
    os.nice(15)
    os.ftruncate(descriptor, TRUNCATED_SIZE)


@contextlib.contextmanager
def run_process(function, *arguments):
    process = multiprocessing.get_context("fork").Process(target=function, args=arguments)
    process.start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


def splice_then_read(descriptor, truncation_finished):
    """The pipe refers to the cached page, so it shows what the truncation does to that page afterwards."""
    read_end, write_end = os.pipe()
    try:
        size = os.splice(descriptor, write_end, 64, offset_src=0)
        truncation_finished.wait()
        return os.read(read_end, size)
    except OSError as error:
        assert error.errno == errno.EIO
        return b""
    finally:
        os.close(read_end)
        os.close(write_end)


def race_truncation(local, remote, processor):
    """Returns what a splice gets that starts while another node writes across the truncated end."""
    truncation_finished = threading.Event()
    with run_process(truncate_with_low_priority, local, processor) as truncation:
        while os.fstat(remote).st_size != TRUNCATED_SIZE:
            assert truncation.exitcode in (None, 0)

        def finish_truncation():
            truncation.join()
            truncation_finished.set()

        return run_concurrently([lambda: os.pwrite(remote, b"PPPP", 8),
                                 lambda: splice_then_read(local, truncation_finished), finish_truncation])[1]


def test_local_truncation_zeroes_no_later_write(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3)
    processor = max(os.sched_getaffinity(0))
    with run_process(occupy_processor, processor):
        for index in range(ROUND_COUNT):
            local_path, remote_path = cluster.get_paths(f"file-{index}")
            local_path.write_bytes(b"a" * 30)
            with (open_descriptor(local_path, os.O_RDWR) as local,
                  open_descriptor(remote_path, os.O_RDWR) as remote):
                data = race_truncation(local, remote, processor)
            assert b"P" not in data or FINAL_CONTENTS.startswith(data)
            assert local_path.read_bytes() == FINAL_CONTENTS


@pytest.mark.parametrize("uses_path", [False, True], ids=["fstat", "stat"])
def test_stat_that_overtakes_an_announcement_zeroes_no_later_append(make_cluster, uses_path):
    """The kernel treats each reply that changes its size like a truncation."""
    cluster = make_cluster(nodes=2, managers=1, block_servers=3)
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"a")

    def splice_file():
        read_end, write_end = os.pipe()
        with open(read_end, "rb", buffering=0) as output, open(write_end, "wb"):
            size = os.splice(reader, write_end, 4096, offset_src=0)
            os.fstat(reader)
            assert output.read(size) == b"a" * size

    with (open_descriptor(local_path, os.O_RDONLY) as reader,
          open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer):
        run_concurrently([lambda: [os.write(writer, b"a") for _ in range(APPEND_COUNT)]],
                         background=[splice_file, lambda: os.stat(local_path if uses_path else reader)] * 2)

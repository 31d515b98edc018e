"""Helpers that test_mapped_file_changes.py shares with other test modules."""

import contextlib
import faulthandler
import json
import mmap
import multiprocessing
import os

from harness import open_descriptor, run_gyrefs, wait_until


def read_first_byte_repeatedly(path, read_count):
    faulthandler.disable()
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        mapping = mmap.mmap(descriptor, 1, mmap.MAP_PRIVATE, mmap.PROT_READ)
    while mapping[0] == ord("x"):
        read_count.value += 1


@contextlib.contextmanager
def poll_mapping(path):
    """Asserts that a process polls the first byte of `path` from before the block until after it."""
    read_count = multiprocessing.RawValue("Q")
    reader = multiprocessing.get_context("fork").Process(target=read_first_byte_repeatedly,
                                                         args=(path, read_count))

    def wait_for_new_read():
        expected_count = read_count.value + 2
        wait_until(lambda: read_count.value >= expected_count or not reader.is_alive())
        assert reader.is_alive(), f"the reader of {path} has the exit code {reader.exitcode}"

    reader.start()
    try:
        wait_for_new_read()
        yield
        wait_for_new_read()
    finally:
        reader.kill()
        reader.join()


def count_zeroing_timeouts(mount):
    return json.loads(run_gyrefs("stats", mount, "--json").stdout).get("page_zeroing_timeout_count", 0)

"""Helpers that test_short_reads.py shares with other test modules."""

import ctypes
import os

from harness import open_descriptor
from system_calls import submit_io_uring


def read_with_io_uring(descriptor, buffer, offset):
    return submit_io_uring(False, descriptor, buffer, len(buffer), offset)


def check_read_at_the_previous_end(path, read_data, first_size=4096, second_size=3996):
    with open_descriptor(path) as descriptor:
        os.pwrite(descriptor, b"a" * 100, 0)
        for _ in range(3):
            assert read_data(descriptor, ctypes.create_string_buffer(first_size), 0) == 100
        os.pwrite(descriptor, b"b" * 150, 0)
        for _ in range(3):
            buffer = ctypes.create_string_buffer(second_size)
            assert read_data(descriptor, buffer, 100) == 50
            assert buffer.value == b"b" * 50

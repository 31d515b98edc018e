"""Helpers that test_size_publication.py shares with other test modules."""

import ctypes
import os

from harness import KIB, open_descriptor

BLOCK_SIZE = 4 * KIB


def read_asynchronously(submit, descriptor, offset):
    buffer = ctypes.create_string_buffer(BLOCK_SIZE)
    count = submit(False, descriptor, buffer, BLOCK_SIZE, offset)
    assert count >= 0, os.strerror(-count)
    return buffer[:count]


def read_through_pipe(transfer):
    read_end, write_end = os.pipe()
    with open(read_end, "rb") as output:
        with open(write_end, "wb"):
            transfer(write_end)
        return output.read()


def read_with_sendfile(descriptor, offset):
    return read_through_pipe(lambda pipe: os.sendfile(pipe, descriptor, offset, BLOCK_SIZE))


def read_with_copy_file_range(descriptor, offset, target_path):
    with open_descriptor(target_path, os.O_RDWR | os.O_CREAT | os.O_TRUNC) as target:
        os.copy_file_range(descriptor, target, BLOCK_SIZE, offset, 0)
        return os.pread(target, BLOCK_SIZE, 0)

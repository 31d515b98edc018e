"""Helpers that test_file_handles.py shares with other test modules."""

import ctypes

from system_calls import AT_FDCWD, LIBC

MAX_HANDLE_SIZE = 128
# handle_bytes and handle_type of struct file_handle.
HANDLE_HEADER_SIZE = 8


def get_handle(path):
    handle = ctypes.create_string_buffer(bytes(ctypes.c_uint(MAX_HANDLE_SIZE)),
                                         HANDLE_HEADER_SIZE + MAX_HANDLE_SIZE)
    assert LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle

"""Usage: page_reader.py FILE. Maps FILE privately, and answers each line "OPERATION OFFSET" with one line.

A page fault can block or end the process, so the tests cannot do this themselves.
"""

import ctypes
import errno
import mmap
import os
import sys

READ_SIZE = 3

descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE)
address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))


def read_mapping(offset):
    return mapping[offset:offset + READ_SIZE].decode()


def read_with_sendfile(offset):
    with open(os.memfd_create("output"), "rb", buffering=0) as output:
        size = os.sendfile(output.fileno(), descriptor, offset, READ_SIZE)
        return os.pread(output.fileno(), size, 0).decode()


def get_residency(offset):
    flags = ctypes.c_ubyte()
    assert ctypes.CDLL(None).mincore(ctypes.c_void_p(address + offset), 1, ctypes.byref(flags)) == 0
    return "cached" if flags.value & 1 else "absent"


OPERATIONS = {"mapping": read_mapping, "sendfile": read_with_sendfile, "residency": get_residency}

print("ready", flush=True)
for line in sys.stdin:
    operation, argument = line.split()
    try:
        print(OPERATIONS[operation](int(argument)) or "EOF", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)

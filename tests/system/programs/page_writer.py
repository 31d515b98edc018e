"""Usage: page_writer.py FILE. Like page_reader.py, with a writable shared mapping and other operations."""

import errno
import mmap
import os
import sys

VALUE = b"map"

mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)


def store_value(offset):
    mapping[offset:offset + len(VALUE)] = VALUE


def store_in_all_pages(offset):
    for page_offset in range(offset, len(mapping), mmap.PAGESIZE):
        store_value(page_offset)


OPERATIONS = {"load": lambda offset: mapping[offset:offset + len(VALUE)].decode(), "store": store_value,
              "fill": store_in_all_pages, "msync": lambda _: mapping.flush()}

print("ready", flush=True)
for line in sys.stdin:
    operation, argument = line.split()
    try:
        print(OPERATIONS[operation](int(argument)) or "done", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)

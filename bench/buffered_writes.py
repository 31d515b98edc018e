#!/usr/bin/env python3
"""Measure the rate of one writer in DIRECTORY, verify the files, and print one JSON line in MB/s.

Each rate includes the final fsync. Run it in a durable and in a buffered directory, on a mount with
a write_buffer_size.
"""

import argparse
import json
import os
import random
import time
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20


def measure_rate(path: Path, block_size: int, block_count: int, flags: int, reads_first: bool) -> float:
    """With reads_first, each block is read before it is written, as libnetcdf does."""
    generator = random.Random(block_size)
    blocks = [generator.randbytes(block_size) for _ in range(7)]
    descriptor = os.open(path, flags | os.O_CREAT | os.O_EXCL)
    try:
        start_time = time.monotonic()
        for index in range(block_count):
            if reads_first:
                os.pread(descriptor, block_size, index * block_size)
            os.write(descriptor, blocks[index % len(blocks)])
        os.fsync(descriptor)
        seconds = time.monotonic() - start_time
        with open(path, "rb") as file:
            for index in range(block_count):
                if file.read(block_size) != blocks[index % len(blocks)]:
                    raise SystemExit(f"block {index} of {path} differs from the written one")
    finally:
        os.close(descriptor)
        path.unlink()
    return round(block_size * block_count / seconds / 1e6, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    directory = parser.parse_args().directory
    workloads = {
        "append_64_bytes": (64, 5000, os.O_WRONLY | os.O_APPEND, False),
        "write_8_kib": (8 * KIB, 5000, os.O_WRONLY, False),
        "read_and_write_8_kib": (8 * KIB, 5000, os.O_RDWR, True),
        "write_128_kib": (128 * KIB, 2000, os.O_WRONLY, False),
        "write_4_mib": (4 * MIB, 256, os.O_WRONLY, False),
    }
    print(json.dumps({name: measure_rate(directory / name, *shape) for name, shape in workloads.items()}))


if __name__ == "__main__":
    main()

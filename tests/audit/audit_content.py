"""File contents in which every byte identifies its write, its file and its position."""

import functools
import itertools
import random
import struct
import zlib

from audit_history import CORRUPT_VALUE, INITIAL_VALUE

MIB = 1 << 20
POOL = random.Random(0).randbytes(4 * MIB)
HEADER = struct.Struct("<QII")
# The segment count and the largest segment size, by the prefix of the file name.
LAYOUTS = {"small": (48, 3000), "large": (40, 2 * MIB), "checkpoint": (96, 300_000),
           "fragmented": (12_000, 20_000), "huge": (200, 2 * MIB)}
# The files "ring-*" have equal segments, after a first one that makes their offsets unaligned.
RING_SEGMENT_SIZE = 32 << 10
RING_SEGMENT_SIZES = [1000, *[RING_SEGMENT_SIZE] * 100]
ARCHIVE_PIECE_COUNT = 8
# File data that starts like the filler of a widened region must be returned unchanged.
FILLER_PREFIX = b"GyreFS filler 01"


def make_record(file: str, index: int, write_id: int, size: int) -> bytes:
    checksum = zlib.crc32(f"{file} {index} {write_id}".encode())
    offset = checksum % (2 * MIB)
    return HEADER.pack(write_id, size, checksum) + POOL[offset:offset + size - HEADER.size]


def decode_record(file: str, index: int, data: bytes) -> int:
    """Returns the id of the write that produced all of `data`."""
    if data == bytes(len(data)):
        return INITIAL_VALUE
    write_id = int.from_bytes(data[:8], "little")
    return write_id if data == make_record(file, index, write_id, len(data)) else CORRUPT_VALUE


def decode_log(file: str, data: bytes) -> list[int]:
    """Returns the ids of consecutive records. A partial or wrong record ends the list as CORRUPT_VALUE."""
    write_ids: list[int] = []
    offset = 0
    while offset < len(data):
        size = int.from_bytes(data[offset + 8:offset + 12], "little")
        if not HEADER.size <= size <= len(data) - offset:
            return [*write_ids, CORRUPT_VALUE]
        write_ids.append(decode_record(file, 0, data[offset:offset + size]))
        offset += size
    return write_ids


def make_archive(file: str, write_id: int) -> list[bytes]:
    """Returns the consecutive pieces of a file that no call changes once it has its name."""
    generator = random.Random(write_id)
    pieces = [make_record(file, index, write_id, generator.randrange(HEADER.size, MIB))
              for index in range(ARCHIVE_PIECE_COUNT)]
    return [*pieces[:-1], FILLER_PREFIX + pieces[-1]]


def decode_archive(file: str, data: bytes) -> int:
    write_id = int.from_bytes(data[:8], "little")
    return write_id if not data or data == b"".join(make_archive(file, write_id)) else CORRUPT_VALUE


def draw_size(generator: random.Random, maximum: int) -> int:
    """Returns a log-uniform record size, so that inline, logged and erasure-coded writes all occur."""
    return int(HEADER.size * (maximum / HEADER.size) ** generator.random())


@functools.cache
def get_boundaries(file: str) -> list[int]:
    """Returns the unaligned offsets that divide `file` into segments. Calls cover whole segments."""
    if file.startswith("ring"):
        return [0, *itertools.accumulate(RING_SEGMENT_SIZES)]
    segment_count, maximum = LAYOUTS[file.split("-")[0]]
    generator = random.Random(file)
    sizes = (max(draw_size(generator, maximum), draw_size(generator, maximum)) for _ in range(segment_count))
    return [0, *itertools.accumulate(sizes)]

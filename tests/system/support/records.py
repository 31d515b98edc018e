"""Self-describing records of any size, for tests of concurrent appends."""

import random
import struct

HEADER = struct.Struct("<BII")


def make_record(writer, sequence_number, payload_size):
    payload = random.Random(f"{writer} {sequence_number}").randbytes(payload_size)
    return HEADER.pack(writer, sequence_number, payload_size) + payload


def count_records(data, writer_count, separator=None):
    """Checks that each writer's records are whole, unique and in order, and returns their counts.

    The byte `separator` may appear between records.
    """
    counts = [0] * writer_count
    offset = 0
    while offset < len(data):
        if data[offset:offset + 1] == separator:
            offset += 1
            continue
        writer, sequence_number, payload_size = HEADER.unpack_from(data, offset)
        assert writer < writer_count and sequence_number == counts[writer], f"wrong header at offset {offset}"
        assert offset + HEADER.size + payload_size <= len(data), f"partial record at offset {offset}"
        expected = make_record(writer, sequence_number, payload_size)
        is_whole = data[offset:offset + len(expected)] == expected
        assert is_whole, f"damaged record at offset {offset}"
        counts[writer] += 1
        offset += len(expected)
    return counts

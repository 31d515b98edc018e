"""Helpers that test_damage.py shares with other test modules."""

import json
import struct

from harness import MIB, run_gyrefs, wait_until

SECTOR_SIZE = 4096
# Of the 64 MiB disks. The layout is in docs/internals/block-servers.md.
ANCHOR_OFFSET = SECTOR_SIZE
LOG_OFFSET = 4 * SECTOR_SIZE
DATA_OFFSET = 8 * MIB
BATCH_HEADER_SIZE = 20
RECORD_HEADER = struct.Struct("<BBIQQQQI")
PUT_RECORD = 1
OBJECT_SPACE = 4


def list_object_blocks(disk):
    """Yields the inode, the block index, the offset of the value, and the begin and end of the batch."""
    begin = LOG_OFFSET
    while disk[begin:begin + 8] == disk[ANCHOR_OFFSET:ANCHOR_OFFSET + 8]:
        size = struct.unpack_from("<I", disk, begin + 16)[0]
        end = begin + -(-(size + 4) // SECTOR_SIZE) * SECTOR_SIZE
        offset = begin + BATCH_HEADER_SIZE
        while offset < begin + size:
            record_type, key_space, _, owner, index, *_, value_size = RECORD_HEADER.unpack_from(disk, offset)
            offset += RECORD_HEADER.size
            if record_type == PUT_RECORD and key_space == OBJECT_SPACE:
                yield owner, index, offset, begin, end
            offset += value_size
        begin = end


def get_report(cluster):
    return json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)


def stop_without_logs(cluster):
    """Stops the cluster once the logs of its nodes are deleted, because a replay would restore blocks."""
    for name in [name for name in cluster.pids if name.startswith("node")]:
        cluster.terminate(name)
    wait_until(lambda: all(member["role"] == "manager" for member in get_report(cluster)["members"]))
    cluster.down()

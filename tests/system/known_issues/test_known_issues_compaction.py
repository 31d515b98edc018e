"""Open bugs of the compaction of regions. Each test asserts the promised result."""

import os
import random

from harness import MIB, open_descriptor, wait_until
from known_issue_support import mark_known_issue
from system_calls import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range


def get_free_bytes(mount):
    status = os.statvfs(mount)
    return status.f_bfree * status.f_frsize


@mark_known_issue("the list of the live ranges of a region exceeds PackedRanges::kMaxEncodedSize")
def test_region_with_many_unaligned_dead_ranges_is_compacted(make_cluster):
    """Holes make dead ranges as overwrites do. These are short, because small disks have small regions."""
    mount = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="512MiB").mounts[0]
    size, offset, generator = 28 * MIB, 0, random.Random(0)
    initial_free_bytes = get_free_bytes(mount)
    # The node sizes its regions by its write rate.
    (mount / "warmup").write_bytes(bytes(128 * MIB))
    with open_descriptor(mount / "file") as descriptor:
        os.write(descriptor, bytes(size))
        (mount / "warmup").unlink()
        while offset < size:
            length = generator.randrange(50, 450)
            allocate_range(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, offset, length)
            offset += length + generator.randrange(50, 450)
    # Half of the bytes are dead, and the compaction starts 30 s after the last change.
    wait_until(lambda: initial_free_bytes - get_free_bytes(mount) <= 1.3 * size / 2, timeout=90)

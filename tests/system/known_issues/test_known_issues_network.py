"""Open bugs on faulty links."""

import random

import pytest
import wire_corruption_support
from corrupting_proxy import MARKER
from harness import KIB

cluster = wire_corruption_support.cluster
proxy = wire_corruption_support.proxy


@pytest.mark.xfail(reason="one flipped bit discards a whole reply", raises=OSError, strict=False)
def test_read_succeeds_with_one_corrupt_sector_in_each_reply(cluster, proxy):
    paths = cluster.get_paths("file")
    generator = random.Random(1)
    contents = b"".join(generator.randbytes(29 * KIB) + MARKER for _ in range(32))
    paths[0].write_bytes(contents)
    proxy.marker_flip_count.value = 1 << 30
    try:
        assert paths[1].read_bytes() == contents
    finally:
        proxy.marker_flip_count.value = 0

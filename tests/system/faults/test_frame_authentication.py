"""A frame that changes between the processes is rejected, although its checksums remain valid."""

import contextlib
import os

import pytest
import wire_corruption_support
from authentication_support import CRC32C_POLYNOMIAL, CRC64_POLYNOMIAL
from corrupting_proxy import MARKER, CorruptingProxy
from harness import KIB, wait_until
from wire_corruption_support import count_log_lines

cluster = wire_corruption_support.cluster

REJECTION_MESSAGE = "the authentication code of a frame is wrong"
SECTOR_CONTENTS = MARKER.ljust(4 * KIB, b".") * 256


@pytest.fixture
def proxy(polynomial):
    # Adding the generator polynomial of a CRC to the bytes leaves that CRC unchanged.
    changed_value = int.from_bytes(MARKER, "little") ^ (polynomial << 1 | 1)
    changed_marker = changed_value.to_bytes(len(MARKER), "little")
    with contextlib.closing(CorruptingProxy(changed_marker)) as proxy:
        yield proxy


@pytest.mark.parametrize("polynomial", [CRC64_POLYNOMIAL])
def test_changed_reply_with_a_valid_checksum_is_rejected(cluster, proxy):
    paths = cluster.get_paths("file")
    paths[0].touch()
    # The open file keeps node-0 its metanode, which answers the other node.
    with paths[0].open("w"):
        os.setxattr(paths[0], "user.name", MARKER)

        # The marker can also pass the proxy in a write of the metanode.
        def read_and_check_rejection():
            proxy.marker_flip_count.value = 1
            assert os.getxattr(paths[1], "user.name") == MARKER
            return count_log_lines(cluster, REJECTION_MESSAGE) > 0

        wait_until(read_and_check_rejection)


@pytest.mark.parametrize("polynomial", [CRC32C_POLYNOMIAL])
def test_changed_sector_with_a_valid_checksum_is_not_stored(cluster, proxy):
    paths = cluster.get_paths("file")
    proxy.marker_flip_count.value = 1
    paths[0].write_bytes(SECTOR_CONTENTS)
    assert proxy.marker_flip_count.value == 0
    assert paths[1].read_bytes() == SECTOR_CONTENTS
    wait_until(lambda: count_log_lines(cluster, REJECTION_MESSAGE) > 0)


@pytest.mark.parametrize("polynomial", [CRC32C_POLYNOMIAL])
def test_changed_sector_with_a_valid_checksum_is_not_returned(cluster, proxy):
    paths = cluster.get_paths("file")
    paths[0].write_bytes(SECTOR_CONTENTS)

    def read_and_check_rejection():
        proxy.marker_flip_count.value = 1
        assert paths[1].read_bytes() == SECTOR_CONTENTS
        return cluster.get_stats(1).get("rpc_corrupt_frames", 0) > 0

    wait_until(read_and_check_rejection)
    assert count_log_lines(cluster, REJECTION_MESSAGE) > 0

"""copy_file_range within one file, for which the kernel has two node ids or an obsolete size."""

import errno
import os

import pytest
from harness import MIB, open_descriptor
from node_id_modes import look_up_changed_file
from system_calls import expect_error


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def test_copy_between_hard_links_refuses_only_overlapping_ranges(cluster):
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"01234567")
    os.link(remote, remote.with_name("link"))
    with open_descriptor(local) as source, open_descriptor(local.with_name("link")) as target:
        for source_offset, target_offset in [(0, 3), (3, 0), (2, 2)]:
            with expect_error(errno.EINVAL):
                os.copy_file_range(source, target, 4, source_offset, target_offset)
        assert remote.read_bytes() == b"01234567"
        assert os.copy_file_range(source, target, 2, 0, 2) == 2
        assert os.copy_file_range(source, target, 2, 6, 4) == 2
        assert os.copy_file_range(source, target, 100, 0, 8) == 8
    assert remote.read_bytes() == b"01016767" * 2


@pytest.mark.parametrize("has_two_node_ids", [False, True], ids=["one_node_id", "two_node_ids"])
def test_copy_of_several_chunks_stops_at_the_old_end_of_the_file(cluster, has_two_node_ids):
    local, remote = cluster.get_paths("file")
    data = os.urandom(9 * MIB)
    target_offset = len(data) if has_two_node_ids else 20 * MIB
    remote.write_bytes(data)
    os.truncate(remote, 40 * MIB)
    with open_descriptor(local) as source:
        if has_two_node_ids:
            remote.chmod(0o600)
            look_up_changed_file(cluster, 0, "file", adds_node_id=True)
        os.truncate(remote, len(data))
        with open_descriptor(local) as second_descriptor:
            target = second_descriptor if has_two_node_ids else source
            assert os.copy_file_range(source, target, 16 * MIB, 0, target_offset) == len(data)
    assert remote.read_bytes() == data.ljust(target_offset, b"\0") + data


def test_copy_within_a_file_succeeds_after_a_remote_truncation(cluster):
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"x" * 1000)
    with open_descriptor(local) as descriptor:
        os.truncate(remote, 100)
        assert os.copy_file_range(descriptor, descriptor, 1000, 0, 200) == 100

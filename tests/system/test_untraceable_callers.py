"""Known limits: calls whose requests equal those of other calls, if the daemon may not trace the caller."""

import ctypes
import os

import pytest
from harness import open_descriptor
from system_calls import RWF_NOAPPEND, submit_io_uring


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1, fuse_request_size="128KiB")


@pytest.fixture
def paths(cluster):
    """One file through a node that cannot trace the test, and through another node."""
    cluster.restart_without_tracing("node-0")
    return cluster.get_paths("file")


def test_append_flags_are_not_in_the_request(paths):
    local, remote = paths
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.truncate(remote, 4)
        assert os.pwritev(descriptor, [b"a"], 2, os.RWF_APPEND) == 1
    assert remote.read_bytes() == b"a\0\0\0"
    with open_descriptor(local, os.O_WRONLY | os.O_APPEND) as descriptor:
        assert os.pwritev(descriptor, [b"b"], 2, RWF_NOAPPEND) == 1
    assert remote.read_bytes() == b"a\0\0\0b"


def test_vector_with_many_buffers_takes_effect_in_parts(cluster, paths):
    with open_descriptor(paths[0]) as descriptor:
        assert os.writev(descriptor, [bytearray(b"x") for _ in range(1000)]) == 1000
    assert paths[1].read_bytes() == b"x" * 1000
    assert cluster.get_stats(0)["write_count"] > 1


@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT])
def test_probe_predicts_the_position_after_an_io_uring_write(cluster, paths, open_flags):
    """The offset -1 is not in the request, so the kernel's own behaviour shows."""
    assert "cannot probe the kernel" not in cluster.read_logs()["node-0"]
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT | open_flags) as descriptor:
        assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(b"data"), 4, -1) == 4
        position = os.lseek(descriptor, 0, os.SEEK_CUR)
    assert position == (0 if cluster.has_ring_offset_defect(open_flags) else 4)

"""The file position after an append is the end of its data, if it starts with a current cached size."""

import ctypes
import os

import pytest
from harness import open_descriptor
from system_calls import submit_io_uring

pytestmark = pytest.mark.sanitizer
APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="128MiB", fuse_request_size="128KiB")


def get_position(descriptor):
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def test_position_is_exact_after_seek_end(cluster):
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        remote.write_bytes(b"remote")
        assert os.lseek(descriptor, 0, os.SEEK_END) == len(b"remote")
        os.write(descriptor, b"local")
        assert get_position(descriptor) == len(b"remotelocal")


def test_position_after_an_io_uring_append_is_a_known_limit(cluster):
    """The kernel stores the offset at which it began the write."""
    path = cluster.mounts[0] / "log"
    path.write_bytes(b"first")
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(b"second"), 6, -1) == 6
        assert get_position(descriptor) == len(b"first")
    assert path.read_bytes() == b"firstsecond"

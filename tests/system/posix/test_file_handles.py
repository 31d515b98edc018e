"""A handle from name_to_handle_at opens its own file, or fails with ESTALE."""

import ctypes
import errno
import os

import pytest
from file_handles_support import get_handle
from harness import open_descriptor
from system_calls import LIBC


def read_by_handle(mount, handle):
    """Returns the contents of the file, or None for a stale handle."""
    with open_descriptor(mount, os.O_RDONLY) as root:
        descriptor = LIBC.open_by_handle_at(root, handle, os.O_RDONLY)
        if descriptor < 0:
            assert ctypes.get_errno() == errno.ESTALE
            return None
    with open(descriptor, "rb") as file:
        return file.read()


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restart", "other_node"])
def test_handle_of_another_mount_opens_no_other_file(make_cluster, is_restarted):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3)
    for name in ["first", "second"]:
        (cluster.mounts[2] / name).write_text(name)
    with open_descriptor(cluster.mounts[0] / "first", os.O_PATH):
        handle = get_handle(cluster.mounts[0] / "first")
        assert read_by_handle(cluster.mounts[0], handle) == b"first"
    if is_restarted:
        cluster.terminate("node-0")
        cluster.start("node-0")
    mount = cluster.mounts[0 if is_restarted else 1]
    with open_descriptor(mount / "second", os.O_PATH):
        assert read_by_handle(mount, handle) in (b"first", None)

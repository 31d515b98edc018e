"""Open bugs: a finished io_uring entry explains the request of a replaced one."""

import errno
import os

import pytest
from fuse_io_uring_support import LOCAL_DATA, REMOTE_DATA, make_write, run_after_reuse_of_slot
from harness import open_descriptor
from system_calls import RWF_NOAPPEND, Ring


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def write_beside_a_finished_entry(cluster, open_flags, flags):
    """Writes with `flags` at an outdated cached size, and returns the contents of the file."""
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT | open_flags) as descriptor, Ring() as idle_ring:
        idle_ring.run_entries(make_write(descriptor, LOCAL_DATA))
        os.ftruncate(descriptor, 0)
        with open_descriptor(remote, os.O_WRONLY) as remote_descriptor:
            os.write(remote_descriptor, REMOTE_DATA)
        entry = make_write(descriptor, LOCAL_DATA, 0, flags)
        if run_after_reuse_of_slot(entry) == -errno.EINTR:
            run_after_reuse_of_slot(entry)
    return remote.read_bytes()


@pytest.mark.xfail(reason="only a finished append has the data", raises=AssertionError, strict=True)
def test_replaced_overwrite_beside_a_finished_append_is_not_appended(cluster):
    if not cluster.has_kernel_feature("has_noappend_flag"):
        pytest.skip("the kernel has no RWF_NOAPPEND")
    contents = write_beside_a_finished_entry(cluster, os.O_APPEND, RWF_NOAPPEND)
    assert contents == LOCAL_DATA.raw + REMOTE_DATA[len(LOCAL_DATA):]


@pytest.mark.xfail(reason="only a finished overwrite has the data", raises=AssertionError, strict=True)
def test_replaced_append_beside_a_finished_overwrite_is_appended(cluster):
    assert write_beside_a_finished_entry(cluster, 0, os.RWF_APPEND) == REMOTE_DATA + LOCAL_DATA.raw

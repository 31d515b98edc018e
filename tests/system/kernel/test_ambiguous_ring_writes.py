"""An io_uring write at an outdated cached size is stored only if the submission queue shows its flags."""

import ctypes
import errno
import functools
import os

import pytest
from fuse_io_uring_support import (LOCAL_DATA, REMOTE_DATA, make_write, run_after_reuse_of_slot,
                                   run_with_protected_queue, run_with_unreadable_queue)
from harness import KIB, open_descriptor, run_concurrently
from records import count_records, make_record
from system_calls import RWF_NOAPPEND, Ring

pytestmark = pytest.mark.sanitizer
WRITE_FLAGS = os.O_WRONLY | os.O_CREAT
# The open flags and the flags of the entry, with which it is an append or a write at the offset 0.
each_write_kind = pytest.mark.parametrize("open_flags, flags, is_append", [
    pytest.param(0, 0, False, id="positional"),
    pytest.param(0, os.RWF_APPEND, True, id="RWF_APPEND"),
    pytest.param(os.O_APPEND, 0, True, id="O_APPEND"),
    pytest.param(os.O_APPEND, RWF_NOAPPEND, False, id="RWF_NOAPPEND"),
])
each_remote_change = pytest.mark.parametrize("has_hole", [False, True], ids=["data", "hole"])


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def require_noappend_flag(cluster, open_flags):
    if open_flags & os.O_APPEND and not cluster.has_kernel_feature("has_noappend_flag"):
        pytest.skip("without RWF_NOAPPEND, O_APPEND alone determines the offset")


def extend_remotely(remote, has_hole):
    """Extends the empty file `remote`, and returns its contents."""
    with open_descriptor(remote, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, REMOTE_DATA, 100 if has_hole else 0)
    return remote.read_bytes()


def apply_write(contents, is_append):
    return contents + LOCAL_DATA.raw if is_append else LOCAL_DATA.raw + contents[len(LOCAL_DATA):]


@each_write_kind
@each_remote_change
def test_write_with_an_intact_entry_is_stored(cluster, open_flags, flags, is_append, has_hole):
    require_noappend_flag(cluster, open_flags)
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, WRITE_FLAGS | open_flags) as descriptor, Ring() as ring:
        contents = extend_remotely(remote, has_hole)
        assert ring.run_entries(make_write(descriptor, LOCAL_DATA, 0, flags)) == [len(LOCAL_DATA)]
    assert remote.read_bytes() == apply_write(contents, is_append)


@each_write_kind
def test_flags_are_obeyed_if_the_queue_is_readable_only_through_its_descriptor(cluster, open_flags, flags,
                                                                               is_append):
    require_noappend_flag(cluster, open_flags)
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, WRITE_FLAGS | open_flags) as descriptor:
        contents = extend_remotely(remote, has_hole=True)
        assert run_with_protected_queue(make_write(descriptor, LOCAL_DATA, 0, flags)) == [len(LOCAL_DATA)]
    assert remote.read_bytes() == apply_write(contents, is_append)


@each_write_kind
@each_remote_change
def test_write_with_a_replaced_entry_is_refused_once(cluster, open_flags, flags, is_append, has_hole):
    require_noappend_flag(cluster, open_flags)
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, WRITE_FLAGS | open_flags) as descriptor:
        # With the offset defect, a second request at the file position is refused as one with the offset -1.
        os.lseek(descriptor, KIB, os.SEEK_SET)
        contents = extend_remotely(remote, has_hole)
        entry = make_write(descriptor, LOCAL_DATA, 0, flags)
        assert run_after_reuse_of_slot(entry) == -errno.EINTR
        assert remote.read_bytes() == contents
        assert run_after_reuse_of_slot(entry) == len(LOCAL_DATA)
    assert remote.read_bytes() == apply_write(contents, is_append)
    assert "do not reuse an entry" in cluster.read_logs()["node-0"]


@each_write_kind
def test_write_beside_a_disagreeing_entry_is_refused_once(cluster, open_flags, flags, is_append):
    require_noappend_flag(cluster, open_flags)
    local, remote = cluster.get_paths("file")
    opposite_flags = (RWF_NOAPPEND if open_flags else os.RWF_APPEND) ^ flags
    with open_descriptor(local, WRITE_FLAGS | open_flags) as descriptor, Ring() as idle_ring, Ring() as ring:
        assert idle_ring.run_entries(make_write(descriptor, LOCAL_DATA, 0, opposite_flags)) == [6]
        os.ftruncate(descriptor, 0)
        contents = extend_remotely(remote, has_hole=True)
        entry = make_write(descriptor, LOCAL_DATA, 0, flags)
        assert ring.run_entries(entry) == [-errno.EINTR]
        assert remote.read_bytes() == contents
        assert ring.run_entries(entry) == [len(LOCAL_DATA)]
    assert remote.read_bytes() == apply_write(contents, is_append)


def test_finished_entry_with_an_equal_header_does_not_explain_a_write(cluster):
    local, remote = cluster.get_paths("file")
    finished, pending = (ctypes.create_string_buffer(bytes(8 * KIB) + tail) for tail in (b"a", b"b"))
    with open_descriptor(local, WRITE_FLAGS) as descriptor, Ring() as idle_ring:
        assert idle_ring.run_entries(make_write(descriptor, finished)) == [len(finished)]
        os.ftruncate(descriptor, 0)
        contents = extend_remotely(remote, has_hole=False)
        assert run_after_reuse_of_slot(make_write(descriptor, pending, 0, os.RWF_APPEND)) == -errno.EINTR
    assert remote.read_bytes() == contents


@each_write_kind
def test_replaced_entries_of_the_only_writer_are_stored(cluster, open_flags, flags, is_append):
    if flags == RWF_NOAPPEND:
        require_noappend_flag(cluster, open_flags)
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, WRITE_FLAGS | open_flags) as descriptor:
        for offset in (0, 6, 24, 12, 18, 0):
            assert run_after_reuse_of_slot(make_write(descriptor, LOCAL_DATA, offset, flags)) == 6
    assert remote.read_bytes() == LOCAL_DATA.raw * (6 if is_append else 5)


@pytest.mark.parametrize("open_flags, flags", [(os.O_APPEND, 0), (0, os.RWF_APPEND)],
                         ids=["O_APPEND", "RWF_APPEND"])
def test_racing_appends_with_replaced_entries_lose_no_record(cluster, open_flags, flags):
    paths = cluster.get_paths("log")

    def append_records(writer):
        with open_descriptor(paths[writer], WRITE_FLAGS | open_flags) as descriptor:
            for number in range(100):
                record = make_record(writer, number, 100)
                buffer = ctypes.create_string_buffer(record, len(record))
                while (result := run_after_reuse_of_slot(make_write(descriptor, buffer, 0, flags))) < 0:
                    assert result == -errno.EINTR
                assert result == len(record)

    run_concurrently([functools.partial(append_records, writer) for writer in range(2)])
    assert count_records(paths[1].read_bytes(), 2) == [100, 100]


@pytest.mark.parametrize("open_flags", [0, os.O_APPEND], ids=["positional", "O_APPEND"])
def test_write_without_flags_is_stored_if_no_queue_is_readable(cluster, open_flags):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, WRITE_FLAGS | open_flags) as descriptor:
        contents = extend_remotely(remote, has_hole=True)
        assert run_with_unreadable_queue(make_write(descriptor, LOCAL_DATA)) == [len(LOCAL_DATA)]
    assert remote.read_bytes() == apply_write(contents, open_flags == os.O_APPEND)


def test_append_overwrites_nothing_if_no_queue_is_readable(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, WRITE_FLAGS) as descriptor:
        contents = extend_remotely(remote, has_hole=False)
        append = make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)
        assert [run_with_unreadable_queue(append)[0] for _ in range(2)] == [-errno.EINTR, len(LOCAL_DATA)]
    assert remote.read_bytes() == contents + LOCAL_DATA.raw

"""io_uring performs an entry while the registers of its thread show another call that writes."""

import ctypes
import os
import select
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from fuse_io_uring_support import LOCAL_DATA, REMOTE_DATA, make_write
from harness import KIB, MIB, open_descriptor, wait_until
from process_control import get_system_call
from system_calls import IORING_OP_POLL_ADD, IOSQE_IO_HARDLINK, Ring, make_ring_entry, submit_libaio


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


def trigger_during_splice(ring, descriptor, trigger_writer):
    source_reader, source_writer = os.pipe()
    thread_id = threading.get_native_id()
    completions = (ctypes.c_void_p * 2)()

    def start_entry():
        try:
            wait_until(lambda: get_system_call(thread_id)[1:2] == [hex(source_reader)])
            os.write(trigger_writer, b"x")
            wait_until(lambda: ring.library.io_uring_peek_batch_cqe(ring.ring, completions, 2) == 2)
        finally:
            os.close(source_writer)

    with ThreadPoolExecutor(1) as executor:
        starter = executor.submit(start_entry)
        os.splice(source_reader, descriptor, 1)
        starter.result()
    os.close(source_reader)


def trigger_during_io_submit(_ring, _descriptor, trigger_writer):
    assert submit_libaio(True, trigger_writer, LOCAL_DATA, len(LOCAL_DATA), 0) == len(LOCAL_DATA)


@pytest.mark.parametrize("trigger_entry", [trigger_during_splice, trigger_during_io_submit])
def test_entry_that_starts_during_another_write_keeps_its_flags(cluster, trigger_entry):
    local, remote = cluster.get_paths("file")
    trigger_reader, trigger_writer = os.pipe()
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor, Ring() as ring:
        remote.write_bytes(REMOTE_DATA)
        ring.submit_entries(
            make_ring_entry(IORING_OP_POLL_ADD, trigger_reader, 0, 0, 0, select.POLLIN, IOSQE_IO_HARDLINK),
            make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND))
        trigger_entry(ring, descriptor, trigger_writer)
        result = ring.wait_for_results()[1]
    os.close(trigger_reader)
    os.close(trigger_writer)
    assert (result, remote.read_bytes()) == (len(LOCAL_DATA), REMOTE_DATA + LOCAL_DATA.raw)


def run_entry_at_return_of_write(cluster, descriptor, data, entry):
    """Returns the result of `entry`, which its thread performs while os.write of `data` returns."""
    thread_id = threading.get_native_id()

    def start_entry():
        try:
            wait_until(lambda: get_system_call(thread_id)[1:4:2] == [hex(descriptor), hex(len(data))])
            os.eventfd_write(event.fileno(), 1)
        finally:
            cluster.resume("node-0")

    with open(os.eventfd(0)) as event, Ring() as ring, ThreadPoolExecutor(1) as executor:
        poll = make_ring_entry(IORING_OP_POLL_ADD, event.fileno(), 0, 0, 0, select.POLLIN, IOSQE_IO_HARDLINK)
        ring.submit_entries(poll, entry)
        cluster.pause("node-0")
        starter = executor.submit(start_entry)
        assert os.write(descriptor, data) == len(data)
        starter.result()
        return ring.wait_for_results()[1]


def test_append_that_starts_as_a_write_of_its_data_returns_keeps_its_flags(cluster):
    local, remote = cluster.get_paths("file")
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor:
        remote.write_bytes(REMOTE_DATA)
        append = make_write(descriptor, LOCAL_DATA, 0, os.RWF_APPEND)
        assert run_entry_at_return_of_write(cluster, descriptor, LOCAL_DATA.raw, append) == len(LOCAL_DATA)
    assert remote.read_bytes() == LOCAL_DATA.raw + REMOTE_DATA[len(LOCAL_DATA):] + LOCAL_DATA.raw


def test_large_entry_that_starts_as_a_large_write_returns_stores_its_own_buffer(make_cluster):
    """Both buffers have the same header, and the entry begins at the position that the write leaves."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="128KiB")
    path = cluster.mounts[0] / "file"
    call_data, entry_data = (bytes(8 * KIB).ljust(MIB, letter) for letter in (b"a", b"b"))
    buffer = ctypes.create_string_buffer(entry_data, MIB)
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor:
        entry = make_write(descriptor, buffer, MIB)
        assert run_entry_at_return_of_write(cluster, descriptor, call_data, entry) == MIB
    assert path.read_bytes() == call_data + entry_data

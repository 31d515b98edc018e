"""Open bugs of the FUSE adapter that programs meet in plain use, or with short faults."""

import contextlib
import ctypes
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from client_scripts import start_script
from harness import KIB, MIB, open_descriptor, wait_until
from known_issue_support import is_successful, mark_known_issue
from system_calls import IORING_OP_WRITE, Ring, get_address, make_ring_entry

IORING_OP_CLOSE = 19
IOSQE_FIXED_FILE = 1

READ_RANDOM_PAGES = """
import mmap, os, random, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping.madvise(mmap.MADV_RANDOM)
while True:
    mapping[random.randrange(len(mapping))]
"""


@mark_known_issue("the kernel sends no FLUSH for a direct descriptor")
def test_close_of_a_direct_descriptor_makes_buffered_writes_durable(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, flush_interval="10s")
    os.setxattr(cluster.mounts[0], "system.gyrefs.write_mode", b"buffered")
    local, remote = cluster.get_paths("file")
    record = ctypes.create_string_buffer(b"r" * 4 * KIB, 4 * KIB)
    with Ring(entry_count=16) as ring:
        with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as descriptor:
            assert ring.library.io_uring_register_files(ring.ring, (ctypes.c_int * 1)(descriptor), 1) == 0
        for index in range(10):
            ring.run_entries(make_ring_entry(IORING_OP_WRITE, 0, index * len(record), get_address(record),
                                             len(record), entry_flags=IOSQE_FIXED_FILE))
        # Ring cannot set file_index, which is the slot plus 1.
        close_entry = make_ring_entry(IORING_OP_CLOSE, 0, 0) + struct.pack("Q4xi16x", ring.submitted_count, 1)
        ctypes.memmove(ring.library.io_uring_get_sqe(ring.ring), close_entry, len(close_entry))
        ring.submitted_count += 1
        assert ring.run_entries() == [0]
        cluster.kill("node-0")
    is_readable = is_successful(remote.read_bytes)
    remote.unlink()
    assert is_readable


@mark_known_issue("a node that resumes checks its cached directories one at a time")
def test_getcwd_is_current_after_the_resumption_of_a_node_with_many_directories(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, expulsion_timeout="30s")
    local, remote = cluster.mounts

    def create_tree(name):
        for index in range(4000):
            (local / name / str(index)).mkdir(parents=True)

    names = list("abcdefgh")
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(create_tree, names))
    with contextlib.ExitStack() as stack:
        sleepers = []
        for name in names:
            sleepers.append(stack.enter_context(subprocess.Popen(["sleep", "600"], cwd=local / name)))
            stack.callback(sleepers[-1].send_signal, signal.SIGKILL)
        cluster.pause("node-0")
        for name in names:
            (remote / name).rename(remote / name.upper())
        cluster.resume("node-0")
        (local / "file").write_bytes(b"data")
        paths = [os.readlink(f"/proc/{sleeper.pid}/cwd") for sleeper in sleepers]
    assert paths == [str(local / name.upper()) for name in names]


@mark_known_issue("the page faults after a stall count toward the timeout of the stalled one")
def test_page_fault_after_an_earlier_stall_has_its_own_timeout(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, operation_timeout="20s",
                           lease_duration="60s", data_cache_size="0")
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"f" * 128 * MIB)
    block_servers = [f"block-server-{index}" for index in range(3)]
    with start_script(READ_RANDOM_PAGES, path) as reader:
        wait_until(lambda: cluster.get_stats(0).get("read_count", 0) > 0)
        # The pauses of 0.5 s are no stalls. They keep the reader waiting, as slow disks do.
        for pause_seconds in [1.5, *[0.5] * 28, 12]:
            cluster.pause(*block_servers)
            time.sleep(pause_seconds)
            cluster.resume(*block_servers)
            time.sleep(0.01)
        assert reader.poll() is None

"""The work of splice barriers does not multiply with the threads, descriptors and files of a machine."""

import contextlib
import os
from functools import partial
from pathlib import Path

import pytest
from containers import run_node_in_pid_namespace
from harness import open_descriptor, run_concurrently, wait_until
from splice_barrier_support import splice_page

THREAD_COUNT = 8


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    if not cluster.has_kernel_feature("splices_cached_pages"):
        pytest.skip("this kernel needs no splice barrier")
    return cluster


def count_daemon_read_calls(program):
    """The daemon is process 1 of the PID namespace of `program`."""
    fields = Path(f"/proc/{program.process.pid}/root/proc/1/io").read_text().split()
    return int(fields[fields.index("syscr:") + 1])


def count_reads_of_a_barrier(cluster, descriptor_count):
    """THREAD_COUNT busy threads share the descriptors. The PID namespace hides the machine's other ones."""
    remote_path = cluster.mounts[0] / "file"
    remote_path.write_bytes(b"x")
    with (run_node_in_pid_namespace(cluster, "--mount-proc") as (mount, program),
          open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer):
        program.run_statements(
            "import ctypes, resource, threading",
            f"resource.setrlimit(resource.RLIMIT_NOFILE, ({descriptor_count} + 64,) * 2)",
            f"descriptors = [os.open(os.devnull, os.O_RDONLY) for _ in range({descriptor_count})]",
            f"os.splice(os.open('{mount}/file', os.O_RDONLY), os.pipe()[1], 4096, offset_src=0)",
            "lock, libc = ctypes.byref(ctypes.c_int()), ctypes.CDLL(None)",
            "libc.pthread_spin_init(lock, 0)",
            "libc.pthread_spin_lock(lock)",
            "start_spinner = lambda: threading.Thread(target=libc.pthread_spin_lock, args=[lock], "
            "daemon=True).start()",
            *["start_spinner()"] * THREAD_COUNT,
            "import glob",
            "read_statuses = lambda: [open(path).read() for path in glob.glob('/proc/self/task/*/status')]",
            f"while sum('R (running)' in status for status in read_statuses()) <= {THREAD_COUNT}: pass")
        initial_count = count_daemon_read_calls(program)
        os.write(writer, b"x")
        return count_daemon_read_calls(program) - initial_count


def test_barrier_inspects_no_large_descriptor_table(cluster):
    assert count_reads_of_a_barrier(cluster, 9000) < THREAD_COUNT * 9000


def test_barrier_inspects_a_few_hundred_descriptors(cluster):
    """It would otherwise wait for threads that do not have the file open."""
    assert count_reads_of_a_barrier(cluster, 300) >= 300 * THREAD_COUNT


def test_concurrent_barriers_share_a_search(cluster):
    with contextlib.ExitStack() as stack:
        readers, writers = [], []
        for index in range(32):
            local_path, remote_path = cluster.get_paths(str(index))
            remote_path.write_bytes(b"x")
            readers.append(stack.enter_context(open_descriptor(local_path, os.O_RDONLY)))
            writers.append(stack.enter_context(open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND)))

        def has_shared_a_search():
            assert all(set(splice_page(reader)) == set(b"x") for reader in readers)
            run_concurrently([partial(os.write, writer, b"x") for writer in writers])
            statistics = cluster.get_stats(0)
            return statistics["splice_barrier_search_count"] < statistics["splice_barrier_count"]

        wait_until(has_shared_a_search)

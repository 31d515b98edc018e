"""Copies stop at the kernel's cached size. An append that overlaps a truncation raises that size to a value
that the file has never had."""

import contextlib
import mmap
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import list_agents_of, open_descriptor, wait_until
from process_control import get_system_call
from system_calls import get_cached_size

OBSOLETE_SIZE = 22
REMOTE_DATA = b"c" * 13
FINAL_CONTENTS = b"a" * 15 + b"bb" + REMOTE_DATA


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3)


@pytest.fixture
def block_append(make_cluster):
    """Returns a context manager in which an append of b"bb" has taken the inode lock and its offset, and
    waits in a page fault on another cluster before it sends its WRITE."""
    source_cluster = make_cluster(nodes=1, managers=1, block_servers=3, lease_duration="60s")
    source_path = source_cluster.mounts[0] / "source"
    source_path.write_bytes(b"bb")

    @contextlib.contextmanager
    def run_append(path):
        with (open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor,
              open_descriptor(source_path, os.O_RDONLY) as source,
              mmap.mmap(source, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping):
            appender = threading.Thread(target=os.write, args=(descriptor, mapping))
            source_cluster.pause("node-0")
            try:
                appender.start()
                wait_until(lambda: is_in_page_fault(appender.native_id))
                yield
            finally:
                source_cluster.resume("node-0")
                appender.join()

    return run_append


def is_in_page_fault(thread_id):
    return "filemap_fault" in Path(f"/proc/{thread_id}/stack").read_text()


def list_agents(cluster):
    return list_agents_of(cluster.pids["node-0"])


@pytest.fixture
def stale_file(cluster, block_append):
    """Yields a descriptor on node-0 with the cached size OBSOLETE_SIZE, a function that appends REMOTE_DATA
    on node-1, and a function that resumes the agents, which would correct the size."""
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"a" * 20)
    agents = []

    def resume_agents():
        while agents:
            os.kill(agents.pop(), signal.SIGCONT)

    with (open_descriptor(local, os.O_RDONLY) as reader,
          open_descriptor(remote, os.O_WRONLY | os.O_APPEND) as writer):
        try:
            with block_append(local):
                os.ftruncate(writer, 15)
                assert get_cached_size(reader) == 15
                agents.extend(list_agents(cluster))
                for agent in agents:
                    os.kill(agent, signal.SIGSTOP)
            assert get_cached_size(reader) == OBSOLETE_SIZE
            yield reader, lambda: os.write(writer, REMOTE_DATA), resume_agents
        finally:
            resume_agents()


def test_append_at_an_obsolete_offset_leaves_no_wrong_size(stale_file):
    reader, _, resume_agents = stale_file
    resume_agents()
    wait_until(lambda: get_cached_size(reader) == 17)
    assert os.lseek(reader, 0, os.SEEK_END) == 17


@pytest.mark.parametrize("length, refusal_count", [(100, 1), (OBSOLETE_SIZE, 0)])
def test_copy_file_range_does_not_end_at_an_obsolete_size(cluster, block_append, stale_file, length,
                                                          refusal_count):
    """Python repeats a call after EINTR."""
    reader, append_remotely, resume_agents = stale_file
    target_path = cluster.mounts[0] / "target"
    with open_descriptor(target_path) as target:
        copier = threading.Thread(target=os.copy_file_range, args=(reader, target, length, 0, 0))
        # The copy reads the size, and then waits for the inode lock of its target.
        with block_append(target_path):
            copier.start()
            wait_until(lambda: get_system_call(copier.native_id)[1:2] == [hex(reader)])
            resume_agents()
            append_remotely()
        copier.join()
    assert target_path.read_bytes() == FINAL_CONTENTS[:length]
    assert cluster.get_stats(0).get("refused_copy_count", 0) == refusal_count


def test_sendfile_does_not_end_at_an_obsolete_size(cluster, stale_file):
    reader, append_remotely, resume_agents = stale_file
    with ThreadPoolExecutor(2) as executor, open(os.memfd_create("output"), "rb", buffering=0) as output:
        # Its announcement waits behind the correction.
        append = executor.submit(append_remotely)
        wait_until(lambda: os.pread(reader, 100, 0) == FINAL_CONTENTS)
        copy = executor.submit(os.sendfile, output.fileno(), reader, 0, 100)
        wait_until(lambda: copy.done() or "probe_page_read_at_obsolete_size" in cluster.get_stats(0))
        resume_agents()
        assert os.pread(output.fileno(), copy.result(), 0) == FINAL_CONTENTS
        assert append.result() == len(REMOTE_DATA)

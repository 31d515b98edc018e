"""Open bugs of the memory bound of a user."""

import contextlib
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, MIB, open_descriptor
from known_issue_support import mark_known_issue


@mark_known_issue("a payload that gets no memory is dropped, and sendfile has no buffer to copy it from")
def test_sendfile_waits_if_stalled_calls_hold_all_memory_of_its_user(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="512MiB", data_cache_size="0",
                           lease_duration="60s")
    mount, source, payload = cluster.mounts[0], tmp_path / "source", bytes(MIB)
    block_servers = [f"block-server-{index}" for index in range(3)]
    for path in (source, mount / "input"):
        path.write_bytes(payload)
    buffer = mmap.mmap(-1, 1024 * MIB, mmap.MAP_PRIVATE)
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(open_descriptor(path)) for path in (source, mount / "input")]
        writers = [stack.enter_context(open_descriptor(mount / str(index))) for index in range(131)]
        executor = stack.enter_context(ThreadPoolExecutor(140))
        cluster.pause(*block_servers)
        try:
            for _ in range(3):
                executor.submit(os.preadv, readers[1], [buffer], 0)
            time.sleep(1)
            for writer in writers[1:]:
                executor.submit(os.write, writer, payload)
            time.sleep(1)
            copy = executor.submit(os.sendfile, writers[0], readers[0], 0, 64 * KIB)
            time.sleep(1)
        finally:
            cluster.resume(*block_servers)
    assert copy.exception() is None

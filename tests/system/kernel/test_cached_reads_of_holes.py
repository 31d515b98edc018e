"""With allow_read_only_mappings, each read sends the GETATTR of lseek, but holds no inode lock."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from client_scripts import start_script
from harness import open_descriptor, wait_until
from system_calls import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, allocate_range

RECORD, RECORD_OFFSET = b"b" * 8, 96
DURATION_SECONDS = 25
READ_REPEATEDLY = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
open(sys.argv[2], "w").close()
while True:
    os.pread(descriptor, 8192, 0)
    time.sleep(0.0005)
"""


def test_cached_read_sees_a_remote_write_into_a_local_hole(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, allow_read_only_mappings=True)
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"a" * 65536)

    def write_into_holes():
        end_time = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < end_time:
            punch = executor.submit(allocate_range, local_writer, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE,
                                    50, 200)
            # The write follows the punch, because its node has seen the hole.
            while os.pread(remote_writer, 1, RECORD_OFFSET) != b"\0" and not punch.done():
                pass
            os.pwrite(remote_writer, RECORD, RECORD_OFFSET)
            punch.result()
            assert os.pread(reader, len(RECORD), RECORD_OFFSET) == RECORD

    with contextlib.ExitStack() as stack:
        # A descriptor reads through the page cache only if the file has no writer at its open.
        for index in range(3):
            ready_path = tmp_path / f"ready-{index}"
            stack.enter_context(start_script(READ_REPEATEDLY, local_path, ready_path))
            wait_until(ready_path.exists)
        reader = stack.enter_context(open_descriptor(local_path, os.O_RDONLY))
        local_writer = stack.enter_context(open_descriptor(local_path, os.O_WRONLY))
        remote_writer = stack.enter_context(open_descriptor(remote_path, os.O_RDWR))
        executor = stack.enter_context(ThreadPoolExecutor(1))
        write_into_holes()

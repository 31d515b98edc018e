"""Open bugs of the reads that allow_read_only_mappings sends through the page cache."""

import contextlib
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

from client_scripts import start_script
from harness import open_descriptor, wait_until
from known_issue_support import mark_known_issue

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2

READ_REPEATEDLY = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
open(sys.argv[2], "w").close()
while True:
    os.pread(descriptor, 8192, 0)
    time.sleep(0.0005)
"""


def punch_hole(descriptor, offset, length):
    fallocate = ctypes.CDLL(None, use_errno=True).fallocate
    mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    if fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")


@mark_known_issue("the GETATTR of a cached read ends the protection of a page that fallocate is zeroing")
def test_cached_read_sees_a_remote_write_into_a_local_hole(make_cluster, tmp_path):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, allow_read_only_mappings="true")
    local, remote = (mount / "file" for mount in cluster.mounts)
    remote.write_bytes(b"a" * 65536)
    record, offset = b"b" * 8, 96
    with contextlib.ExitStack() as stack:
        # A descriptor reads through the page cache only if the file has no writer at its open.
        for index in range(3):
            ready_path = tmp_path / f"ready-{index}"
            stack.enter_context(start_script(READ_REPEATEDLY, local, ready_path))
            wait_until(ready_path.exists)
        reader = stack.enter_context(open_descriptor(local, os.O_RDONLY))
        local_writer = stack.enter_context(open_descriptor(local, os.O_WRONLY))
        remote_writer = stack.enter_context(open_descriptor(remote, os.O_RDWR))
        executor = stack.enter_context(ThreadPoolExecutor(1))
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            punch = executor.submit(punch_hole, local_writer, 50, 200)
            # The write follows the punch, because its node has seen the hole.
            while os.pread(remote_writer, 1, offset) != b"\0" and not punch.done():
                pass
            os.pwrite(remote_writer, record, offset)
            punch.result()
            assert os.pread(reader, len(record), offset) == record

"""splice takes a page, and then reads the size. Its thread may wait for a processor between the two."""

import os
import subprocess
import sys
import time

from harness import open_descriptor, run_concurrently

DURATION = 8
SPINNER = "while True: pass"


def test_splice_returns_no_zeros_for_a_concurrent_remote_append(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"x")
    processor = {max(os.sched_getaffinity(0))}
    pipe_reader, pipe_writer = os.pipe()

    def append_bytes():
        deadline = time.monotonic() + DURATION
        while time.monotonic() < deadline:
            os.write(writer, b"x")

    def splice_file():
        os.sched_setaffinity(0, processor)
        # Such a thread does not preempt the spinner when it is woken.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        # The daemon learns of the thread only through its READ.
        os.posix_fadvise(reader, 0, 0, os.POSIX_FADV_DONTNEED)
        data = os.read(pipe_reader, os.splice(reader, pipe_writer, 4096, 0))
        assert data == b"x" * len(data)

    with (open_descriptor(local, os.O_RDONLY) as reader,
          open_descriptor(remote, os.O_WRONLY | os.O_APPEND) as writer,
          subprocess.Popen([sys.executable, "-c", SPINNER]) as spinner):
        try:
            os.sched_setaffinity(spinner.pid, processor)
            run_concurrently([append_bytes], background=[splice_file])
        finally:
            spinner.kill()
            os.close(pipe_reader)
            os.close(pipe_writer)

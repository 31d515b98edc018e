"""The timeout of a write that has returned fails no later call."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, MIB, open_descriptor

OPERATION_TIMEOUT = 10
# CallTimer counts a wait of 1 s as a stall, and a failed READ and its repetition take 1.25 s.
STALL_DURATION = 2
FILE_SIZE = 16 * MIB


def test_timeout_of_a_returned_write_fails_no_page_read(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, operation_timeout=f"{OPERATION_TIMEOUT}s", lease_duration="20s",
                           data_cache_size=0)
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]

    def run_with_stall(function, *arguments):
        cluster.pause(*block_servers)
        with ThreadPoolExecutor() as executor:
            result = executor.submit(function, *arguments)
            time.sleep(STALL_DURATION)
            cluster.resume(*block_servers)
            return result.result()

    path = cluster.mounts[0] / "file"
    path.write_bytes(b"a" * FILE_SIZE)
    with (open_descriptor(path, os.O_RDWR) as descriptor,
          open_descriptor(tmp_path / "copy", os.O_WRONLY | os.O_CREAT) as output):
        assert os.sendfile(output, descriptor, 0, KIB) == KIB
        write_deadline = time.monotonic() + OPERATION_TIMEOUT
        assert run_with_stall(os.pwrite, descriptor, b"b" * KIB, FILE_SIZE) == KIB
        time.sleep(max(0, write_deadline - time.monotonic()))
        assert run_with_stall(os.sendfile, output, descriptor, FILE_SIZE - MIB, KIB) == KIB

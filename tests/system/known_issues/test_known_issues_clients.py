"""Open bugs of the FUSE adapter that programs meet in plain use, or with short faults."""

import time

from client_scripts import start_script
from harness import MIB, wait_until
from known_issue_support import mark_known_issue

READ_RANDOM_PAGES = """
import mmap, os, random, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping.madvise(mmap.MADV_RANDOM)
while True:
    mapping[random.randrange(len(mapping))]
"""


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

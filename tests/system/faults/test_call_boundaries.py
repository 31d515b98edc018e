"""The requests of one call share its timeout, and those of the thread's next call do not."""

import errno
import threading
import time

import pytest
import timeouts_support
from client_scripts import start_script
from harness import MIB, wait_until
from system_calls import expect_error
from timeouts_support import PAUSED_NODE_SETTINGS, run_with_alternating_stalls

pytestmark = pytest.mark.fixed_expulsion_timeout

READ_RANDOM_PAGES = """
import mmap, os, random, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping.madvise(mmap.MADV_RANDOM)
while True:
    mapping[random.randrange(len(mapping))]
"""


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


def test_each_stalled_call_of_a_loop_has_its_own_timeout(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, operation_timeout="6s", lease_duration="60s")
    local, remote = cluster.mounts
    names = [str(index) for index in range(4)]
    for name in names:
        (local / name).mkdir()
        # A change of the mode moves the metanode role.
        (remote / name).chmod(0o750)
    for name in names:
        cluster.pause("node-1")
        resume_timer = threading.Timer(2.5, cluster.resume, ["node-1"])
        resume_timer.start()
        try:
            (local / name).stat()
        finally:
            resume_timer.join()


def test_short_stalls_of_a_path_with_parent_components_share_its_timeout(make_cluster, monkeypatch):
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    monkeypatch.setattr(timeouts_support, "STALL_DURATION", 0.6)
    path = root = cluster.mounts[0]
    for index in range(40):
        (root / str(index)).mkdir()
        (cluster.mounts[1 + index % 2] / str(index)).chmod(0o750)
        path = path / str(index) / ".."
    with expect_error(errno.EIO):
        run_with_alternating_stalls(cluster, path.stat)

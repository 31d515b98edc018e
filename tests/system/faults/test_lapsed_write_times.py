"""The times of a file after a write that a lapse has interrupted."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import open_descriptor
from pause_support import pause_process, pause_until_lapse

CLOCK_SOURCE = Path(__file__).parents[1] / "programs/lagging_clock.c"

pytestmark = pytest.mark.fixed_expulsion_timeout


def test_write_across_a_lapse_changes_the_modification_time(make_cluster, tmp_path, monkeypatch):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1, expulsion_timeout=None)
    library_path = tmp_path / "lagging_clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, CLOCK_SOURCE], check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {library_path}")
        cluster.restart("node-1")
    metanode_path, writer_path, observer_path = cluster.get_paths("file")
    with (open_descriptor(observer_path) as observer, open_descriptor(writer_path, os.O_WRONLY) as writer,
          ThreadPoolExecutor() as pool):
        metanode_path.chmod(0o600)
        os.pwrite(writer, b"old", 5000)
        os.fstat(observer)
        # After its flush, the writer is not told the times of later writes.
        time.sleep(1)
        os.fstat(observer)
        os.pwrite(observer, b"first", 0)
        # The revoke of a dirty node would wait for the paused metanode.
        os.fsync(observer)
        old_time, old_data = os.fstat(observer).st_mtime_ns, os.pread(observer, 3, 5000)
        with pause_process(cluster, "node-0"):
            write = pool.submit(os.pwrite, writer, b"new", 5000)
            time.sleep(0.5)
            cluster.pause("node-1")
        pause_until_lapse(cluster, "node-1")
        cluster.resume("node-1")
        write.result()
        assert os.pread(observer, 3, 5000) != old_data
        assert os.fstat(observer).st_mtime_ns != old_time

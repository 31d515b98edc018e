"""Open bugs of changes that have taken effect before a lapse. Each test asserts the right result."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import open_descriptor, wait_until
from known_issue_support import mark_known_issue
from pause_support import count_log_lines, pause_process


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=3, block_servers=3, managers=1, expulsion_timeout=None)


def wait_for_recovery(cluster, name):
    wait_until(lambda: count_log_lines(cluster, f"recovered {name}") > 0)


@contextlib.contextmanager
def lapse_before_reply(cluster, function, *arguments):
    """Calls `function`, which changes a directory on node-0. The block runs after the commit, in a lapse."""
    servers = [server["name"] for server in cluster.load_config()["block_server"]]
    with ThreadPoolExecutor() as pool:
        # The commit waits for the block servers, so the pause of node-0 precedes the reply.
        cluster.pause(*servers)
        call = pool.submit(function, *arguments)
        time.sleep(0.7)
        with pause_process(cluster, "node-0"):
            cluster.resume(*servers)
            wait_for_recovery(cluster, "node-0")
            yield call


@mark_known_issue("the check after the resumption precedes the reply that moves the kernel's entry")
def test_directory_has_its_true_parent_after_its_rename_is_reverted_during_a_lapse(cluster):
    renamer_root, other_root, watcher_root = cluster.get_paths("spool")
    (other_root / "queued/job").mkdir(parents=True)
    (other_root / "running").mkdir()
    with (open_descriptor(renamer_root / "queued/job", os.O_RDONLY) as directory,
          open_descriptor(watcher_root / "queued/job", os.O_RDONLY)):
        time.sleep(1.5)
        names = renamer_root / "queued/job", renamer_root / "running/job"
        for name in names * 2:
            name.exists()
        with lapse_before_reply(cluster, os.rename, *names) as rename:
            if not (other_root / "running/job").exists():
                pytest.skip("the pause of node-0 has preceded the commit of rename")
            (other_root / "running/job").rename(other_root / "queued/job")
        rename.result()
        time.sleep(5)
        assert os.stat("..", dir_fd=directory).st_ino == (other_root / "queued").stat().st_ino

"""Open bugs of the timeout of a call."""

import errno
import functools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import open_descriptor
from known_issue_support import mark_known_issue


def list_block_servers(cluster):
    return [name for name in cluster.pids if name.startswith("block-server")]


@mark_known_issue("a shutdown cancels the search for nested mounts, so each entry may have one")
def test_stalled_lookup_without_a_nested_mount_gives_no_enomem_during_a_shutdown(make_cluster):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, operation_timeout="3s", lease_duration="60s")
    local, remote = cluster.get_paths("file")
    local.touch()
    paused_names = ["node-1", *list_block_servers(cluster)]
    with open_descriptor(local.parent, os.O_PATH) as root, ThreadPoolExecutor(1) as executor:
        stat_file = functools.partial(os.stat, local.name, dir_fd=root)
        stat_file()
        remote.chmod(0o600)
        cluster.pause(*paused_names)
        lookup = executor.submit(stat_file)
        time.sleep(0.5)
        cluster.send_signal(signal.SIGTERM, "node-0")
        error = lookup.exception()
        cluster.resume(*paused_names)
    cluster.wait_for_exit("node-0")
    assert error is None or error.errno != errno.ENOMEM

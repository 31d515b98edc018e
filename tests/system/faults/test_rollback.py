"""A disk that is restored from a snapshot."""

import time

from damage_support import get_report
from disk_management_support import ADDED, append_server, run_disk_command
from harness import wait_until
from rollback_support import start_with_rolled_back_disk


def test_rollback_is_reported_after_the_current_replica_has_moved(make_cluster):
    cluster, path = start_with_rolled_back_disk(make_cluster)
    append_server(cluster, key="added")
    run_disk_command(cluster, "add", ADDED, "--no-wait")
    cluster.start(ADDED)
    # The replicas of a stopped disk move after 60 s.
    time.sleep(75)
    # Otherwise, the first comparison of block-server-2 races with its new disk table.
    cluster.terminate("block-server-0")
    for name in ("block-server-2", "block-server-0"):
        cluster.start(name)
        time.sleep(8)
    wait_until(lambda: "block-server-2 (diverged)" in " ".join(get_report(cluster)["problems"]))

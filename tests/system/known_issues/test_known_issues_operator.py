"""Open bugs of snapshots, quotas and the repair. Each test asserts the promised result."""

import contextlib
import os
import subprocess
import time

from harness import make_command
from known_issue_support import is_successful, mark_known_issue
from system_calls import open_on_failing_node


def test_entry_that_is_added_during_a_creation_hides_no_snapshot(make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1)
    (cluster.mounts[0] / "file").touch()
    # The creation waits until the lease of this node has ended.
    cluster.pause("node-2")
    with subprocess.Popen(make_command("snapshot", "create", cluster.mounts[0], "backup")) as creation:
        time.sleep(1.5)
        with contextlib.suppress(FileExistsError):
            (cluster.mounts[1] / ".snapshots").mkdir()
    cluster.resume("node-2")
    assert creation.returncode != 0 or (cluster.mounts[0] / ".snapshots/backup/file").exists()


@mark_known_issue("the repair excludes all nodes before it refuses the mounted ones", strict=True)
def test_lapsed_node_resumes_beside_a_refused_repair(make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1, expulsion_timeout="20s")
    # The delay lets the command start before the descriptor is opened, which exec would flush.
    command = ["sh", "-c", 'sleep 7; exec "$@"', "sh", *make_command("fsck", cluster.config_path, "--repair")]
    with subprocess.Popen(command) as repair, open_on_failing_node(cluster.mounts[1] / "file") as descriptor:
        cluster.pause("node-1")
        time.sleep(9)
        cluster.resume("node-1")
        has_resumed = is_successful(os.write, descriptor, b"data")
    assert (repair.returncode, has_resumed) == (1, True)

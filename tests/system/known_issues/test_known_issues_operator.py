"""Open bugs of snapshots, quotas and the repair. Each test asserts the promised result."""

import contextlib
import subprocess
import time

from harness import make_command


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

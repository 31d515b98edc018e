"""Open bugs of snapshots. Each test asserts the promised result."""

from harness import run_gyrefs
from known_issue_support import mark_known_issue

SERVERS = {"block_servers": 3, "managers": 1}


@mark_known_issue("the times are those of the creation of the newest snapshot", strict=True)
def test_deletion_of_a_snapshot_advances_the_times_of_the_snapshot_directory(make_cluster):
    mount = make_cluster(nodes=1, **SERVERS).mounts[0]
    for name in "older", "newer":
        run_gyrefs("snapshot", "create", mount, name)
    before = (mount / ".snapshots").stat()
    run_gyrefs("snapshot", "delete", mount, "newer")
    after = (mount / ".snapshots").stat()
    assert after.st_mtime_ns > before.st_mtime_ns and after.st_ctime_ns > before.st_ctime_ns

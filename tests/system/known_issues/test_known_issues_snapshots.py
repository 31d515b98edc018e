"""Open bugs of snapshots. Each test asserts the promised result."""

import functools
import itertools
import os
import subprocess
import time

from administration_support import get_status
from damage_support import DATA_OFFSET
from file_layout import DIRECT_SHARD_WRITES
from harness import MIB, make_command, open_descriptor, run_concurrently, run_gyrefs, wait_until
from known_issue_support import is_successful, mark_known_issue
from pause_support import pause_process
from system_calls import UNPRIVILEGED_ID, drop_privileges

SERVERS = {"block_servers": 3, "managers": 1}


def measure_duration(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


@mark_known_issue("the times are those of the creation of the newest snapshot", strict=True)
def test_deletion_of_a_snapshot_advances_the_times_of_the_snapshot_directory(make_cluster):
    mount = make_cluster(nodes=1, **SERVERS).mounts[0]
    for name in "older", "newer":
        run_gyrefs("snapshot", "create", mount, name)
    before = (mount / ".snapshots").stat()
    run_gyrefs("snapshot", "delete", mount, "newer")
    after = (mount / ".snapshots").stat()
    assert after.st_mtime_ns > before.st_mtime_ns and after.st_ctime_ns > before.st_ctime_ns

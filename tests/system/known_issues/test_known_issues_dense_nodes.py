"""Open bugs that a lapse or an expulsion shows on a node with many ranks."""

import contextlib
import fcntl
import subprocess
import sys
import time

from harness import run_gyrefs
from known_issue_support import mark_known_issue

HOLD_SHARED_LOCKS = """
import fcntl, os, sys
for name in os.listdir(sys.argv[1]):
    fcntl.flock(os.open(os.path.join(sys.argv[1], name), os.O_RDONLY), fcntl.LOCK_SH)
print(flush=True)
sys.stdin.readline()
"""


@mark_known_issue("the search for holders copies the descriptor of each user of a file for each of its locks")
def test_timeout_ends_many_ranks_with_lost_locks_on_the_same_files(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, expulsion_timeout="30s")
    local, remote = cluster.mounts
    for index in range(100):
        (remote / str(index)).touch()
    with contextlib.ExitStack() as stack:
        ranks = []
        for _ in range(128):
            rank = subprocess.Popen([sys.executable, "-c", HOLD_SHARED_LOCKS, local], stdin=subprocess.PIPE,
                                    stdout=subprocess.PIPE)
            ranks.append(stack.enter_context(rank))
            stack.callback(rank.kill)
        for rank in ranks:
            rank.stdout.readline()
        cluster.pause("node-0")
        run_gyrefs("node", "expel", cluster.config_path, "node-0")
        for path in remote.iterdir():
            with open(path) as file:
                fcntl.flock(file, fcntl.LOCK_EX)
        cluster.resume("node-0")
        # lost_lock_timeout is 30 s.
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and any(rank.poll() is None for rank in ranks):
            time.sleep(0.2)
        assert sum(rank.poll() is None for rank in ranks) == 0

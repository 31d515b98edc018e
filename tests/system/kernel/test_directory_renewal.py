"""A node checks its cached directories after it may have missed the notices of renames."""

import contextlib
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor


def test_getcwd_is_current_after_the_resumption_of_a_node_with_many_directories(make_cluster):
    # A call waits for the check of the directories for a quarter of operation_timeout.
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, expulsion_timeout="30s",
                           operation_timeout="600s")
    local, remote = cluster.mounts

    def create_tree(name):
        for index in range(4000):
            (local / name / str(index)).mkdir(parents=True)

    names = list("abcdefgh")
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(create_tree, names))
    with contextlib.ExitStack() as stack:
        sleepers = []
        for name in names:
            sleepers.append(stack.enter_context(subprocess.Popen(["sleep", "600"], cwd=local / name)))
            stack.callback(sleepers[-1].send_signal, signal.SIGKILL)
        cluster.pause("node-0")
        for name in names:
            (remote / name).rename(remote / name.upper())
        cluster.resume("node-0")
        (local / "file").write_bytes(b"data")
        paths = [os.readlink(f"/proc/{sleeper.pid}/cwd") for sleeper in sleepers]
    assert paths == [str(local / name.upper()) for name in names]

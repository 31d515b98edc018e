"""Open bugs that need a signal to a mount daemon or its agents. Each test asserts the promise."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time

import pytest
from harness import list_agents_of, run_concurrently
from nested_mounts_support import mount_tmpfs
from system_calls import RENAME_EXCHANGE, rename_with_flags

MAX_KILL_DURATION = 8
PAUSE_DURATIONS = [2.5, 2.2, 2.8, 6] * 3
MAPPING_PROGRAM = """
import mmap, os, random, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
while True:
    mapping[random.randrange(len(mapping))], mapping[-1]
    time.sleep(0.0005)
"""


@pytest.mark.xfail(reason="the kernel drops both entries after an interrupted rename", raises=AssertionError,
                   strict=False)
def test_mounts_follow_remote_exchanges_while_agents_are_killed(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    local, remote = cluster.mounts
    names = ["first", "second", "third"]

    def has_all_mounts():
        with open("/proc/self/mountinfo") as table:
            return table.read().count(f" {local}/") == len(names)

    def exchange_directories():
        deadline = time.monotonic() + MAX_KILL_DURATION
        while time.monotonic() < deadline and has_all_mounts():
            rename_with_flags(*(remote / name for name in random.sample(names, 2)), RENAME_EXCHANGE)

    def kill_agents():
        with contextlib.suppress(OSError):
            for pid in list_agents_of(cluster.pids["node-0"]):
                os.kill(pid, signal.SIGKILL)
        time.sleep(random.uniform(0, 0.02))

    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(mount_tmpfs(local / name))
        run_concurrently([exchange_directories], [kill_agents])
        assert has_all_mounts()


@pytest.mark.xfail(reason="a fault in the last page fails after repeated pauses; takes 60 s, use --runxfail",
                   raises=AssertionError, strict=False, run=False)
def test_mapping_of_a_growing_file_outlasts_repeated_pauses_of_its_daemon(make_cluster):
    cluster = make_cluster(nodes=2)
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"x" * (2**18 + 100))

    def pause_daemon():
        for duration in PAUSE_DURATIONS:
            time.sleep(1.7)
            cluster.pause("node-0")
            time.sleep(duration)
            cluster.resume("node-0")
        time.sleep(1)

    def change_file():
        os.pwrite(writer.fileno(), b"z" * 5000, random.randrange(2**17))
        os.pwrite(writer.fileno(), b"a", os.fstat(writer.fileno()).st_size)
        time.sleep(0.002)

    with open(remote, "r+b") as writer, contextlib.ExitStack() as stack:
        readers = []
        for _ in range(3):
            reader = stack.enter_context(subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, local]))
            readers.append(reader)
            stack.callback(reader.kill)
        run_concurrently([pause_daemon], [change_file])
        assert [reader.poll() for reader in readers] == [None] * len(readers)

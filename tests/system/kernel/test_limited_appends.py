"""Appends under an RLIMIT_FSIZE, which the kernel compares with its cached size before any request."""

import functools
import os
import resource
import signal
import subprocess
import sys
import time

import pytest
from harness import MIB, open_descriptor, run_concurrently, wait_until
from limited_appends_support import APPEND_FLAGS, append_under_limit, open_and_link_after_remote_truncation
from system_calls import get_cached_size, open_on_failing_node

# Appends to argv[1] under a limit of 1 MiB, and truncates argv[2] whenever the file is almost that long.
ROTATING_PROGRAM = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for index in range(50):
    if index % 10 == 0:
        os.truncate(sys.argv[2], 0)
    assert os.write(descriptor, bytes(100_000)) == 100_000
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


@pytest.mark.parametrize("new_size", [0, 5000])
def test_first_append_after_a_remote_truncation_is_not_cut(cluster, new_size):
    path, other_path = cluster.get_paths("log")
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        os.ftruncate(descriptor, MIB - 1)
        os.truncate(other_path, new_size)
        append_under_limit(descriptor)
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == new_size + len(b"record")
    assert other_path.read_bytes() == bytes(new_size) + b"record"


def test_append_of_an_idle_writer_after_a_remote_o_trunc_is_not_cut(cluster):
    path, other_path = cluster.get_paths("log")
    other_path.write_bytes(bytes(MIB - 1))
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        other_path.write_bytes(b"")
        append_under_limit(descriptor)
    assert other_path.read_bytes() == b"record"


def test_append_beside_a_second_appender_is_not_cut(cluster):
    local, remote = cluster.get_paths("log")

    def check_appends():
        for _ in range(100):
            os.ftruncate(descriptor, MIB - 1)
            os.truncate(remote, 0)
            append_under_limit(descriptor)
            assert b"record" in remote.read_bytes()

    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        command = [sys.executable, "-c", "import os\nwhile True: os.write(1, b'x')"]
        with subprocess.Popen(command, stdout=descriptor) as appender:
            try:
                wait_until(lambda: remote.stat().st_size > 0)
                check_appends()
            finally:
                appender.kill()


def test_local_truncation_lowers_the_size_of_an_appender_with_another_node_id(cluster):
    local, remote = cluster.get_paths("log")
    with open_and_link_after_remote_truncation(local, remote) as file:
        with subprocess.Popen(["dd", "if=/dev/zero", "bs=1"], stdout=file) as appender:
            try:
                wait_until(lambda: remote.stat().st_size > 0)
                for _ in range(100):
                    file.truncate(MIB)
                    os.truncate(local, 0)
                    assert get_cached_size(file.fileno()) < MIB
                    append_under_limit(file.fileno())
                    assert b"record" in remote.read_bytes()
            finally:
                appender.kill()


def test_later_append_after_a_remote_truncation_is_not_cut(cluster):
    subprocess.run([sys.executable, "-c", ROTATING_PROGRAM, *cluster.get_paths("log")], check=True)


def test_truncation_completes_after_the_expulsion_of_a_paused_writer(cluster):
    path, other_path = cluster.get_paths("log")
    other_path.write_bytes(bytes(1000))
    with open_on_failing_node(path, APPEND_FLAGS):
        cluster.pause("node-0")
        try:
            os.truncate(other_path, 10)
        finally:
            cluster.resume("node-0")
    assert other_path.read_bytes() == bytes(10)


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR], ids=["write_only", "read_write"])
def test_continuous_appender_gets_no_sigxfsz_after_a_remote_truncation(cluster, access_mode):
    size_limit = 1 << 40
    local, remote = cluster.get_paths("log")
    for _ in range(10):
        with open_descriptor(local, access_mode | os.O_APPEND | os.O_CREAT) as descriptor:
            os.ftruncate(descriptor, size_limit)
            with subprocess.Popen(["dd", "if=/dev/zero", "bs=100"], stdout=descriptor) as appender:
                try:
                    resource.prlimit(appender.pid, resource.RLIMIT_CORE, (0, 0))
                    wait_until(lambda: get_cached_size(descriptor) > size_limit)
                    os.truncate(remote, 0)
                    resource.prlimit(appender.pid, resource.RLIMIT_FSIZE, (size_limit, size_limit))
                    time.sleep(0.2)
                finally:
                    appender.kill()
        assert appender.returncode == -signal.SIGKILL


def test_concurrent_truncations_do_not_wait_for_the_inode_lock_of_each_other(cluster):
    round_count = 100

    def append_and_truncate(path):
        with open_descriptor(path, APPEND_FLAGS) as descriptor:
            for _ in range(round_count):
                os.write(descriptor, b"record")
                os.ftruncate(descriptor, 0)

    run_concurrently([functools.partial(append_and_truncate, path) for path in cluster.get_paths("log")])
    # A loaded machine can cause a few timeouts.
    assert cluster.get_stats(0).get("locked_correction_timeout_count", 0) < round_count / 20


def test_append_beside_a_page_reader_is_not_cut(cluster):
    local, remote = cluster.get_paths("log")
    with (open_descriptor(local, os.O_RDWR | os.O_APPEND | os.O_CREAT) as descriptor,
          open(os.memfd_create("output"), "wb") as output):
        os.ftruncate(descriptor, MIB - 1)
        os.sendfile(output.fileno(), descriptor, 0, 1)
        os.truncate(remote, 0)
        append_under_limit(descriptor)
    assert remote.read_bytes() == b"record"

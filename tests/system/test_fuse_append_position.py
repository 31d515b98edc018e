"""The file position after an append is the end of the appended data, whatever other nodes have appended."""

import ctypes
import functools
import os
import signal
import subprocess
import sys

import pytest
from harness import KIB, open_descriptor, run_concurrently, wait_until
from system_calls import submit_io_uring

pytestmark = pytest.mark.sanitizer
APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND
# Prints the number of the signals that it has received, once SIGRTMIN + 1 arrives.
SIGNAL_COUNTER = """
import os, signal, sys
reader, writer = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(writer)
is_finished = []
signal.signal(signal.SIGRTMIN, lambda *_: None)
signal.signal(signal.SIGRTMIN + 1, lambda *_: is_finished.append(True))
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True)
while not is_finished:
    assert os.write(descriptor, b"a") == 1
print(os.read(reader, 10000).count(signal.SIGRTMIN))
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, disk_size="128MiB", fuse_request_size="128KiB")


def get_position(descriptor):
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def test_position_includes_an_earlier_remote_append(cluster):
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, APPEND_FLAGS) as descriptor, open_descriptor(remote, APPEND_FLAGS) as other:
        size = 0
        for append in (os.write, lambda target, data: os.pwritev(target, [data], -1, os.RWF_APPEND)):
            for length in (10, 300 * KIB):
                size += os.write(other, b"b" * 100) + append(descriptor, b"a" * length)
                assert get_position(descriptor) == size
        os.write(other, b"b")
        os.pwrite(descriptor, b"a", 0)
        assert get_position(descriptor) == size


def test_positions_after_racing_appends_name_their_records(cluster):
    paths = cluster.get_paths("log") * 2

    def append_records(writer):
        records = [f"{writer}{number:09}".encode() for number in range(300)]
        with open_descriptor(paths[writer], APPEND_FLAGS) as descriptor:
            return [(record, os.write(descriptor, record), get_position(descriptor)) for record in records]

    results = run_concurrently([functools.partial(append_records, writer) for writer in range(len(paths))])
    content = paths[0].read_bytes()
    assert all(content[end - size:end] == record for result in results for record, size, end in result)


def test_position_of_a_shared_descriptor_follows_its_last_append(cluster):
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, APPEND_FLAGS) as descriptor, open_descriptor(remote, APPEND_FLAGS) as other:
        run_concurrently([lambda: [os.write(descriptor, b"a") for _ in range(20)]] * 20,
                         [lambda: os.write(other, b"b")])
        assert get_position(descriptor) == remote.read_bytes().rindex(b"a") + 1


def test_appending_process_gets_its_signals_and_can_be_killed(cluster):
    local, remote = cluster.get_paths("log")
    signal_count = 200

    def signal_appender(is_killed):
        correction_count = cluster.get_stats(0).get("position_correction_count", 0)
        command = [sys.executable, "-c", SIGNAL_COUNTER, local]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            wait_until(lambda: cluster.get_stats(0).get("position_correction_count", 0) > correction_count)
            for _ in range(signal_count):
                process.send_signal(signal.SIGRTMIN)
                local.stat()
            process.send_signal(signal.SIGKILL if is_killed else signal.SIGRTMIN + 1)
            return process.communicate(timeout=60)[0]

    with open_descriptor(remote, APPEND_FLAGS) as other:
        outputs = run_concurrently([lambda: list(map(signal_appender, (False, True, True)))],
                                   [lambda: os.write(other, b"b")])[0]
    assert outputs == [b"%d\n" % signal_count, b"", b""]


@pytest.mark.parametrize("is_congested", [False, True], ids=["untraceable", "congested"])
def test_position_needs_only_a_traceable_caller(make_cluster, is_congested):
    cluster = make_cluster(nodes=2, disk_size="128MiB", append_relay_threshold=1 if is_congested else 64)
    if not is_congested:
        cluster.restart_without_tracing("node-0")
    local, remote = cluster.get_paths("log")
    with open_descriptor(local, APPEND_FLAGS) as descriptor:
        remote.write_bytes(b"remote")
        os.write(descriptor, b"local")
        assert get_position(descriptor) == len(b"remotelocal" if is_congested else b"local")
    assert remote.read_bytes() == b"remotelocal"


def test_position_after_an_io_uring_append_is_a_known_limit(cluster):
    """The kernel stores the offset at which it began the write."""
    path = cluster.mounts[0] / "log"
    path.write_bytes(b"first")
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        assert submit_io_uring(True, descriptor, ctypes.create_string_buffer(b"second"), 6, -1) == 6
        assert get_position(descriptor) == len(b"first")
    assert path.read_bytes() == b"firstsecond"

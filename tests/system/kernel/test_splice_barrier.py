"""splice takes a cached page, and then reads the size. Its thread may be preempted between the two."""

import errno
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from delayed_processes import occupy_processor
from denied_paths import restart_without_kernel_stacks
from harness import MIB, open_descriptor, run_concurrently, wait_until
from page_readers import PageReader
from splice_barrier_support import SPINNER, get_cpu_time, run_spinner, splice_page, start_barrier_check
from system_calls import get_cached_size

# Caches the last page of a file, sends the descriptor, and keeps its own.
SENDER = """
import os, signal, socket, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
os.splice(descriptor, os.pipe()[1], 4096, 0)
socket.send_fds(socket.socket(fileno=0), [b"x"], [descriptor])
signal.pause()
"""
# Sends the descriptor of a file, and then caches its last page for each byte that it receives.
REFILLING_SENDER = """
import os, socket, sys
descriptor, channel = os.open(sys.argv[1], os.O_RDONLY), socket.socket(fileno=0)
socket.send_fds(channel, [b"x"], [descriptor])
while channel.recv(1):
    os.splice(descriptor, os.pipe()[1], 4096, 0)
    os.write(1, b"x")
"""
# Prints the id of a thread that repeats sendfile, and closes its descriptor after a line of input.
CLOSING_SENDER = """
import contextlib, os, signal, sys, threading
source, target = os.open(sys.argv[1], os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)
def send_file_repeatedly():
    with contextlib.suppress(OSError):
        while True:
            os.sendfile(target, source, 0, 1 << 30)
    signal.pause()
os.sendfile(target, source, 0, 1 << 30)
thread = threading.Thread(target=send_file_repeatedly)
thread.start()
print(thread.native_id, flush=True)
input()
os.close(source)
print(flush=True)
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


@pytest.mark.parametrize("writer_index, origin", [(0, "inherited"), (1, "inherited"), (1, "orphaned"),
                                                  (1, "passed")])
def test_append_to_a_cached_page_waits_for_each_runnable_holder_of_the_file(cluster, writer_index, origin):
    """The daemon cannot tell this process from one that was preempted in splice."""
    paths = cluster.get_paths("file")
    paths[writer_index].write_bytes(b"x")
    with (open_descriptor(paths[0], os.O_RDONLY) as reader,
          open_descriptor(paths[writer_index], os.O_WRONLY | os.O_APPEND) as writer,
          run_spinner(reader, origin) as pid):
        for size in range(1, 6):
            assert splice_page(reader) == b"x" * size
            assert_barrier_has_waited = start_barrier_check(pid)
            os.write(writer, b"x")
            assert_barrier_has_waited()


def test_probe_shows_whether_splice_uses_the_page_cache(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3)
    path = cluster.mounts[0] / "file"
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        os.write(descriptor, b"a")
        splice_page(descriptor)
        os.write(descriptor, b"b")
    statistics = cluster.get_stats(0)
    assert cluster.has_kernel_feature("splices_cached_pages") == ("page_invalidation_count" in statistics)
    assert cluster.has_kernel_feature("splices_cached_pages") == ("splice_barrier_count" in statistics)


def test_append_waits_for_a_holder_that_is_no_descendant_of_the_opener(cluster):
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"x")
    sender, receiver = socket.socketpair()
    with (sender, receiver, open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer,
          subprocess.Popen([sys.executable, "-c", SENDER, local_path], stdin=sender) as opener,
          subprocess.Popen([sys.executable, "-c", SPINNER, "passed"], stdin=receiver,
                           stdout=subprocess.PIPE) as spinner):
        try:
            assert_barrier_has_waited = start_barrier_check(int(spinner.stdout.readline()))
            os.write(writer, b"x")
            assert_barrier_has_waited()
        finally:
            opener.kill()
            spinner.kill()


def test_repeated_appends_wait_for_a_holder_that_is_no_descendant_of_the_opener(cluster):
    """The opener refills the page, and keeps its descriptor. The holder sends no request."""
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"x")
    sender, receiver = socket.socketpair()
    with (sender, receiver, open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer,
          subprocess.Popen([sys.executable, "-c", REFILLING_SENDER, local_path], stdin=sender,
                           stdout=subprocess.PIPE, bufsize=0) as opener,
          subprocess.Popen([sys.executable, "-c", SPINNER, "passed"], stdin=receiver,
                           stdout=subprocess.PIPE) as spinner):
        try:
            pid = int(spinner.stdout.readline())
            for _ in range(10):
                receiver.send(b"x")
                assert opener.stdout.read(1) == b"x"
                assert_barrier_has_waited = start_barrier_check(pid)
                os.write(writer, b"x")
                assert_barrier_has_waited()
        finally:
            opener.kill()
            spinner.kill()


def preempt_in_splice(thread_id):
    """Returns True if the thread, which shares its processor with a busy loop, stops in splice."""
    os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))
    time.sleep(0.02)
    os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
    time.sleep(0.02)
    return "filemap_splice_read" in Path(f"/proc/{thread_id}/stack").read_text()


def test_append_waits_for_a_splice_whose_descriptor_is_closed(cluster):
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"x" * (4 * MIB + 1))
    with (open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer, occupy_processor() as processor,
          ThreadPoolExecutor(1) as executor,
          subprocess.Popen([sys.executable, "-c", CLOSING_SENDER, local_path], stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE, bufsize=0) as sender):
        thread_id = int(sender.stdout.readline())
        try:
            os.sched_setaffinity(thread_id, {processor})
            if not any(preempt_in_splice(thread_id) for _ in range(500)):
                pytest.skip("the kernel has not preempted sendfile in filemap_splice_read")
            cpu_time = get_cpu_time(thread_id)
            is_in_splice = "filemap_splice_read" in Path(f"/proc/{thread_id}/stack").read_text()
            sender.stdin.write(b"\n")
            sender.stdout.readline()
            append = executor.submit(os.write, writer, b"x")
            assert wait([append], 0.5).not_done or get_cpu_time(thread_id) > cpu_time or not is_in_splice
        finally:
            os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))
            sender.kill()
        assert append.result() == 1


def test_size_marker_waits_for_each_runnable_holder_of_the_file(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, lease_duration="3s")
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"x")
    with (PageReader(path) as observer, open_descriptor(path, os.O_RDONLY) as reader,
          run_spinner(reader, "inherited") as pid):
        checks = [start_barrier_check(pid)]

        def has_marker():
            check = start_barrier_check(pid)
            if observer.run("residency", 0) == "cached":
                checks.append(check)
            return get_cached_size(reader) != 1

        assert observer.run("mapping", 0) == "x"
        cluster.pause(*cluster.pids)
        try:
            wait_until(has_marker)
            checks[-1]()
        finally:
            cluster.resume(*reversed(cluster.pids))


def test_calls_fail_while_a_holder_of_the_file_gets_no_processor(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, operation_timeout="6s")
    restart_without_kernel_stacks(cluster, "node-0")
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"x")

    def try_call(function, *arguments):
        try:
            return function(*arguments)
        except OSError as error:
            assert error.errno == errno.EIO
            return None

    def try_append(writer):
        return try_call(os.write, writer, b"x")

    def try_splice():
        data = try_call(splice_page, reader)
        assert data is None or set(data) == set(b"x") and len(data) > 1
        return data

    with (open_descriptor(local_path, os.O_RDONLY) as reader,
          open_descriptor(local_path, os.O_WRONLY | os.O_APPEND) as local_writer,
          open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as remote_writer):
        with (run_spinner(reader, "inherited") as pid,
              occupy_processor() as processor, occupy_processor(), occupy_processor()):
            os.sched_setaffinity(pid, {processor})
            os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
            assert splice_page(reader) == b"x"
            assert_barrier_has_waited = start_barrier_check(pid, stack_check_delay=float("inf"))
            results = run_concurrently([lambda: try_append(local_writer), lambda: try_append(remote_writer)])
            if any(results) or get_cached_size(reader) != 1:
                assert_barrier_has_waited()
        wait_until(lambda: try_append(remote_writer))
        # The calls that directly follow a timeout can inherit it.
        wait_until(try_splice)

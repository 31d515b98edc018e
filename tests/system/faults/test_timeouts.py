"""A call that times out has no later effect, and the timeout applies to a whole system call."""

import contextlib
import errno
import fcntl
import os
import select
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness import KIB, MIB, open_descriptor, run_concurrently, wait_until
from system_calls import expect_error, open_on_failing_node
from timeouts_support import (PAUSED_NODE_SETTINGS, STALL_DURATION, check_timeout_of_splices_from_one_pipe,
                              run_with_alternating_stalls)


def test_append_that_timed_out_has_no_later_effect(make_cluster):
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    sender_path, metanode_path, observer_path = cluster.get_paths("log")
    metanode_path.write_bytes(b"first ")
    # A change of the mode moves the metanode role.
    metanode_path.chmod(0o666)
    with open_descriptor(sender_path, os.O_WRONLY | os.O_APPEND) as descriptor:
        os.write(descriptor, b"second ")
        cluster.pause("node-1")
        try:
            with expect_error(errno.EIO):
                os.write(descriptor, bytes(100 * KIB))
        finally:
            cluster.resume("node-1")
        # The metanode receives the failed append meanwhile.
        time.sleep(1)
        os.write(descriptor, b"third")
    assert observer_path.read_bytes() == b"first second third"


def test_stalls_of_one_path_resolution_share_its_timeout(make_cluster):
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    depth = 12
    cluster.mounts[1].joinpath(*["directory"] * depth).mkdir(parents=True)
    for index in range(1, depth + 1):
        cluster.mounts[1 + index % 2].joinpath(*["directory"] * index).chmod(0o750)
    with expect_error(errno.EIO):
        run_with_alternating_stalls(cluster, cluster.mounts[0].joinpath(*["directory"] * depth).stat)
    assert cluster.mounts[0].joinpath(*["directory"] * depth).is_dir()


def test_stalls_of_a_path_with_many_parent_components_share_its_timeout(make_cluster):
    """Between two stalls, the path has the requests of a loop of calls, and waits in another mount."""
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    path = root = cluster.mounts[0]
    (root / "local").mkdir()
    for index in range(12):
        (root / str(index)).mkdir()
        (cluster.mounts[1] / str(index)).chmod(0o750)
        path = path.joinpath(str(index), "..", *["local", ".."] * 20,
                             "..", cluster.mounts[2].name, "..", root.name)
    root.chmod(0o751)
    with expect_error(errno.EIO):
        run_with_alternating_stalls(cluster, path.stat)
    assert (root / "0").is_dir()


def test_repeated_sendfile_gets_a_new_watch(make_cluster):
    """Both calls have the same registers."""
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, operation_timeout="1h", lease_duration="60s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    with (open(os.memfd_create("source"), "wb") as source,
          open_descriptor(cluster.mounts[0] / "file") as target, ThreadPoolExecutor(1) as executor):
        source.truncate(2 * KIB)
        for count in (1, 2):
            cluster.pause(*block_servers)
            try:
                size = executor.submit(os.sendfile, target, source.fileno(), None, KIB)
                wait_until(lambda: cluster.get_stats(0).get("watched_call_count", 0) == count)
            finally:
                cluster.resume(*block_servers)
            assert size.result() == KIB


def test_stalls_of_one_execve_share_its_timeout(make_cluster):
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    # Each script is the interpreter of the previous one. The kernel follows five.
    interpreter = shutil.which("true")
    for index in range(5):
        script = cluster.mounts[1 + index % 2] / f"script-{index}"
        script.write_text(f"#!{interpreter}\n")
        script.chmod(0o755)
        interpreter = cluster.mounts[0] / script.name
    cluster.mounts[0].chmod(0o755)
    with expect_error(errno.EIO):
        run_with_alternating_stalls(cluster, lambda: subprocess.run([interpreter]))
    subprocess.run([interpreter], check=True)


def test_stalls_of_one_sendfile_share_its_timeout(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, operation_timeout="2s", lease_duration="60s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    size = 64 * MIB

    def stall_writes():
        cluster.pause(*block_servers)
        time.sleep(STALL_DURATION)
        cluster.resume(*block_servers)
        time.sleep(0.02)

    with (open(os.memfd_create("source"), "wb") as source,
          open_descriptor(cluster.mounts[0] / "file") as target):
        source.truncate(size)

        def send_file():
            with contextlib.suppress(OSError):
                return os.sendfile(target, source.fileno(), 0, size)
            return 0

        assert run_concurrently([send_file], background=[stall_writes])[0] < size


def test_stalled_call_does_not_queue_behind_a_later_stall(make_cluster):
    """The daemon sees no request of a call that waits for a kernel lock, so it cannot fail it there."""
    cluster = make_cluster(nodes=3, operation_timeout="8s", lease_duration="60s")
    root = cluster.mounts[0]
    (root / "first").mkdir()
    (root / "second").mkdir()
    with open_descriptor(root / "second", os.O_PATH) as second:
        (root / "first/link").symlink_to("../second")
        (root / "second/file").touch()
        # Each chmod makes its node the metanode.
        for directory in (root, root / "second"):
            directory.chmod(0o751)
        (cluster.mounts[1] / "first").chmod(0o750)
        # Removing this file needs node-2, and holds the kernel's lock of its directory.
        (cluster.mounts[2] / "second/file").chmod(0o600)

        def create_after_stalled_lookup():
            with expect_error(errno.EIO):
                (root / "first/link/new").mkdir()
            cluster.resume("node-2")

        def remove_later():
            time.sleep(4)
            # This succeeds only if mkdir has failed within its own timeout, which ends 4 s earlier.
            os.unlink("file", dir_fd=second)

        def end_first_stall():
            time.sleep(5)
            cluster.resume("node-1")

        cluster.pause("node-1", "node-2")
        try:
            run_concurrently([create_after_stalled_lookup, remove_later, end_first_stall])
        finally:
            cluster.resume("node-1", "node-2")
    assert os.listdir(root / "second") == []


def test_signal_ends_a_lock_wait_without_a_manager_and_leaves_no_lock(make_cluster):
    cluster = make_cluster(nodes=2, operation_timeout="1h")
    managers = [name for name in cluster.pids if name.startswith("manager")]
    holder_path, waiter_path = cluster.get_paths("file")
    read_end, write_end = os.pipe()
    with open_descriptor(holder_path) as holder:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        waiter_pid = os.fork()
        if waiter_pid == 0:
            try:
                signal.signal(signal.SIGINT, signal.default_int_handler)
                descriptor = os.open(waiter_path, os.O_WRONLY)
                os.write(write_end, b"x")
                fcntl.lockf(descriptor, fcntl.LOCK_EX)
            finally:
                os.write(write_end, b"x")
                time.sleep(3600)
        try:
            os.read(read_end, 1)
            wait_until(lambda: "request_wait_answer" in Path(f"/proc/{waiter_pid}/wchan").read_text())
            cluster.pause(*managers)
            try:
                os.kill(waiter_pid, signal.SIGINT)
                assert select.select([read_end], [], [], 60)[0], "the lock call has not returned after 60 s"
            finally:
                cluster.resume(*managers)
            fcntl.lockf(holder, fcntl.LOCK_UN)
            fcntl.lockf(holder, fcntl.LOCK_EX)
        finally:
            os.kill(waiter_pid, signal.SIGKILL)
            os.waitpid(waiter_pid, 0)


def test_exit_of_a_killed_writer_shares_the_timeout_of_its_write(make_cluster):
    operation_timeout, max_grace_period = 12, 4
    cluster = make_cluster(nodes=1, managers=1, operation_timeout=f"{operation_timeout}s")
    program = "import os\nos.write(1, b'\\n')\nwhile True: os.pwrite(0, b'data', 0)"
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        writer = subprocess.Popen(["python3", "-c", program], stdin=descriptor, stdout=subprocess.PIPE)
    with writer:
        writer.stdout.readline()
        cluster.pause("manager-0")
        try:
            # The lease ends meanwhile, so the write and each close stall.
            time.sleep(5)
            writer.kill()
            writer.wait(operation_timeout + max_grace_period)
        finally:
            cluster.resume("manager-0")


def test_kernel_shows_a_write_that_timed_out_in_the_log(make_cluster):
    cluster = make_cluster(nodes=1, operation_timeout="2s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    read_end, write_end = os.pipe()
    with open_descriptor(cluster.mounts[0] / "file") as descriptor, ThreadPoolExecutor(1) as reader:
        os.write(descriptor, b"old")

        def read_cached_pages():
            """sendfile reads the page cache, and stops at the kernel's cached size."""
            size = os.sendfile(write_end, descriptor, 0, 100)
            return os.read(read_end, size)

        assert read_cached_pages() == b"old"
        cluster.pause(*block_servers)
        try:
            with expect_error(errno.EIO):
                os.pwrite(descriptor, b"new data", 0)
            first_read = reader.submit(read_cached_pages)
            wait([first_read], timeout=0.5)
        finally:
            cluster.resume(*block_servers)
        first_data = b"" if first_read.exception() else first_read.result()
        final_data = os.pread(descriptor, 100, 0)
        assert final_data.startswith(first_data)
        wait_until(lambda: read_cached_pages() == final_data)


def test_splices_from_one_pipe_share_a_timeout(make_cluster):
    check_timeout_of_splices_from_one_pipe(make_cluster)


def test_pause_of_the_daemon_counts_toward_the_timeout(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, operation_timeout="4s", lease_duration="60s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    with open_on_failing_node(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT) as descriptor:
        os.pwrite(descriptor, b"old", 0)
        cluster.pause("node-0", *block_servers)
        with ThreadPoolExecutor(1) as executor:
            write = executor.submit(os.pwrite, descriptor, b"new", 0)
            time.sleep(3)
            cluster.resume("node-0")
            resume_time = time.monotonic()
            write.exception()
            duration = time.monotonic() - resume_time
        cluster.resume(*block_servers)
    # 1 s of the timeout remains after the pause.
    assert duration < 3

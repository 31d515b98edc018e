"""The kernel's caches of a node whose daemon is stopped, cut off or killed."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import pytest
from harness import MIB, open_descriptor, run_gyrefs, wait_until
from namespace_cluster import NamespaceCluster
from page_readers import PageReader
from process_control import (Cgroup, get_system_call, run_to_device_call, run_to_next_stop, stop_event_loop,
                             stop_process_group)

# The offsets are further apart than the kernel reads ahead.
OFFSETS = [0, MIB, 2 * MIB, 3 * MIB]
FILE_SIZE = 4 * MIB
# The kernel's cached size while its node has no lease.
SIZE_MARKER = 2**63 - 2**50 + 12345
SETTINGS = {"nodes": 2, "managers": 1, "block_servers": 3, "lease_duration": "3s"}


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(**SETTINGS)


@pytest.fixture
def start_readers():
    """Returns a function that creates a file with "old" at OFFSETS, and `count` readers of it on node-0."""
    readers = []

    def create_file_and_readers(cluster, count):
        (cluster.mounts[1] / "file").write_bytes(b"old".ljust(MIB) * len(OFFSETS))
        readers.extend(PageReader(cluster.mounts[0] / "file") for _ in range(count))
        return readers

    yield create_file_and_readers
    for reader in readers:
        reader.process.kill()


def write_remotely(cluster):
    with open_descriptor(cluster.mounts[1] / "file") as descriptor:
        for offset in OFFSETS:
            os.pwrite(descriptor, b"new", offset)


def assert_no_old_pages(cluster, start_readers, fault):
    """Writes on node-1 within the context `fault`, and reads the pages that node-0 had cached before."""
    blocked_reader, mapping_reader, sendfile_reader = start_readers(cluster, 3)
    assert mapping_reader.run("mapping", OFFSETS[1]) == "old"
    assert sendfile_reader.run("sendfile", OFFSETS[2]) == "old"
    with fault:
        # Its locked pages precede the cached ones, so they would block a plain invalidation.
        blocked_reader.start("mapping", OFFSETS[0])
        write_remotely(cluster)
        mapping_reader.start("mapping", OFFSETS[1])
        sendfile_reader.start("sendfile", OFFSETS[2])
    assert [mapping_reader.get_result(), sendfile_reader.get_result()] == ["new", "new"]
    assert blocked_reader.get_result() in ("old", "new")
    assert (cluster.mounts[0] / "file").read_bytes()[:3] == b"new"


def replace_supervisor(cluster):
    previous = cluster.find_supervisor("node-0")
    os.kill(previous, signal.SIGKILL)
    wait_until(lambda: cluster.get_stats(0).get("supervisor_restart_count") == 1)
    assert not Path(f"/proc/{previous}").exists()


@pytest.mark.sanitizer
@pytest.mark.parametrize("stop_daemon", [stop_process_group, stop_event_loop])
def test_stopped_daemon_leaves_no_old_pages(cluster, start_readers, stop_daemon):
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGTSTP):
        os.kill(cluster.find_supervisor("node-0"), signal_number)
    assert_no_old_pages(cluster, start_readers, stop_daemon(cluster.pids["node-0"]))
    assert "supervisor_restart_count" not in cluster.get_stats(0)


@pytest.mark.parametrize("version", [1, 2])
def test_restarted_supervisor_is_not_frozen_with_the_daemon(request, cluster, start_readers, version):
    cgroup = Cgroup(version)
    request.addfinalizer(cgroup.remove)
    cgroup.add_process(cluster.pids["node-0"])
    replace_supervisor(cluster)
    assert cgroup.list_processes() == [cluster.pids["node-0"]]
    assert_no_old_pages(cluster, start_readers, cgroup.freeze())


def test_cut_off_daemon_leaves_no_old_pages_while_its_supervisor_is_stopped(make_cluster, start_readers):
    cluster = make_cluster(cluster_type=NamespaceCluster, **SETTINGS)

    @contextlib.contextmanager
    def cut_off_node():
        with stop_process_group(cluster.find_supervisor("node-0")):
            cluster.isolate("node-0")
            yield
            cluster.heal()

    assert_no_old_pages(cluster, start_readers, cut_off_node())


@pytest.mark.sanitizer
@pytest.mark.parametrize("position", ["after_request", "before_reply"])
def test_daemon_stopped_within_a_page_read_installs_no_old_page(cluster, start_readers, position):
    first_reader, same_page_reader, later_page_reader = start_readers(cluster, 3)
    assert later_page_reader.run("mapping", OFFSETS[1]) == "old"
    pid = cluster.pids["node-0"]
    with stop_event_loop(pid):
        first_reader.start("sendfile", OFFSETS[0])
        run_to_device_call(pid, "readv")
        run_to_next_stop(pid)
        if position == "before_reply":
            run_to_device_call(pid, "writev")
        assert not first_reader.has_result()
        write_remotely(cluster)
        # For "before_reply", this sends the old data to the kernel.
        run_to_next_stop(pid)
        same_page_reader.start("sendfile", OFFSETS[0])
        later_page_reader.start("mapping", OFFSETS[1])
    for reader in (first_reader, same_page_reader, later_page_reader):
        # The supervisor fails the READ of a daemon that is stopped between its lease check and its reply.
        assert reader.get_result() in ("new", "EIO")


@pytest.mark.sanitizer
@pytest.mark.parametrize("paused_names", [["manager-0"], ["node-0", "manager-0"]], ids=["manager", "both"])
def test_late_renewal_ends_no_program_and_loses_no_request(cluster, start_readers, paused_names):
    observer, *readers = start_readers(cluster, 4)
    assert observer.run("mapping", OFFSETS[3]) == "old"
    data = os.urandom(5 * MIB)
    with open_descriptor(cluster.mounts[0] / "output") as output:
        locked = os.open(cluster.mounts[0] / "lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(locked, fcntl.LOCK_EX)
        cluster.pause(*paused_names, *(name for name in cluster.pids if name.startswith("block-server")))
        writers = [threading.Thread(target=os.pwrite, args=(output, data, 0)),
                   threading.Thread(target=os.close, args=(locked,))]
        for writer in writers:
            writer.start()
        for reader, offset in zip(readers, OFFSETS):
            reader.start("mapping", offset)
        wait_until(lambda: observer.run("residency", OFFSETS[3]) == "absent")
        observer.start("mapping", OFFSETS[3])
        cluster.resume(*reversed(cluster.pids))
        assert [reader.get_result() for reader in (observer, *readers)] == ["old"] * 4
        for writer in writers:
            writer.join()
    assert (cluster.mounts[1] / "output").read_bytes() == data
    with open_descriptor(cluster.mounts[1] / "lock") as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    write_remotely(cluster)
    assert [observer.run("mapping", offset) for offset in OFFSETS] == ["new"] * 4
    statistics = cluster.get_stats(0)
    assert statistics["expulsion_count"] == 0
    assert "node-0" not in paused_names or statistics["forwarded_request_count"] >= len(readers)


@pytest.mark.sanitizer
def test_mapped_page_stays_if_both_processes_are_stopped(cluster, start_readers):
    """A known limit: a load from a present page runs no kernel code, and only a process can remove it."""
    [reader] = start_readers(cluster, 1)
    assert reader.run("mapping", OFFSETS[1]) == "old"
    supervisor = cluster.find_supervisor("node-0")
    os.kill(supervisor, signal.SIGSTOP)
    cluster.pause("node-0")
    try:
        write_remotely(cluster)
        assert reader.run("mapping", OFFSETS[1]) == "old"
    finally:
        os.kill(supervisor, signal.SIGCONT)
        cluster.resume("node-0")
    wait_until(lambda: reader.run("mapping", OFFSETS[1]) == "new")


def test_killed_daemon_leaves_no_pages_and_no_waiting_call(cluster, start_readers):
    blocked_reader, mapping_reader, sendfile_reader = start_readers(cluster, 3)
    assert mapping_reader.run("mapping", OFFSETS[1]) == "old"
    supervisor = cluster.find_supervisor("node-0")
    cluster.pause("node-0")
    blocked_reader.start("sendfile", OFFSETS[0])
    cluster.kill("node-0")
    assert os.waitpid(supervisor, 0)[1] == 0
    assert blocked_reader.get_result() in ("ENOTCONN", "ECONNABORTED")
    assert sendfile_reader.run("sendfile", OFFSETS[1]) == "ENOTCONN"
    assert mapping_reader.run("mapping", OFFSETS[1]) == "SIGBUS"


def list_active_members(cluster):
    report = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)
    return [member["name"] for member in report["members"] if member["state"] == "active"]


@pytest.mark.sanitizer
def test_lease_of_a_killed_daemon_is_released_after_its_pages_are_dropped(make_cluster, start_readers):
    """The remote write would time out if it waited for the lease."""
    cluster = make_cluster(**SETTINGS | {"lease_duration": "2m"})
    reader, = start_readers(cluster, 1)
    assert reader.run("mapping", OFFSETS[1]) == "old"
    with stop_process_group(cluster.find_supervisor("node-0")):
        cluster.kill("node-0")
        assert reader.run("mapping", OFFSETS[1]) == "old"
        assert "node-0" in list_active_members(cluster)
    write_remotely(cluster)
    assert reader.run("mapping", OFFSETS[1]) == "SIGBUS"
    assert "its daemon has exited" in cluster.read_logs()["manager-0"]


def test_lease_is_not_released_if_the_kernel_refuses_the_invalidation(make_cluster, start_readers):
    cluster = make_cluster(**SETTINGS | {"lease_duration": "2m"})
    # fsck would wait for the lease.
    cluster.expects_clean_fsck = False
    reader, = start_readers(cluster, 1)
    assert reader.run("mapping", OFFSETS[1]) == "old"
    supervisor = cluster.find_supervisor("node-0")
    with stop_process_group(supervisor):
        cluster.kill("node-0")
        subprocess.run(["umount", "--force", "--lazy", "--no-canonicalize", cluster.mounts[0]], check=True)
    assert os.waitpid(supervisor, 0)[1] == 0
    assert "node-0" in list_active_members(cluster)
    cluster.kill_all()


@pytest.mark.sanitizer
@pytest.mark.parametrize("method", ["terminate", "force_unmount"])
def test_stopping_node_leaves_no_pages_and_no_process(cluster, start_readers, method):
    reader, = start_readers(cluster, 1)
    assert reader.run("mapping", OFFSETS[1]) == "old"
    supervisor = cluster.find_supervisor("node-0")
    if method == "terminate":
        cluster.terminate("node-0")
    else:
        cluster.unmount(0, "--force", "--lazy")
    assert not Path(f"/proc/{supervisor}").exists()
    # Recent kernels keep the pages of an aborted connection, and refuse their invalidation.
    expected_results = ["SIGBUS", "old"] if method == "force_unmount" else ["SIGBUS"]
    assert reader.run("mapping", OFFSETS[1]) in expected_results


def test_stopped_daemon_gives_no_outdated_end_of_file(cluster, start_readers):
    reader, = start_readers(cluster, 1)
    assert reader.run("sendfile", FILE_SIZE) == "EOF"
    with stop_process_group(cluster.pids["node-0"]):
        with open(cluster.mounts[1] / "file", "ab") as file:
            file.write(b"new")
        reader.start("sendfile", FILE_SIZE)
    assert reader.get_result() == "new"
    assert (cluster.mounts[0] / "file").stat().st_size == FILE_SIZE + 3
    with open(cluster.mounts[1] / "file", "ab") as file:
        file.write(b"new")
    assert reader.run("sendfile", FILE_SIZE + 3) == "new"


@pytest.mark.sanitizer
def test_size_is_exact_after_a_late_renewal(cluster, start_readers):
    observer, reader = start_readers(cluster, 2)
    assert observer.run("mapping", 0) == "old"
    with open_descriptor(cluster.mounts[0] / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
        os.write(descriptor, b"a")
        cluster.pause(*cluster.pids)
        wait_until(lambda: observer.run("residency", 0) == "absent")
        # The kernel reports the end of the file without a request until the size has been raised.
        wait_until(lambda: reader.start("sendfile", 2 * FILE_SIZE) or not reader.has_result()
                   or reader.get_result() != "EOF")
        appender = threading.Thread(target=os.write, args=(descriptor, b"b"))
        appender.start()
        wait_until(lambda: get_system_call(appender.native_id)[1:2] == [hex(descriptor)])
        cluster.resume(*reversed(cluster.pids))
        appender.join()
        assert os.lseek(descriptor, 0, os.SEEK_CUR) in (FILE_SIZE + 2, SIZE_MARKER + 1)
        assert os.lseek(descriptor, 0, os.SEEK_END) == FILE_SIZE + 2
    assert reader.get_result() == "EOF"
    assert reader.run("sendfile", FILE_SIZE) == "ab"
    assert reader.run("sendfile", FILE_SIZE + 2) == "EOF"
    assert [path.stat().st_size for path in cluster.get_paths("file")] == [FILE_SIZE + 2] * 2
    assert cluster.get_stats(0)["expulsion_count"] == 0


def test_small_program_survives_a_late_renewal(cluster):
    program = cluster.mounts[0] / "cat"
    shutil.copy(shutil.which("cat"), program)
    with subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"first\n")
        assert process.stdout.readline() == b"first\n"
        servers = [name for name in cluster.pids if not name.startswith("node")]
        cluster.pause(*servers)
        wait_until(lambda: cluster.get_stats(0).get("lease_end_invalidation_count"))
        process.stdin.write(b"second\n")
        wait_until(lambda: get_system_call(process.pid)[0] == "-1")
        cluster.resume(*servers)
        assert process.communicate() == (b"second\n", None)
    assert process.returncode == 0


def test_expelled_node_leaves_no_old_pages(cluster, start_readers):
    reader, = start_readers(cluster, 1)
    assert reader.run("mapping", OFFSETS[1]) == "old"
    run_gyrefs("node", "expel", cluster.config_path, "node-0")
    write_remotely(cluster)
    assert reader.run("mapping", OFFSETS[1]) == "new"

"""Programs, mappings and read-only descriptors survive the expulsion of their node."""

import errno
import fcntl
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import MIB, open_descriptor, run_concurrently, run_gyrefs, wait_until
from page_readers import PageReader
from process_control import get_system_call
from system_calls import expect_error, get_cached_size, open_on_failing_node

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="3s")


def expel_node(cluster):
    expulsion_count = cluster.get_stats(0)["expulsion_count"]
    run_gyrefs("node", "expel", cluster.config_path, "node-0")
    wait_until(lambda: cluster.get_stats(0)["expulsion_count"] > expulsion_count)


def test_program_and_its_library_survive_expulsions(cluster):
    program = cluster.mounts[0] / "cat"
    shutil.copy(shutil.which("cat"), program)
    library = next(Path(line.split()[-1]) for line in Path("/proc/self/maps").read_text().splitlines()
                   if line.endswith("/libc.so.6"))
    shutil.copy(library, cluster.mounts[0])
    with subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
                          env={"LD_LIBRARY_PATH": str(cluster.mounts[0])}) as process:
        for line in (b"first\n", b"second\n"):
            process.stdin.write(line)
            assert process.stdout.readline() == line
            assert str(cluster.mounts[0] / library.name) in Path(f"/proc/{process.pid}/maps").read_text()
            expel_node(cluster)
        assert process.communicate(b"third\n") == (b"third\n", None)
    assert process.returncode == 0


@pytest.mark.fixed_expulsion_timeout
def test_page_faults_during_the_outage_wait_and_get_the_new_data(cluster):
    local_path, remote_path = cluster.get_paths("file")
    # The last page is partial.
    offsets = [0, MIB]
    remote_path.write_bytes(b"old".ljust(MIB) + b"old")
    with PageReader(local_path) as first, PageReader(local_path) as last:
        assert [first.run("mapping", offset) for offset in offsets] == ["old", "old"]
        cluster.pause("node-0")
        try:
            with open_descriptor(remote_path) as descriptor:
                for offset in offsets:
                    os.pwrite(descriptor, b"new", offset)
            for reader, offset in zip((first, last), offsets):
                reader.start("mapping", offset)
                assert get_system_call(reader.process.pid)[0] == "-1"
        finally:
            cluster.resume("node-0")
        assert [first.get_result(), last.get_result()] == ["new", "new"]
    assert cluster.get_stats(0)["expulsion_count"] == 1


def test_reads_in_progress_continue_through_an_expulsion(cluster):
    local_path, remote_path = cluster.get_paths("file")
    data = os.urandom(MIB)
    remote_path.write_bytes(data)
    with open_descriptor(local_path, os.O_RDONLY) as descriptor:

        def read_file():
            assert os.pread(descriptor, 2 * MIB, 0) == data
            assert os.lseek(descriptor, 0, os.SEEK_END) == os.fstat(descriptor).st_size == MIB

        run_concurrently([lambda: expel_node(cluster)], background=[read_file] * 2)


def test_reopened_descriptor_watches_the_size_and_keeps_a_removed_file(cluster):
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"old")
    with open_descriptor(local_path, os.O_RDONLY) as descriptor:
        expel_node(cluster)
        # No call on the descriptor is necessary.
        wait_until(lambda: get_cached_size(descriptor) == 3)
        remote_path.write_bytes(b"longer")
        assert get_cached_size(descriptor) == 6
        remote_path.unlink()
        # A file that no node has open would be deleted before this one.
        free_block_count = os.statvfs(cluster.mounts[1]).f_bfree
        remote_path.write_bytes(bytes(8 * MIB))
        remote_path.unlink()
        wait_until(lambda: os.statvfs(cluster.mounts[1]).f_bfree > free_block_count - 1024)
        assert os.pread(descriptor, 10, 0) == b"longer"


@pytest.mark.parametrize("lock_function", [fcntl.lockf, fcntl.flock])
def test_only_descriptors_that_can_write_fail(cluster, lock_function):
    written_path, locked_path = cluster.mounts[0] / "written", cluster.mounts[0] / "locked"
    written_path.write_bytes(b"data")
    locked_path.write_bytes(b"data")
    with (open_on_failing_node(written_path) as writer,
          open_on_failing_node(locked_path, os.O_RDONLY) as locked):
        with open_descriptor(written_path, os.O_RDONLY) as reader:
            lock_function(locked, fcntl.LOCK_SH)
            expel_node(cluster)
            assert os.pread(reader, 4, 0) == b"data"
        assert os.pread(locked, 4, 0) == b"data"
        with expect_error(errno.EIO):
            os.pread(writer, 4, 0)
        # The kernel's size of the failed descriptor must not stay at the old end of the file.
        for size in (5, 6):
            os.truncate(cluster.mounts[1] / "written", size)
            assert get_cached_size(writer) >= size


def test_chown_that_expels_a_node_leaves_no_false_end_of_file(cluster):
    local_path, remote_path = cluster.get_paths("file")
    with open_descriptor(remote_path) as writer, open_on_failing_node(local_path) as descriptor:
        # The first chown starts the agent, which then answers the second before the node has rejoined.
        os.fchown(writer, 1, 1)
        cluster.pause("node-0")
        try:
            os.fchown(writer, 2, 2)
            os.write(writer, b"data")
        finally:
            cluster.resume("node-0")

        def has_exact_size():
            size = get_cached_size(descriptor)
            assert size >= 4
            return size == 4

        wait_until(has_exact_size)


def set_times_by_path(descriptor):
    """Sends the SETATTR that futimens is refused, for the same node id."""
    with expect_error(errno.EIO):
        os.utime(descriptor)
    os.utime(f"/proc/self/fd/{descriptor}")


@pytest.mark.parametrize("call", [os.fstat, set_times_by_path])
def test_attributes_of_a_failed_descriptor_leave_no_false_end_of_file(cluster, call):
    local_path, remote_path = cluster.get_paths("file")
    with open_descriptor(remote_path) as writer, open_on_failing_node(local_path) as descriptor:
        expel_node(cluster)
        call(descriptor)
        os.write(writer, b"data")
        with open(os.memfd_create("output"), "rb") as output, expect_error(errno.EIO):
            os.sendfile(output.fileno(), descriptor, 0, 4)


def test_descriptor_of_a_file_that_was_deleted_during_the_outage_fails(cluster):
    local_path, remote_path = cluster.get_paths("file")
    free_block_count = os.statvfs(cluster.mounts[1]).f_bfree
    remote_path.write_bytes(bytes(8 * MIB))
    with open_on_failing_node(local_path, os.O_RDONLY) as descriptor:
        cluster.pause("node-0")
        try:
            remote_path.unlink()
            remote_path.write_bytes(b"another file")
            wait_until(lambda: os.statvfs(cluster.mounts[1]).f_bfree > free_block_count - 1024)
        finally:
            cluster.resume("node-0")
        with expect_error(errno.EIO):
            os.pread(descriptor, 4, 0)

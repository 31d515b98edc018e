"""Shared mappings with dirty pages on a node that fails."""

import errno
import mmap
import os

import pytest
from harness import MIB, open_descriptor, wait_until
from page_readers import PageReader
from process_control import stop_process_group
from shared_mappings_support import require_writable_mappings

FILE_SIZE = 2 * MIB
OLD_CONTENTS = b"old".ljust(mmap.PAGESIZE) * (FILE_SIZE // mmap.PAGESIZE)
MAPPED_CONTENTS = OLD_CONTENTS.replace(b"old", b"map")


@pytest.fixture
def cluster(make_cluster):
    return require_writable_mappings(
        make_cluster(nodes=2, managers=1, block_servers=3, lease_duration="3s", disk_size="64MiB"))


@pytest.fixture
def writer(cluster):
    """A process on node-0 that has stored in each page of "file"."""
    (cluster.mounts[1] / "file").write_bytes(OLD_CONTENTS)
    with PageReader(cluster.mounts[0] / "file", "page_writer.py") as writer:
        assert writer.run("fill", 0) == "done"
        yield writer


def test_msync_is_durable(cluster, writer):
    assert writer.run("msync", 0) == "done"
    cluster.kill_all()
    cluster.up()
    assert (cluster.mounts[1] / "file").read_bytes() == MAPPED_CONTENTS


@pytest.mark.sanitizer
def test_shutdown_writes_the_dirty_pages(cluster, writer):
    cluster.terminate("node-0")
    assert (cluster.mounts[1] / "file").read_bytes() == MAPPED_CONTENTS
    assert writer.run("store", 0) == "SIGBUS"


def test_killed_daemon_leaves_no_dirty_page(cluster, writer):
    cluster.kill("node-0")
    (cluster.mounts[1] / "file").write_bytes(b"new" * MIB)
    assert writer.run("load", FILE_SIZE - mmap.PAGESIZE) == "SIGBUS"


def test_late_renewal_loses_no_store(cluster, writer):
    servers = [name for name in cluster.pids if not name.startswith("node")]
    cluster.pause(*servers)
    wait_until(lambda: cluster.get_stats(0).get("lease_end_invalidation_count", 0) > 0)
    cluster.resume(*reversed(servers))
    assert [writer.run("load", 0), writer.run("msync", 0)] == ["map", "done"]
    assert (cluster.mounts[1] / "file").read_bytes() == MAPPED_CONTENTS


@pytest.mark.sanitizer
def test_dirty_pages_of_an_expelled_node_overwrite_nothing_and_block_no_invalidation(cluster, writer):
    local, remote = cluster.get_paths("file")
    remote.with_name("other").write_bytes(b"old")
    with PageReader(local.with_name("other")) as reader:
        assert reader.run("mapping", 0) == "old"
        with stop_process_group(cluster.pids["node-0"]):
            for path in (remote, remote.with_name("other")):
                with open_descriptor(path) as descriptor:
                    os.pwrite(descriptor, b"new", 0)
            reader.start("mapping", 0)
            writer.start("load", FILE_SIZE - mmap.PAGESIZE)
        assert [reader.get_result(), writer.get_result()] == ["new", "SIGBUS"]
    assert local.read_bytes() == remote.read_bytes() == b"new" + OLD_CONTENTS[3:]
    with PageReader(local, "page_writer.py") as new_writer:
        assert [new_writer.run("store", 0), new_writer.run("msync", 0)] == ["done", "done"]
    assert remote.read_bytes() == b"map" + OLD_CONTENTS[3:]


def test_msync_reports_a_full_file_system(cluster):
    path = cluster.mounts[0] / "file"
    path.touch()
    os.truncate(path, 16 * MIB)
    with PageReader(path, "page_writer.py") as writer, open_descriptor(path.with_name("filler")) as filler:
        with pytest.raises(OSError) as error:
            while True:
                os.write(filler, bytes(MIB))
        assert error.value.errno == errno.ENOSPC
        # A page fault fails once the daemon has failed to write an earlier page.
        assert writer.run("fill", 0) == "SIGBUS" or writer.run("msync", 0) == "ENOSPC"
    assert cluster.get_stats(0)["writeback_failure_count"] > 0

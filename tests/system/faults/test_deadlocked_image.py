"""A cluster that version 0.5.0 has deadlocked by filling its disk logs starts, and can be emptied.

The disks of both images were full. One had a snapshot of 2,500 symbolic links, when `project create` copied
each of those. In the other, the flushes of writes under a snapshot had filled the logs.
"""

import errno
import json
import os

import pytest
from disk_format_support import IMAGE_DIRECTORY, extract_archive
from harness import KIB, run_gyrefs, wait_until
from system_calls import expect_error

IMAGE_PATH = IMAGE_DIRECTORY / "version-5-full-metadata.tar.xz"
IMAGE_SHA256 = "73eb34f9a607e647f39f282db095a51092154afd466c9dafc2f14a53469c3c1f"
LINK_COUNT = 2500
LARGE_FILE_SIZE = 88 * KIB * KIB
# Eight nodes have written one byte to each of 1,930 files of a snapshot. The header of each has a large ACL.
UNFLUSHED_IMAGE_PATH = IMAGE_DIRECTORY / "version-5-unflushed-versions.tar.xz"
UNFLUSHED_IMAGE_SHA256 = "2d7abacaffb42cf438fa79c8d087240aca295a5118e92a8db72fb99298e08fd3"
UNFLUSHED_NODE_COUNT = 8
UNFLUSHED_FILE_COUNT = 3000
UNFLUSHED_LARGE_FILE_SIZE = 88_735_744


def try_to_write_file(path):
    try:
        path.write_bytes(bytes(64 * KIB))
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


@pytest.mark.parametrize("deleted_object", ["file", "snapshot"])
def test_deadlocked_cluster_starts_and_frees_space(make_cluster, deleted_object):
    cluster = make_cluster(start=False)
    extract_archive(cluster, IMAGE_PATH, IMAGE_SHA256)
    cluster.up(nodes=1, address_generation=1)
    mount = cluster.mounts[0]
    for root in (mount, mount / ".snapshots" / "nightly"):
        assert (root / "kept").read_bytes() == bytes(range(256)) * KIB
        for index in range(LINK_COUNT):
            assert os.readlink(root / "tree" / str(index)) == f"{index:04}" * 1000
    assert (mount / "large").read_bytes() == bytes(LARGE_FILE_SIZE)

    with expect_error(errno.ENOSPC):
        (mount / "new").touch()
    problems = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)["problems"]
    assert any("is overfull, and admits only removals" in problem for problem in problems)
    assert any("the metadata area is overfull" in log for log in cluster.read_logs().values())

    if deleted_object == "file":
        (mount / "large").unlink()
    else:
        run_gyrefs("snapshot", "delete", mount, "nightly")
    wait_until(lambda: try_to_write_file(mount / "new"))


@pytest.mark.parametrize("deleted_object", ["file", "snapshot"])
def test_cluster_with_unflushed_writes_under_a_snapshot_starts_and_frees_space(make_cluster, deleted_object):
    cluster = make_cluster(start=False)
    extract_archive(cluster, UNFLUSHED_IMAGE_PATH, UNFLUSHED_IMAGE_SHA256)
    written_files = set(json.loads((cluster.directory / "expected.json").read_text())["written_files"])
    cluster.up(nodes=1, address_generation=1)
    mount = cluster.mounts[0]
    snapshot = mount / ".snapshots" / "nightly"
    wait_until(lambda: "waits for metadata space" in cluster.read_logs()["manager-0"])
    for root in (mount, snapshot):
        assert (root / "kept").read_bytes() == bytes(range(256)) * KIB
    assert (mount / "large").read_bytes() == bytes(UNFLUSHED_LARGE_FILE_SIZE)

    if deleted_object == "file":
        (mount / "large").unlink()
    else:
        run_gyrefs("snapshot", "delete", mount, "nightly")
    wait_until(lambda: cluster.read_logs()["manager-0"].count("recovered node-") == UNFLUSHED_NODE_COUNT, 300)
    for index in range(UNFLUSHED_FILE_COUNT):
        assert (mount / "data" / str(index)).read_bytes() == (b"x" if index in written_files else b"")
        assert deleted_object == "snapshot" or (snapshot / "data" / str(index)).stat().st_size == 0
    # The writes have taken the space of the snapshot.
    (mount / "large").unlink(missing_ok=True)
    wait_until(lambda: try_to_write_file(mount / "new"))

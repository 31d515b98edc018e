"""A cluster that version 0.5.0 has deadlocked by filling its disk logs starts, and can be emptied.

Its disks were full, and had a snapshot of 2,500 symbolic links, when `project create` copied each of those.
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

"""Open bugs of snapshots, quotas and the repair. Each test asserts the promised result."""

import contextlib
import subprocess
import time

from disk_format_support import extract_image
from harness import make_command
from known_issue_support import is_successful, mark_known_issue


def test_entry_that_is_added_during_a_creation_hides_no_snapshot(make_cluster):
    cluster = make_cluster(nodes=3, block_servers=3, managers=1)
    (cluster.mounts[0] / "file").touch()
    # The creation waits until the lease of this node has ended.
    cluster.pause("node-2")
    with subprocess.Popen(make_command("snapshot", "create", cluster.mounts[0], "backup")) as creation:
        time.sleep(1.5)
        with contextlib.suppress(FileExistsError):
            (cluster.mounts[1] / ".snapshots").mkdir()
    cluster.resume("node-2")
    assert creation.returncode != 0 or (cluster.mounts[0] / ".snapshots/backup/file").exists()


@mark_known_issue("a mistyped path such as /home must get no protection", strict=True)
def test_job_does_not_write_to_a_mount_point_that_has_been_refused(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    (tmp_path / "local").touch()
    subprocess.run(make_command("mount", cluster.config_path, tmp_path), capture_output=True, timeout=60)
    assert not is_successful((tmp_path / "output").touch)


@mark_known_issue("disk format 4 has no count of the allocated bytes", strict=True)
def test_block_count_of_a_sparse_file_of_format_4_omits_its_holes(make_cluster):
    cluster = make_cluster(start=False)
    extract_image(cluster, 4)
    cluster.up(nodes=1, address_generation=1)
    status = (cluster.mounts[0] / "sparse").stat()
    assert status.st_blocks * 512 < status.st_size / 2

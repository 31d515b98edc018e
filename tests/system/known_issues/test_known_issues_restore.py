"""Open bugs of a node that keeps running while all disks are replaced by old images."""

import shutil
import subprocess

from fault_support import SHORT_LEASE
from harness import wait_until
from known_issue_support import is_successful, mark_known_issue


@mark_known_issue("the daemon waits for a generation of the file that the old images lack", strict=False)
def test_running_node_reads_a_file_that_was_truncated_after_the_images(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    images = {cluster.get_disk_path(f"block-server-{index}"): tmp_path / str(index) for index in range(3)}
    names = ["block-server-0", "block-server-1", "block-server-2", "manager-0"]
    path = cluster.mounts[0] / "file"
    path.write_text("old")
    for restores_images in (False, True):
        cluster.kill(*names)
        for disk, image in images.items():
            shutil.copy(*((image, disk) if restores_images else (disk, image)))
        for name in names:
            cluster.start(name)
        if not restores_images:
            wait_until(lambda: is_successful(path.write_text, "new"))
    with subprocess.Popen(["sh", "-c", 'until cat "$0"; do sleep 0.1; done', path]) as reader:
        try:
            exit_code = reader.wait(15)
        except subprocess.TimeoutExpired:
            exit_code = None
            reader.kill()
            # Only this ends the pending request.
            cluster.kill("node-0")
    assert exit_code == 0

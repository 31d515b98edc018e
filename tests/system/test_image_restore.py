"""The restore of disk images in docs/operations.md."""

import shutil

from harness import MIB
from test_administration import wait_for_health
from test_disk_management import ADDED, add_server, has_contents, write_file


def test_images_are_restored_after_a_disk_was_added(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    data = write_file(cluster, "data", MIB)
    cluster.down()
    paths = [cluster.config_path, *cluster.directory.glob("disk/*.img")]
    for path in paths:
        shutil.copy(path, tmp_path)
    cluster.up()
    add_server(cluster, key="added")
    write_file(cluster, "data", 2 * MIB)
    cluster.down()

    cluster.get_disk_path(ADDED).unlink()
    for path in paths:
        shutil.copy(tmp_path / path.name, path)
    cluster.up()
    assert has_contents(cluster.mounts[0], "data", data)
    wait_for_health(cluster, "healthy")

"""A node that keeps running while all disks are replaced by old images."""

import errno
import shutil

import pytest
from fault_support import SHORT_LEASE
from harness import wait_until
from known_issue_support import is_successful
from lost_locks_support import Interpreter

SERVERS = [f"block-server-{index}" for index in range(3)]
PROCESSES = [*SERVERS, "manager-0"]


@pytest.mark.fixed_expulsion_timeout
def test_read_only_descriptor_is_not_reopened_on_another_history(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB",
                           lease_duration=SHORT_LEASE)
    path = cluster.mounts[0] / "file"
    path.write_text("old")

    def restart_servers(copy_disk):
        cluster.kill(*PROCESSES)
        for name in SERVERS:
            copy_disk(cluster.get_disk_path(name), tmp_path / name)
        for name in PROCESSES:
            cluster.start(name)
        wait_until(lambda: is_successful(path.read_text))

    def overwrite_file():
        with path.open("r+") as file:
            file.write("new")

    with Interpreter(cluster.mounts[0]) as reader:
        reader.run_statements("file = os.open(f'{root}/file', os.O_RDONLY)")
        restart_servers(shutil.copy)
        wait_until(lambda: is_successful(overwrite_file))
        reader.run_statements("assert os.pread(file, 3, 0) == b'new'")
        restart_servers(lambda disk, image: shutil.copy(image, disk))
        assert path.read_text() == "old"
        assert reader.get_error("os.pread(file, 3, 0)") == errno.EIO

"""Open bugs of quotas and projects. Each test asserts the promised result."""

import os

import pytest
from harness import MIB, open_descriptor, run_concurrently, run_gyrefs, wait_until
from known_issue_support import is_successful, mark_known_issue

pytestmark = pytest.mark.parametrize("cluster", [{"nodes": 2, "block_servers": 3, "managers": 1}],
                                     indirect=True, ids=["small"])


def create_project(cluster, *limits):
    project = cluster.mounts[0] / "project"
    project.mkdir()
    run_gyrefs("project", "create", project)
    run_gyrefs("quota", "set", project, "--project", *limits)
    return project


@mark_known_issue("the lookup of stat keeps the file open for 2 s")
def test_file_that_another_thread_removes_after_estale_frees_its_quota(cluster):
    mount = cluster.mounts[0]
    project = create_project(cluster, "--bytes=1MiB")
    (project / "old").write_bytes(bytes(MIB))
    run_gyrefs("snapshot", "create", mount, "backup")
    with open_descriptor(mount / ".snapshots/backup/project/old", os.O_RDONLY) as descriptor:
        run_gyrefs("snapshot", "delete", mount, "backup")
        wait_until(lambda: not is_successful(os.fstat, descriptor))
        (project / "old").stat()
        run_concurrently([(project / "old").unlink])
        assert is_successful((project / "new").write_bytes, b"data")

"""Fixtures that start real clusters, check them after the test, and always remove them."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite(*(path.stem for path in Path(__file__).parent.glob("support/*.py")))

from harness import (SANITIZER_REPORT, Cluster, become_subreaper, clear_immutable_flags,  # noqa: E402
                     list_mount_points)

PRINTED_LOG_LINE_COUNT = 15


def pytest_configure():
    become_subreaper()


@pytest.fixture(autouse=True)
def reap_orphans():
    """Ends after the other fixtures. Zombies slow each search of /proc in all later tests."""
    yield
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0] != 0:
            pass


@pytest.fixture
def tmp_path(tmp_path):
    """Like that of pytest, which could not remove an immutable mount point."""
    yield tmp_path
    clear_immutable_flags(tmp_path)


def print_logs(logs, previous_logs):
    """Prints the last lines that each process added to `previous_logs`. Pytest shows them on a failure."""
    for name, log in logs.items():
        lines = log.removeprefix(previous_logs.get(name, "")).splitlines()
        print(f"--- {name}", *(lines if SANITIZER_REPORT.search(log) else lines[-PRINTED_LOG_LINE_COUNT:]),
              sep="\n")


def check_and_remove_cluster(cluster):
    test_logs = cluster.read_logs()
    print_logs(test_logs, {})
    try:
        if cluster.config_path.exists() and cluster.expects_clean_fsck:
            result = cluster.fsck()
            assert result.returncode == 0, f"fsck failed: {result.stdout}{result.stderr}"
    finally:
        cluster.run_command("down", check=False)
        print("=== Teardown")
        print_logs(cluster.read_logs(), test_logs)
        print(f"Unexpected exits: {cluster.unexpected_exits}")
        reporting_processes = [name for name, log in cluster.read_logs().items()
                               if SANITIZER_REPORT.search(log)]
        assert list_mount_points(cluster.directory) == []
        clear_immutable_flags(cluster.directory.parent)
        shutil.rmtree(cluster.directory, ignore_errors=True)
    assert cluster.pids == {}
    assert cluster.unexpected_exits == []
    assert reporting_processes == [], "these processes logged a sanitizer report"


@pytest.fixture
def make_cluster(request, tmp_path_factory):
    """Returns a function that creates a Cluster and, unless `start` is false, calls its `up`.

    After the test, fsck must be clean, and every daemon that the test did not kill must exit with 0.
    The disks are in memory, so that the latency of a shared device cannot exceed a short timeout.
    """

    def create_cluster(directory_name="cluster", start=True, disk_size="256MiB", cluster_type=Cluster,
                       **options):
        if request.node.get_closest_marker("on_device"):
            parent = tmp_path_factory.mktemp("gyrefs")
        else:
            parent = Path(tempfile.mkdtemp(prefix="gyrefs-test.", dir="/dev/shm"))
            request.addfinalizer(lambda: subprocess.run(["rm", "-r", "--one-file-system", parent]))
        cluster = cluster_type(parent / directory_name)
        request.addfinalizer(lambda: check_and_remove_cluster(cluster))
        if start:
            cluster.up(disk_size=disk_size, **options)
        return cluster

    return create_cluster


@pytest.fixture
def cluster(request, make_cluster):
    """A running cluster with the default settings and small disks: 4 nodes, 6 block servers, 3 managers.

    An indirect parameter has further arguments of `make_cluster`.
    """
    return make_cluster(**getattr(request, "param", {}))

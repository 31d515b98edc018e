"""The default settings on the interfaces of Linux 4.18. The coherence and set-id tests run on them too."""

import errno
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from denied_paths import restart_with_denied_paths
from harness import KIB, MIB, list_agents_of, open_descriptor, run_benchmark, wait_until
from old_kernel import OldKernelCluster
from system_calls import expect_error

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(cluster_type=OldKernelCluster, nodes=2, block_servers=3, managers=1)


@pytest.mark.on_device
@pytest.mark.parametrize("use_direct_io", [True, False])
def test_forecast_cycle_needs_no_io_uring(make_cluster, use_direct_io):
    cluster = make_cluster(cluster_type=OldKernelCluster, nodes=2, use_direct_io=use_direct_io)
    assert "Seccomp:\t2" in Path(f"/proc/{cluster.pids['block-server-0']}/status").read_text()
    assert run_benchmark("forecast", *cluster.mounts, "--size=32MiB", "--terrain-size=8MiB")["verified"]


def test_requests_have_32_pages(cluster):
    local, remote = cluster.get_paths("file")
    data = random.Random(1).randbytes(200 * KIB)
    with open_descriptor(local) as descriptor:
        assert os.writev(descriptor, [b"x"] * 32) == 32
        assert "split_call_count" not in cluster.get_stats(0)
        assert os.writev(descriptor, [b"y"] * 33) == 33
        assert os.write(descriptor, data) == len(data)
        assert cluster.get_stats(0)["split_call_count"] == 2
    assert remote.read_bytes() == b"x" * 32 + b"y" * 33 + data


def test_execution_is_not_inspected(cluster):
    """An inspection would deadlock on a real Linux 4.18. Here it would fail."""
    local, remote = cluster.get_paths("program")
    shutil.copy(shutil.which("true"), remote)

    def has_executed_without_inspection():
        with subprocess.Popen(["sh", "-c", 'read line; exec "$0"', local], stdin=subprocess.PIPE) as shell:
            restart_with_denied_paths(cluster, "node-0", f"*/{shell.pid}/syscall")
            start_time = time.monotonic()
        # A lookup that takes over 100 ms starts an inspection, for which its reply does not wait.
        may_have_slow_lookup = time.monotonic() - start_time > 0.1
        assert shell.returncode == 0
        is_inspected = "caller_inspection_failure_count" in cluster.get_stats(0)
        assert may_have_slow_lookup or not is_inspected
        return not is_inspected

    wait_until(has_executed_without_inspection)


def test_agent_lowers_the_cached_size(cluster):
    local, remote = cluster.get_paths("file")
    remote.write_bytes(bytes(MIB))
    with open_descriptor(local):
        os.truncate(remote, 10)
        assert local.read_bytes() == bytes(10)
    assert list_agents_of(cluster.pids["node-0"])
    assert "attribute_refresh_failure_count" not in cluster.get_stats(0)


def test_supervisor_ends_the_connection_of_a_killed_daemon(cluster):
    supervisor_id = cluster.find_supervisor("node-0")
    cluster.kill("node-0")
    wait_until(lambda: os.waitpid(supervisor_id, os.WNOHANG) == (supervisor_id, 0))
    with expect_error(errno.ENOTCONN):
        os.listdir(cluster.mounts[0])

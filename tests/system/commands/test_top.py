"""`gyrefs top` and the metrics by user and job."""

import contextlib
import fcntl
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness import KIB, open_descriptor, run_gyrefs, wait_until
from metrics_support import METRICS_PORT, get_endpoints, send_request

USER_ID, OTHER_USER_ID = 4001, 4002
# Runs the statements of its first argument on `descriptor`, and then waits for the end of its input.
PROGRAM = """import fcntl, os, sys
sys.stdin.readline()
descriptor = os.open("file", os.O_RDWR)
exec(sys.argv[1])
sys.stdin.read()
"""


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, metrics_port=METRICS_PORT)
    (cluster.mounts[0] / "file").write_bytes(bytes(64 * KIB))
    (cluster.mounts[0] / "file").chmod(0o666)
    return cluster


@pytest.fixture
def slurm_cgroup():
    """A descendant of this process's cgroup, with a path like that of a step of the Slurm job 81234."""
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text().splitlines()]
    own_path = Path("/proc/self/cgroup").read_text().rpartition("0::")[2].strip()
    directories = [fields[1] + own_path for fields in mounts if fields[2] == "cgroup2"]
    if not directories or not os.access(directories[0], os.W_OK):
        pytest.skip("this process has no writable cgroup of version 2")
    parent = Path(tempfile.mkdtemp(prefix="slurm-gyrefs-test.", dir=directories[0]))
    step = parent / "job_81234/step_0"
    step.mkdir(parents=True)
    yield step
    for directory in step, step.parent, parent:
        directory.rmdir()


@contextlib.contextmanager
def run_program(mount, user_id, statements, cgroup=None):
    # The change of the directory is a request of root, which precedes the move to `cgroup`.
    with subprocess.Popen([sys.executable, "-I", "-c", PROGRAM, statements], stdin=subprocess.PIPE, cwd=mount,
                          user=user_id) as process:
        if cgroup:
            (cgroup / "cgroup.procs").write_text(str(process.pid))
        process.stdin.write(b"\n")
        process.stdin.flush()
        yield
    assert process.returncode == 0


def get_report(cluster, *options):
    return json.loads(run_gyrefs("top", cluster.config_path, "--json", *options).stdout)


def list_totals(cluster, keys, *options):
    rows = get_report(cluster, "--interval=0", "--sort=bytes", *options)["rows"]
    return [tuple(row[key] for key in keys) for row in rows if row["user_id"] != 0]


def test_bytes_are_summed_by_user_and_job_over_all_nodes(cluster, slurm_cgroup):
    first, second = cluster.mounts
    write = "os.pwrite(descriptor, bytes({}), 0)".format
    with (run_program(first, USER_ID, write(3000), slurm_cgroup),
          run_program(second, USER_ID, write(2000), slurm_cgroup),
          run_program(second, USER_ID, write(100)),
          run_program(second, OTHER_USER_ID, "os.pread(descriptor, 700, 0)")):
        keys = "user_id", "node_count", "read_bytes", "write_bytes"
        expected = [(USER_ID, 2, 0, 5000), (OTHER_USER_ID, 1, 700, 0), (USER_ID, 1, 0, 100)]
        wait_until(lambda: list_totals(cluster, keys) == expected)
    assert list_totals(cluster, keys, "--by=user") == [(USER_ID, 2, 0, 5100), (OTHER_USER_ID, 1, 700, 0)]
    assert list_totals(cluster, ["job", "node", "write_bytes"], "--by=node")[:2] == [
        ("slurm:81234", "node-0", 3000), ("slurm:81234", "node-1", 2000)]
    table = run_gyrefs("top", cluster.config_path, "--interval=0", "--sort=bytes", "--limit=2").stdout
    assert re.search(r"^4001 +2 +0 B +4.9 KiB +\d+ +\S+ s +slurm:81234\n\nRows beyond --limit", table, re.M)
    metrics = send_request(get_endpoints(cluster)["node-0"], "/metrics")[1]
    assert "# TYPE gyrefs_job_write_bytes_total counter" in metrics
    assert re.search(r'^gyrefs_job_write_bytes_total{.*job_id="slurm:81234".*user="4001"} 3000$',
                     metrics, re.M)


def test_interval_shows_a_wait_in_progress_without_earlier_bytes(cluster):
    with contextlib.ExitStack() as programs, open_descriptor(cluster.mounts[0] / "file") as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        statements = "os.write(descriptor, b'x'); fcntl.flock(descriptor, fcntl.LOCK_EX)"
        programs.enter_context(run_program(cluster.mounts[1], USER_ID, statements))
        wait_until(lambda: '"flock lock"' in run_gyrefs("waiters", cluster.config_path, "--json").stdout)
        wait_until(lambda: list_totals(cluster, ["write_bytes"]) == [(1,)])
        report = get_report(cluster, "--interval=200ms")
    row, = (row for row in report["rows"] if row["user_id"] == USER_ID)
    assert (row["write_bytes"], row["request_count"], report["interval_seconds"]) == (0, 0, 0.2)
    assert row["wait_seconds"] >= 0.2


@pytest.mark.parametrize("option", ["--interval=61s", "--interval=-1s", "--by=file", "--limit=-1"])
def test_invalid_option_is_a_usage_error(option):
    result = run_gyrefs("top", "missing.toml", option, check=False)
    assert result.returncode == 2 and option.split("=")[0] in result.stderr

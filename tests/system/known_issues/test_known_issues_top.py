"""Open bugs of `gyrefs top`. Each test asserts the promised result."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from administration_support import wait_for_result
from harness import run_gyrefs
from known_issue_support import mark_known_issue

USER_ID = 4001
TASK_PROGRAM = "import sys; input(); open('log', 'ab', buffering=0).write(bytes(5)); sys.stdin.read()"


@pytest.fixture
def task_cgroups():
    """Descendants of this process's cgroup, with the paths of two tasks of one job of Slurm 26.05."""
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text().splitlines()]
    own_path = Path("/proc/self/cgroup").read_text().rpartition("0::")[2].strip()
    directories = [fields[1] + own_path for fields in mounts if fields[2] == "cgroup2"]
    if not directories or not os.access(directories[0], os.W_OK):
        pytest.skip("this process has no writable cgroup of version 2")
    scope = Path(tempfile.mkdtemp(suffix="_slurmstepd.scope", dir=directories[0]))
    cgroups = [scope / f"s7Q2M4XW9B3T00/step_0/user/task_{index}" for index in range(2)]
    for cgroup in cgroups:
        cgroup.mkdir(parents=True)
    yield cgroups
    for directory, _, _ in os.walk(scope, topdown=False):
        os.rmdir(directory)


@mark_known_issue("only a cgroup named job_ID is recognized as a Slurm job", strict=True)
def test_tasks_of_a_slurm_job_with_a_sluid_share_one_row(make_cluster, task_cgroups):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    cluster.mounts[0].chmod(0o777)

    def list_rows():
        report = json.loads(run_gyrefs("top", cluster.config_path, "--json", "--interval=0").stdout)
        return [row for row in report["rows"] if row["user_id"] == USER_ID and row["write_bytes"]]

    tasks = [subprocess.Popen([sys.executable, "-I", "-c", TASK_PROGRAM], stdin=subprocess.PIPE, bufsize=0,
                              cwd=cluster.mounts[0], user=USER_ID) for _ in task_cgroups]
    try:
        for task, cgroup in zip(tasks, task_cgroups):
            (cgroup / "cgroup.procs").write_text(str(task.pid))
            task.stdin.write(b"\n")
        rows = wait_for_result(list_rows, lambda rows: sum(row["write_bytes"] for row in rows) == 10)
    finally:
        for task in tasks:
            task.communicate()
    assert [row["job"] for row in rows] == ["slurm:s7Q2M4XW9B3T00"]

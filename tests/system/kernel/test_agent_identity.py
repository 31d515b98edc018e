"""The daemon distinguishes the requests of its kernel agents from those of applications."""

import os
import signal
import subprocess
import sys

import pytest
from harness import list_agents_of, open_descriptor, wait_until
from lost_locks_support import FORK_PROGRAM

# A child with the process id argv[2] opens argv[1], and prints its mode after a line of input.
MODE_PROGRAM = "import os, sys" + FORK_PROGRAM + """
if fork_with_id(int(sys.argv[2])) == 0:
    descriptor = os.open(sys.argv[1], os.O_RDONLY)
    print("opened", flush=True)
    input()
    print(oct(os.fstat(descriptor).st_mode & 0o777), flush=True)
    os._exit(0)
os.wait()
"""


def test_process_with_the_id_of_a_killed_agent_gets_current_attributes(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    local, remote = cluster.get_paths("file")
    remote.write_bytes(b"data")
    remote.chmod(0o644)
    directory = cluster.mounts[1] / "directory"
    directory.mkdir()
    with open_descriptor(cluster.mounts[0] / "directory", os.O_RDONLY):
        directory.rename(cluster.mounts[1] / "renamed")
    [agent] = list_agents_of(cluster.pids["node-0"])
    os.kill(agent, signal.SIGKILL)
    wait_until(lambda: not os.path.exists(f"/proc/{agent}"))
    with subprocess.Popen([sys.executable, "-c", MODE_PROGRAM, local, str(agent)], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as program:
        if program.stdout.readline() != "opened\n":
            output = program.stdout.read()
            assert "clone3 failed" in output
            pytest.skip(output.splitlines()[-1])
        remote.chmod(0o600)
        assert program.communicate("\n")[0] == "0o600\n"

"""Open bugs of `disk add` and `fsck --repair`. Each test asserts the promised result."""

import os
import signal
import subprocess
import time

from administration_support import get_status
from disk_management_support import append_server, run_disk_command
from harness import MIB, make_command, run_gyrefs, zero_file
from known_issue_support import is_successful, mark_known_issue
from system_calls import open_on_failing_node


@mark_known_issue("a repair that has found a loss expels nodes until it ends")
def test_resumed_repair_expels_no_node_of_a_repaired_cluster(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=4, managers=1, disk_size="64MiB")
    for index in range(40):
        (cluster.mounts[0] / str(index)).write_bytes(os.urandom(MIB))
    cluster.terminate("node-0")
    lost_names = ("block-server-0", "block-server-1")
    cluster.kill(*lost_names)
    for name in lost_names:
        zero_file(cluster.get_disk_path(name))
    for name in lost_names:
        cluster.start(name)
    command = make_command("fsck", cluster.config_path, "--repair")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as first_repair:
        try:
            next(line for line in first_repair.stdout if line.startswith("Marking"))
            first_repair.send_signal(signal.SIGSTOP)
            time.sleep(6)
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            cluster.start("node-0")
            with open_on_failing_node(cluster.mounts[0] / "output") as descriptor:
                first_repair.send_signal(signal.SIGCONT)
                first_repair.communicate()
                is_writable = is_successful(os.write, descriptor, b"data")
        finally:
            first_repair.kill()
    assert is_writable

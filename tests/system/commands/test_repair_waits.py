"""fsck and disk replace say for what they wait, and no node keeps its incarnation across a merge."""

import contextlib
import mmap
import os
import re
import signal
import subprocess
import time

import repair_waits_support
from damage_support import get_report
from fault_support import get_leader
from harness import MIB, get_error_message, make_command, run_gyrefs, wait_until, zero_file
from known_issue_cache_support import is_successful
from repair_waits_support import capture_output, corrupt_all_replicas, start_full_cluster_with_zeroed_disk
from system_calls import open_on_failing_node

cluster = repair_waits_support.cluster

FILE_CONTENT = b"MARKER" * 100
# The damaged replica set can also have the cluster record, so the leader can resign during the scrub.
SCRUB_ERROR = re.compile("replicas of some metadata are damaged|no answer from a cluster manager")


def test_repair_without_a_leader_ends_the_incarnation_of_a_mounted_node(cluster):
    corrupt_all_replicas(cluster)
    cluster.restart("manager-0")
    assert "Merging" in run_gyrefs("fsck", cluster.config_path, "--repair").stdout
    assert cluster.get_stats(0)["expulsion_count"] > 0


def test_files_of_a_node_that_was_paused_during_a_merge_survive_its_crash(cluster):
    corrupt_all_replicas(cluster)
    cluster.pause("node-0")
    cluster.restart("manager-0")
    paths = [cluster.mounts[0] / f"new-{index}" for index in range(10)]
    command = ["timeout", "40", *make_command("fsck", cluster.config_path, "--repair")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as repair:
        any("joined the cluster" in line for line in repair.stdout)
        cluster.resume("node-0")
        # The expulsion of the node must not depend on the rest of the repair.
        repair.terminate()
    wait_until(lambda: is_successful(paths[0].touch))
    for path in paths:
        path.write_bytes(b"d" * 15000)
    cluster.restart("node-0")
    assert [path.name for path in paths if not is_successful(path.read_bytes)] == []


def store_inline_file(cluster, manager_count=1):
    """Starts `cluster`, and returns when each disk has FILE_CONTENT as metadata and no node is mounted."""
    cluster.up(nodes=1, block_servers=3, managers=manager_count, disk_size="64MiB")
    (cluster.mounts[0] / "file").write_bytes(FILE_CONTENT)
    cluster.terminate("node-0")
    # A checkpoint needs only a majority of the replicas. The catch-up after a restart completes the others.
    for index in range(3):
        cluster.terminate(f"block-server-{index}")
        cluster.start(f"block-server-{index}")
        wait_until(lambda: not get_report(cluster)["problems"])


def corrupt_inline_file(cluster):
    for path in cluster.directory.glob("disk/*.img"):
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
            while (offset := disk.find(FILE_CONTENT[:300])) >= 0:
                disk[offset] ^= 1


def test_scrub_fails_if_an_earlier_scrub_has_just_dropped_every_replica(cluster):
    store_inline_file(cluster)
    corrupt_inline_file(cluster)
    capture_output("scrub", cluster.config_path, timeout=1)
    assert SCRUB_ERROR.search(get_error_message("scrub", cluster.config_path))


def test_scrub_ends_if_its_data_step_needs_damaged_metadata(cluster):
    store_inline_file(cluster, manager_count=2)
    cluster.start("node-0")
    (cluster.mounts[0] / "large").write_bytes(os.urandom(8 * MIB))
    corrupt_inline_file(cluster)
    assert SCRUB_ERROR.search(capture_output("scrub", cluster.config_path, timeout=90))


def test_repair_without_a_leader_takes_no_unlisted_manager_for_a_node(cluster):
    store_inline_file(cluster, manager_count=2)
    config_path = cluster.config_path.with_name("one_manager.toml")
    text, table_count = re.subn(r"\[\[manager\]\]\naddress = .*\nname = .manager-1.\n", "",
                                cluster.config_path.read_text())
    assert table_count == 1
    config_path.write_text(text)
    # After this, manager-0 leads, and manager-1 renews its lease as a standby.
    cluster.terminate("manager-1")
    wait_until(lambda: get_leader(cluster) == "manager-0")
    cluster.start("manager-1")
    wait_until(lambda: not get_report(cluster)["problems"])
    corrupt_inline_file(cluster)
    get_error_message("scrub", cluster.config_path)
    cluster.restart("manager-0")
    with subprocess.Popen(make_command("fsck", config_path, "--repair"), stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True) as repair:
        line = next((line for line in repair.stdout if re.search("Merging|is mounted", line)), "")
        repair.kill()
    assert "Merging" in line


def test_commands_report_a_rebuild_without_progress(cluster, tmp_path):
    start_full_cluster_with_zeroed_disk(cluster)
    commands = {tmp_path / "fsck.log": ("fsck", cluster.config_path),
                tmp_path / "replace.log": ("disk", "replace", cluster.config_path, "block-server-1")}
    with contextlib.ExitStack() as stack:
        for log_path, arguments in commands.items():
            log = stack.enter_context(log_path.open("wb"))
            process = stack.enter_context(subprocess.Popen(make_command(*arguments), stderr=log))
            stack.callback(process.kill)
        wait_until(lambda: all("has made no progress" in log_path.read_text() for log_path in commands))


def test_crash_after_a_clean_repair_causes_no_report_of_a_damaged_log(cluster):
    cluster.up(nodes=1, block_servers=6, managers=1, fault_tolerance=1, disk_size="64MiB")
    (cluster.mounts[0] / "file").write_bytes(b"data")
    cluster.terminate("node-0")
    # They have all replicas of one of the leader's logs.
    names = [f"block-server-{index}" for index in (4, 5, 0)]
    cluster.kill(*names)
    for name in names:
        zero_file(cluster.get_disk_path(name))
    for name in names:
        cluster.start(name)
    run_gyrefs("fsck", cluster.config_path, "--repair")
    cluster.kill_all()
    cluster.up(nodes=0)
    result = run_gyrefs("fsck", cluster.config_path, check=False)
    assert result.returncode == 0, result.stdout


def test_crash_of_a_standby_after_a_clean_repair_causes_no_report_of_a_damaged_log(cluster):
    cluster.up(nodes=1, block_servers=3, managers=2, disk_size="64MiB")
    marker = b"MARKER" * 50
    (cluster.mounts[0] / "file").write_bytes(marker)
    cluster.terminate("node-0")
    names = [f"block-server-{index}" for index in range(3)]
    cluster.kill(*names)
    for name in names:
        path = cluster.get_disk_path(name)
        path.write_bytes(path.read_bytes().replace(marker, marker.lower()))
        cluster.start(name)
    assert "Merging the damaged replicas" in run_gyrefs("fsck", cluster.config_path, "--repair").stdout
    cluster.kill_all()
    cluster.up(nodes=0)
    result = run_gyrefs("fsck", cluster.config_path, check=False)
    assert result.returncode == 0, result.stdout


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

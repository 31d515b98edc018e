"""`gyrefs status`, `waiters`, `inspect`, `node expel` and `scrub`, and the logs of an expulsion."""

import errno
import json
import os
import re
import signal
import subprocess

import pytest
from administration_support import get_status, wait_for_health, wait_for_result
from fault_support import SHORT_LEASE
from file_layout import DIRECT_SHARD_WRITES, list_disks, list_regions, read_sectors, write_full_stripes
from harness import (KIB, MIB, corrupt_data_area, get_error_message, make_command, open_descriptor,
                     run_gyrefs, wait_until, zero_file)

pytestmark = pytest.mark.sanitizer
SMALL_CLUSTER = {"nodes": 2, "block_servers": 3, "managers": 2, "disk_size": "64MiB"}
ENTRY_NAME = "distinctive-name"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(**SMALL_CLUSTER)


def get_report(*arguments):
    return json.loads(run_gyrefs(*arguments, "--json").stdout)


def get_states(entries):
    return {entry["name"]: entry["state"] for entry in entries}


def wait_for_waiter(cluster, kind):
    def list_waiters():
        waiters = get_report("waiters", cluster.config_path)["waiters"]
        return [waiter for waiter in waiters if waiter["kind"] == kind]

    return wait_for_result(list_waiters, bool)[0]


def start_script(script, *arguments):
    """Starts a Python process, and returns it once it has printed a line. Its input ends in `communicate`.

    The test process holds no descriptor in a mount, because exec would flush it, which blocks during a pause.
    """
    process = subprocess.Popen(["/usr/bin/python3", "-uc", "import fcntl, os, sys\n" + script, *arguments],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    return process


def test_status_follows_failures_and_repair(cluster):
    write_full_stripes(cluster, "file", os.urandom(MIB))
    status = wait_for_health(cluster, "healthy")
    assert status["problems"] == []
    assert set(get_states(status["members"])) == {"node-0", "node-1", "manager-0", "manager-1"}
    assert all(member["lease_seconds"] > 0 for member in status["members"])
    assert sorted(get_states(status["managers"]).values()) == ["active", "leader"]
    assert 0 < status["capacity"]["free_bytes"] <= status["capacity"]["total_bytes"]
    assert re.search(r"(?s)is healthy\n.*\nnode-1 +active", run_gyrefs("status", cluster.config_path).stdout)

    cluster.kill("block-server-0")
    status = wait_for_result(lambda: get_status(cluster),
                             lambda status: get_states(status["disks"])["block-server-0"] == "down")
    assert (status["health"], status["failed_group_count"]) == ("degraded", 1)
    assert status["repair"]["backlog_bytes"] >= MIB
    cluster.get_disk_path("block-server-0").unlink()
    cluster.start("block-server-0")
    assert wait_for_health(cluster, "healthy")["repair"]["repaired_bytes"] > 0

    cluster.kill("block-server-1", "block-server-2", "manager-1")
    status = wait_for_result(lambda: get_status(cluster), lambda status: status["epoch"] is None)
    assert status["health"] == "critical"
    assert get_states(status["managers"]) == {"manager-0": "no_quorum", "manager-1": "down"}
    assert get_states(status["disks"])["block-server-1"] == "unreachable"
    assert "no cluster manager answers" in run_gyrefs("status", cluster.config_path, check=False).stdout
    cluster.up()
    wait_for_health(cluster, "healthy")


def wipe_disks(cluster, *indices):
    """Restarts the block servers and managers with those disks zeroed."""
    cluster.down()
    for index in indices:
        zero_file(cluster.get_disk_path(f"block-server-{index}"))
    cluster.up(nodes=0)


def reports_waiting_disks(cluster):
    status = get_status(cluster)
    return status["health"] == "critical" and "disks wait for admission" in " ".join(status["problems"])


def test_status_reports_a_wipe_beyond_the_fault_tolerance_until_the_repair(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER, lease_duration=SHORT_LEASE)
    (cluster.mounts[0] / "file").write_bytes(b"data")
    wipe_disks(cluster, 2)
    wait_for_health(cluster, "healthy")
    for indices in ((0, 1), (1, 2)):
        wipe_disks(cluster, *indices)
        assert reports_waiting_disks(cluster)
        assert "disks wait for admission" in get_error_message("fsck", cluster.config_path)
        assert reports_waiting_disks(cluster)
        assert "Accepting the loss of metadata" in run_gyrefs("fsck", cluster.config_path, "--repair").stdout
        wait_for_health(cluster, "healthy")
        assert "may be lost" not in cluster.fsck().stdout
    cluster.up(nodes=1)
    assert (cluster.mounts[0] / "file").read_bytes() == b"data"


def test_repair_reports_the_inodes_that_a_wipe_has_lost(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=6, managers=1, disk_size="64MiB", fault_tolerance=1,
                           lease_duration=SHORT_LEASE)
    for index in range(60):
        (cluster.mounts[0] / str(index)).write_bytes(b"data")
    # A log that is replayed after the wipe would restore the inodes.
    cluster.terminate("node-0")
    wait_until(lambda: "node-0" not in get_states(get_status(cluster)["members"]))
    wipe_disks(cluster, 3, 4, 5)
    assert reports_waiting_disks(cluster)
    assert re.search(r"whose inode \d+ is lost", run_gyrefs("fsck", cluster.config_path, "--repair").stdout)


def test_status_shows_the_version_of_each_process(cluster):
    version = run_gyrefs("--version").stdout.split()[1]

    def list_versions():
        report = get_status(cluster)
        return [entry["version"] for key in ("managers", "disks", "members") for entry in report[key]]

    # A member reports its version with the first renewal of its lease.
    wait_until(lambda: set(list_versions()) == {version})
    lines = run_gyrefs("status", cluster.config_path, check=False).stdout.splitlines()
    assert {line.split()[0] for line in lines if line.endswith(version)} == set(cluster.pids)


def test_status_watch_prints_one_json_line_for_each_report(cluster):
    with subprocess.Popen(make_command("status", cluster.config_path, "--watch", "--json"),
                          stdout=subprocess.PIPE) as process:
        reports = [json.loads(process.stdout.readline()) for _ in range(2)]
        process.terminate()
    assert process.returncode == -signal.SIGTERM
    assert [report["cluster"] for report in reports] == [cluster.load_config()["cluster_name"]] * 2


def test_waiters_finds_a_paused_token_holder_and_metanode(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER, lease_duration="60s")
    assert run_gyrefs("waiters", cluster.config_path, "--min-wait=1h").stdout == "No waiters\n"
    (cluster.mounts[0] / "run").mkdir()
    holder_path, waiter_path = cluster.get_paths("run/check\npoint")
    holder_path.write_bytes(b"x" * 64 * KIB)
    writer = start_script("file = os.open(sys.argv[1], os.O_WRONLY); os.pwrite(file, b'y', 0); print();"
                          "sys.stdin.read(); os.pwrite(file, b'y' * 100, 8192)", waiter_path)
    holder_path.write_bytes(b"z" * 64 * KIB)
    # This makes node-0 the metanode of the directory.
    os.utime(holder_path.parent, (1, 1))
    cluster.pause("node-0")
    try:
        writer.stdin.close()
        waiter = wait_for_waiter(cluster, "data token")
        assert (waiter["waiter"]["name"], waiter["path"]) == ("node-1", "/run/check\npoint")
        assert (waiter["mode"], waiter["begin"], waiter["end"]) == ("write", 8192, 8292)
        assert get_states(waiter["holders"]) == {"node-0": "unresponsive"}
        table = re.sub(" +", " ", run_gyrefs("waiters", cluster.config_path).stdout)
        assert "node-1 - data token write [8192, 8292) node-0 (unresponsive) /run/check\\npoint\n" in table

        # This lookup needs no token, but an answer from the paused metanode.
        lookup = start_script("print(); os.path.exists(sys.argv[1])", cluster.mounts[1] / "run/absent")
        assert get_states(wait_for_waiter(cluster, "metanode reply")["holders"]) == {"node-0": "unresponsive"}
        wait_until(lambda: get_states(get_status(cluster)["members"])["node-0"] == "silent")
    finally:
        cluster.resume("node-0")
    assert (writer.wait(), lookup.wait()) == (0, 0)
    assert cluster.get_stats(0)["expulsion_count"] == 0


@pytest.mark.parametrize("function, kind, byte_range", [
    ("lockf(file, fcntl.LOCK_EX, 10, 5)", "fcntl lock", (5, 15)),
    ("flock(file, fcntl.LOCK_EX)", "flock lock", (0, None)),
])
def test_expulsion_frees_a_lock_and_is_logged(cluster, function, kind, byte_range):
    holder_path, waiter_path = cluster.get_paths("lock")
    open_file = "file = open(sys.argv[1], 'w');"
    holder = start_script(f"{open_file} fcntl.{function}; print(); sys.stdin.read()", holder_path)
    waiter_process = start_script(f"{open_file} print(); fcntl.{function}", waiter_path)
    waiter = wait_for_waiter(cluster, kind)
    assert (waiter["pid"], waiter["path"]) == (waiter_process.pid, "/lock")
    assert (waiter["begin"], waiter["end"]) == byte_range
    assert get_states(waiter["holders"]) == {"node-0": "active"}

    description = f"node-0 (incarnation {waiter['holders'][0]['incarnation']})"
    assert f"{description}: recovered" in run_gyrefs("node", "expel", cluster.config_path, "node-0").stderr
    assert waiter_process.wait() == 0
    holder.communicate()
    for line in ("expelled NAME in epoch .*: an administrator has requested it", r"fenced NAME in \d+ ms",
                 r"replayed the metadata of NAME in \d+ ms", r"replayed the dirty writes of NAME in \d+ ms",
                 r"recovered NAME \d+ ms after its expulsion"):
        pattern = line.replace("NAME", re.escape(description))
        wait_until(lambda: re.search(pattern, "".join(cluster.read_logs().values())))


def test_lock_waiter_gets_enotconn_when_its_node_stops(cluster):
    holder_path, waiter_path = cluster.get_paths("lock")
    holder = start_script("file = open(sys.argv[1], 'w'); fcntl.flock(file, fcntl.LOCK_EX); print();"
                          "sys.stdin.read()", holder_path)
    waiter = start_script("file = open(sys.argv[1]); print()\ntry: fcntl.flock(file, fcntl.LOCK_EX)\n"
                          "except OSError as error: print(error.errno)", waiter_path)
    wait_for_waiter(cluster, "flock lock")
    cluster.terminate("node-1")
    assert int(waiter.communicate()[0]) == errno.ENOTCONN
    holder.communicate()


def test_expel_of_a_paused_node_keeps_its_writes(cluster):
    command = ("node", "expel", cluster.config_path)
    assert 'no active member has the name "node-9"' in get_error_message(*command, "node-9")
    assert "and that incarnation" in get_error_message(*command, "node-0", "--incarnation=999")
    writer = start_script("file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); os.write(file, b'data');"
                          "print(); sys.stdin.read()", cluster.mounts[0] / "file")
    cluster.pause("node-0")
    run_gyrefs(*command, "node-0")
    assert (cluster.mounts[1] / "file").read_bytes() == b"data"
    cluster.resume("node-0")
    writer.communicate()
    wait_until(lambda: cluster.get_stats(0)["expulsion_count"] == 1)


def test_inspect_shows_the_metanode_tokens_and_layout(cluster):
    first_path, second_path = cluster.get_paths("file")
    write_full_stripes(cluster, "file", os.urandom(32 * KIB))
    with open_descriptor(first_path) as descriptor:
        # This makes node-0 the metanode.
        os.ftruncate(descriptor, MIB)
        for index in range(1, 40):
            os.pwrite(descriptor, os.urandom(32 * KIB), index * MIB)
    report = wait_for_result(lambda: get_report("inspect", second_path), lambda report: report["next_offset"])
    assert (report["inode"], report["metanode"]) == (first_path.stat().st_ino, "node-0")
    tokens = {(token["name"], token["kind"], token["mode"]) for token in report["tokens"]}
    assert ("node-0", "data", "write") in tokens
    # An extent ends early at the end of its region.
    assert sum(entry["length"] for entry in report["layout"] if entry["offset"] < MIB) == 32 * KIB
    assert sorted(list_disks(report["layout"][0])) == [f"block-server-{index}" for index in range(3)]
    assert get_report("inspect", second_path, "--offset=1MiB")["layout"][0]["offset"] == MIB
    assert "The layout continues with --offset" in run_gyrefs("inspect", second_path).stdout
    assert get_report("inspect", cluster.mounts[1])["layout"] == []
    assert "is not a GyreFS mount" in get_error_message("inspect", cluster.config_path)
    assert "No such file" in get_error_message("inspect", cluster.mounts[0] / "absent")


def write_and_close_regions(cluster, data):
    write_full_stripes(cluster, "file", data)
    cluster.unmount(0)
    wait_for_health(cluster, "healthy")


def test_scrub_repairs_silent_corruption_and_reports_loss(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER, **DIRECT_SHARD_WRITES, scrub_interval="0s", data_cache_size=0)
    data = os.urandom(4 * MIB)
    write_and_close_regions(cluster, data)
    # Without the repair of each disk, the corruption of the next would lose the file.
    for index in range(3):
        corrupt_data_area(cluster.get_disk_path(f"block-server-{index}"))
        result = run_gyrefs("scrub", cluster.config_path, "--json")
        report = json.loads(result.stdout)
        assert "(100%)" in result.stderr
        assert report["scrubbed_bytes"] >= len(data) and report["repaired_sector_count"] > 0
    summary = run_gyrefs("scrub", cluster.config_path).stdout
    assert " 0 sectors repaired, 0 regions incomplete, 0 B lost" in summary
    assert (cluster.mounts[1] / "file").read_bytes() == data

    for index in range(2):
        corrupt_data_area(cluster.get_disk_path(f"block-server-{index}"))
    assert "cannot be recovered" in get_error_message("scrub", cluster.config_path)
    assert get_status(cluster)["health"] == "critical"
    (cluster.mounts[1] / "file").unlink()
    wait_for_health(cluster, "healthy")


def test_lost_data_is_reported_by_the_next_leader_until_it_is_readable(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER, **DIRECT_SHARD_WRITES, scrub_interval="0s", data_cache_size=0)
    data = os.urandom(4 * MIB)
    write_and_close_regions(cluster, data)
    disk_paths = [cluster.get_disk_path(f"block-server-{index}") for index in range(2)]
    for path in disk_paths:
        corrupt_data_area(path)
    assert "cannot be recovered" in get_error_message("scrub", cluster.config_path)
    lost_size = get_status(cluster)["repair"]["lost_bytes"]
    assert lost_size >= len(data)

    leader = next(name for name, state in get_states(get_status(cluster)["managers"]).items()
                  if state == "leader")
    cluster.terminate(leader)
    cluster.start(leader)
    status = wait_for_result(lambda: get_status(cluster), lambda status: status["repair"])
    assert (status["health"], status["repair"]["lost_bytes"]) == ("critical", lost_size)

    # The second call restores the bits.
    corrupt_data_area(disk_paths[0])
    assert get_report("scrub", cluster.config_path)["lost_bytes"] == 0
    wait_for_health(cluster, "healthy")
    assert (cluster.mounts[1] / "file").read_bytes() == data


def test_scrub_continues_at_a_new_leader(cluster):
    write_and_close_regions(cluster, os.urandom(MIB))
    leader, = (manager["name"] for manager in get_status(cluster)["managers"] if manager["state"] == "leader")
    # This holds the scrub in its metadata phase.
    cluster.pause("block-server-0")
    with subprocess.Popen(make_command("scrub", cluster.config_path, "--json"), stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as scrub:
        assert scrub.stderr.readline().startswith(b"Scrubbing")
        cluster.kill(leader)
        cluster.resume("block-server-0")
        assert json.loads(scrub.communicate()[0])["scrubbed_bytes"] >= MIB


def store_directory_entry(cluster, block_server):
    """Creates ENTRY_NAME, and returns when `block_server` has a record of it that nothing will replace."""
    (cluster.mounts[1] / ENTRY_NAME).mkdir()
    # Either node may be the metanode, whose next checkpoint would make the present record obsolete.
    for name in [name for name in cluster.pids if name.startswith("node")]:
        cluster.terminate(name)
    wait_for_health(cluster, "healthy")
    # The checkpoint needs only a majority of the replicas. The catch-up after a restart completes this one.
    cluster.terminate(block_server)
    cluster.start(block_server)
    wait_for_health(cluster, "healthy")


def corrupt_directory_entry(disk_path):
    """Flips one bit in each copy of ENTRY_NAME on a disk."""
    name = ENTRY_NAME.encode()
    with disk_path.open("r+b") as disk:
        offsets = [match.start() for match in re.finditer(name, disk.read())]
        assert offsets
        for offset in offsets:
            os.pwrite(disk.fileno(), bytes([name[0] ^ 1]), offset)
        os.fsync(disk.fileno())


def test_scrub_repairs_metadata(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER, scrub_interval="0s")
    store_directory_entry(cluster, "block-server-0")
    corrupt_directory_entry(cluster.get_disk_path("block-server-0"))
    assert get_report("scrub", cluster.config_path)["corrupt_metadata_entry_count"] > 0
    wait_for_health(cluster, "healthy")
    assert get_report("scrub", cluster.config_path)["corrupt_metadata_entry_count"] == 0
    cluster.kill("block-server-1")
    assert "no answer from block-server-1" in get_error_message("scrub", cluster.config_path)
    cluster.start("node-1")
    assert (cluster.mounts[1] / ENTRY_NAME).is_dir()
    cluster.start("block-server-1")


def test_scrub_fails_if_every_replica_of_an_entry_is_corrupt(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER, scrub_interval="0s")
    store_directory_entry(cluster, "block-server-0")
    server_names = [f"block-server-{index}" for index in range(3)]
    for name in server_names[1:]:
        cluster.terminate(name)
        cluster.start(name)
        wait_for_health(cluster, "healthy")
    for name in server_names:
        corrupt_directory_entry(cluster.get_disk_path(name))
    cluster.expects_clean_fsck = False
    # The damaged replica set also has the cluster record, so the leader can resign during the scrub.
    assert re.search("replicas of some metadata are damaged|no answer from a cluster manager",
                     get_error_message("scrub", cluster.config_path))


def test_background_scrub_repairs_what_nobody_reads(make_cluster):
    cluster = make_cluster(**SMALL_CLUSTER, **DIRECT_SHARD_WRITES, scrub_interval="1s")
    data_disk, metadata_disk = (cluster.get_disk_path(f"block-server-{index}") for index in range(2))
    write_and_close_regions(cluster, os.urandom(MIB))
    regions = list_regions(cluster.mounts[1] / "file")
    store_directory_entry(cluster, "block-server-1")
    intact_sectors = read_sectors(data_disk, regions)

    # No scrub may repair a part of the damage before the rest is written.
    cluster.pause("block-server-0", "block-server-1")
    corrupt_data_area(data_disk)
    corrupt_directory_entry(metadata_disk)
    assert intact_sectors and not read_sectors(data_disk, regions).items() & intact_sectors.items()
    cluster.resume("block-server-0", "block-server-1")
    wait_until(lambda: read_sectors(data_disk, regions) == intact_sectors)
    wait_until(lambda: ENTRY_NAME.encode() in metadata_disk.read_bytes())
    wait_for_health(cluster, "healthy")

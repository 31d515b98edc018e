"""Snapshots through mounts."""

import errno
import fcntl
import json
import mmap
import os
import re
import shutil
import struct
import subprocess
import time

import pytest
from damage_support import DATA_OFFSET
from disk_format_support import IMAGE_SHA256_BY_VERSION, extract_image
from file_layout import DIRECT_SHARD_WRITES
from harness import (MIB, get_error_message, make_command, open_descriptor, run_concurrently, run_gyrefs,
                     wait_until)
from metrics_support import METRICS_PORT, get_endpoints, send_request
from pause_support import pause_process
from users import User, impersonate


def list_snapshots(directory):
    return json.loads(run_gyrefs("snapshot", "list", directory, "--json").stdout)["snapshots"]


def read_tree(root):
    """Returns all that a backup stores of each path, except the access time."""
    tree = {}
    for path in root.rglob("*"):
        status = path.lstat()
        contents = os.readlink(path) if path.is_symlink() else path.read_bytes() if path.is_file() else None
        attributes = {name: os.getxattr(path, name, follow_symlinks=False)
                      for name in os.listxattr(path, follow_symlinks=False)}
        tree[path.relative_to(root)] = (status.st_mode, status.st_uid, status.st_gid, status.st_nlink,
                                        status.st_mtime_ns, contents, attributes)
    return tree


def remove_all_entries(directory):
    subprocess.run(["find", directory, "-mindepth", "1", "-delete"], check=True)


def get_free_bytes(path):
    space = os.statvfs(path)
    return space.f_bavail * space.f_frsize


@pytest.mark.sanitizer
def test_backup_from_a_snapshot_restores_a_removed_tree(cluster, tmp_path):
    mount = cluster.mounts[0]
    (mount / "run/empty").mkdir(parents=True)
    (mount / "run/checkpoint").write_bytes(os.urandom(20 * MIB + 1))
    (mount / "run/link").symlink_to("checkpoint")
    (mount / "log").write_text("step 1\n")
    os.link(mount / "log", mount / "run/log")
    os.setxattr(mount / "log", "user.job", b"7")
    with open_descriptor(mount / "sparse") as descriptor:
        os.pwrite(descriptor, b"end", 5 * MIB)
    expected_tree = read_tree(mount)
    assert not (mount / ".snapshots").exists()

    report = json.loads(run_gyrefs("snapshot", "create", cluster.mounts[1], "nightly", "--json").stdout)
    assert (report["name"], report["state"], report["directory_inode"]) == ("nightly", "ready", 1)
    assert list_snapshots(cluster.mounts[2]) == [report]
    free_bytes = get_free_bytes(mount)
    os.setxattr(mount / "log", "user.job", b"8")
    remove_all_entries(mount)
    assert os.listdir(mount) == [] and os.listdir(mount / ".snapshots") == ["nightly"]
    snapshot = cluster.mounts[3] / ".snapshots/nightly"
    assert read_tree(snapshot) == expected_tree
    assert (snapshot / "run/../../..").samefile(cluster.mounts[3])

    archive = tmp_path / "backup.tar"
    backup = subprocess.run(["tar", "--sparse", "--xattrs", "-cf", archive, "-C", snapshot, "."],
                            check=True, capture_output=True)
    assert backup.stderr == b""
    run_gyrefs("snapshot", "delete", mount, "nightly")
    assert not snapshot.exists() and list_snapshots(mount) == []
    wait_until(lambda: get_free_bytes(mount) >= free_bytes + 16 * MIB)
    subprocess.run(["tar", "--xattrs", "-xf", archive, "-C", mount], check=True)
    assert read_tree(mount) == expected_tree
    remove_all_entries(mount)
    assert "1 inodes, 0 regions, 0 bytes of data: clean" in cluster.fsck().stdout


def test_snapshot_is_one_instant_of_writers_on_all_nodes(cluster):
    """Each step writes its number through one mount after another, so the numbers never ascend."""
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in cluster.get_paths("steps")]
    step_count = 0

    def write_step():
        nonlocal step_count
        step_count += 1
        for index, descriptor in enumerate(descriptors):
            os.pwrite(descriptor, struct.pack("q", step_count), 8 * index)

    def create_snapshots():
        for index in range(10):
            run_gyrefs("snapshot", "create", cluster.mounts[index % len(descriptors)], str(index))

    write_step()
    run_concurrently([create_snapshots], background=[write_step])
    for descriptor in descriptors:
        os.close(descriptor)
    cluster.kill_all()
    cluster.up()
    numbers = []
    for index in range(10):
        steps = struct.unpack("4q", (cluster.mounts[0] / f".snapshots/{index}/steps").read_bytes())
        assert list(steps) == sorted(steps, reverse=True) and steps[0] - steps[-1] <= 1
        numbers.append(steps[0])
    assert numbers == sorted(numbers) and numbers[0] < numbers[-1]


def test_snapshot_is_readable_in_every_way_and_refuses_changes(cluster):
    mount = cluster.mounts[0]
    data = os.urandom(MIB)
    (mount / "directory").mkdir()
    (mount / "file").write_bytes(data)
    shutil.copy("/bin/true", mount / "program")
    run_gyrefs("snapshot", "create", mount, "first")
    (mount / "file").write_bytes(b"new")
    snapshot = mount / ".snapshots/first"
    subprocess.run([snapshot / "program"], check=True, cwd=snapshot / "directory")
    subprocess.run(["cp", "-a", snapshot / "file", mount / "restored"], check=True)
    assert (mount / "restored").read_bytes() == data
    with open_descriptor(snapshot / "file", os.O_RDONLY) as descriptor:
        with mmap.mmap(descriptor, 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == data
        assert os.lseek(descriptor, 0, os.SEEK_HOLE) == os.lseek(descriptor, 0, os.SEEK_END) == MIB
        os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        fcntl.lockf(descriptor, fcntl.LOCK_SH)
        for change in [
            lambda: fcntl.flock(descriptor, fcntl.LOCK_EX),
            lambda: os.open(snapshot / "file", os.O_WRONLY),
            lambda: os.open(snapshot / "file", os.O_RDONLY | os.O_TRUNC),
            lambda: os.open(snapshot / "new", os.O_CREAT),
            lambda: os.chmod(snapshot / "file", 0),
            lambda: os.utime(snapshot / "file"),
            lambda: os.setxattr(snapshot / "file", "user.name", b""),
            lambda: os.unlink(snapshot / "file"),
            lambda: os.rmdir(snapshot / "directory"),
            lambda: os.rmdir(snapshot),
            lambda: os.mkdir(mount / ".snapshots/second"),
            lambda: os.rename(snapshot / "file", mount / "moved"),
            lambda: os.rename(mount / "directory", snapshot / "moved"),
            lambda: os.rename(mount / "directory", mount / ".snapshots"),
        ]:
            with pytest.raises(OSError) as failure:
                change()
            assert failure.value.errno == errno.EROFS
        assert os.pread(descriptor, MIB, 0) == data
        run_gyrefs("snapshot", "delete", cluster.mounts[1], "first")
        run_gyrefs("snapshot", "create", cluster.mounts[1], "first")
        assert (snapshot / "file").read_bytes() == b"new"
        with pytest.raises(OSError, match="Stale"):
            os.pread(descriptor, MIB, 0)


def test_users_read_a_project_snapshot_with_their_old_permissions(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, metrics_port=METRICS_PORT)
    mount = cluster.mounts[0]
    project = mount / "project"
    project.mkdir()
    run_gyrefs("project", "create", project)
    (project / "public").write_text("public")
    (project / "private").touch(0o600)
    run_gyrefs("snapshot", "create", project, "daily")
    run_gyrefs("snapshot", "create", mount, "daily")
    (project / "private").chmod(0o644)
    (project / "public").unlink()
    cluster.directory.parent.chmod(0o755)
    with impersonate(User(4001)):
        assert (project / ".snapshots/daily/public").read_text() == "public"
        with pytest.raises(PermissionError):
            (project / ".snapshots/daily/private").read_text()
        with pytest.raises(PermissionError):
            os.setxattr(project, "system.gyrefs.snapshots", b"\x0a\x03\x0a\x01a")
        assert len(json.loads(os.getxattr(mount, "system.gyrefs.snapshots"))) == 1
    assert "has snapshots" in get_error_message("project", "remove", project)
    table = run_gyrefs("snapshot", "list", mount).stdout
    assert re.search(rf"daily +project {project.stat().st_ino} +ready", table)
    _, metrics = send_request(get_endpoints(cluster)["manager-0"], "/metrics")
    assert re.search(r'^gyrefs_snapshots{.*state="ready".*} 2$', metrics, re.MULTILINE)
    run_gyrefs("snapshot", "delete", mount, f"--id={list_snapshots(project)[0]['id']}")
    assert [snapshot["directory_inode"] for snapshot in list_snapshots(mount)] == [1]
    run_gyrefs("project", "remove", project)


def test_invalid_commands_fail_with_a_message(cluster, tmp_path):
    mount = cluster.mounts[0]
    (mount / "directory").mkdir()
    (mount / "project/.snapshots").mkdir(parents=True)
    run_gyrefs("project", "create", mount / "project")
    binary_name = os.fsdecode(b"\xff\n")
    run_gyrefs("snapshot", "create", mount, binary_name)
    for arguments, message in [
        (("create", mount, binary_name), "already has a snapshot"),
        (("create", mount, "a/b"), "must not contain"),
        (("create", mount, ".."), "must not be empty"),
        (("create", mount, "x" * 256), "at most 255 bytes"),
        (("create", mount / "directory", "name"), "neither the root"),
        (("create", mount / "project", "name"), "would hide the snapshots"),
        (("create", mount / ".snapshots", "name"), "Read-only"),
        (("create", tmp_path, "name"), "not a GyreFS mount"),
        (("delete", mount, "name"), "no such snapshot"),
        (("delete", mount), "Exactly 1 option"),
        (("list", tmp_path), "not a GyreFS mount"),
    ]:
        assert message in get_error_message("snapshot", *arguments)
    assert len(list_snapshots(mount)) == 1
    run_gyrefs("snapshot", "delete", mount, binary_name)


@pytest.mark.parametrize("version", IMAGE_SHA256_BY_VERSION)
def test_data_of_earlier_formats_is_preserved(make_cluster, version):
    cluster = make_cluster(start=False)
    extract_image(cluster, version)
    cluster.up(nodes=2, address_generation=1, flush_interval="100ms")
    mount = cluster.mounts[0]
    expected_tree = read_tree(mount)
    run_gyrefs("snapshot", "create", mount, "upgrade")
    remove_all_entries(mount)
    assert read_tree(cluster.mounts[1] / ".snapshots/upgrade") == expected_tree
    run_gyrefs("snapshot", "delete", mount, "upgrade")
    assert "1 inodes, 0 regions, 0 bytes of data: clean" in cluster.fsck().stdout


def test_snapshot_contains_a_copy_whole_or_not_at_all(make_cluster):
    mount, remote_mount = make_cluster(nodes=2, block_servers=3, managers=1).mounts
    size = 96 * MIB
    (mount / "source").write_bytes(bytes(size))

    def create_snapshot_during_copy():
        wait_until(lambda: (remote_mount / "target").stat().st_size > 0)
        run_gyrefs("snapshot", "create", remote_mount, "backup")

    with open_descriptor(mount / "source") as source, open_descriptor(mount / "target") as target:
        copied_size, _ = run_concurrently([lambda: os.copy_file_range(source, target, size),
                                           create_snapshot_during_copy])
    assert (mount / ".snapshots/backup/target").stat().st_size in (0, copied_size)


def test_fsck_names_a_damaged_file_that_only_a_snapshot_contains(make_cluster):
    cluster = make_cluster(nodes=1, disk_size="64MiB", block_servers=3, managers=1, **DIRECT_SHARD_WRITES)
    cluster.expects_clean_fsck = False
    mount = cluster.mounts[0]
    (mount / "thesis.tex").write_bytes(os.urandom(MIB))
    run_gyrefs("snapshot", "create", mount, "backup")
    (mount / "thesis.tex").unlink()
    cluster.down()
    for name in "block-server-0", "block-server-1":
        with cluster.get_disk_path(name).open("r+b") as disk:
            disk.seek(DATA_OFFSET)
            disk.write(bytes(64 * MIB - DATA_OFFSET))
    output = cluster.run_command("fsck", "--repair", check=False).stdout
    assert "/.snapshots/backup/thesis.tex: data in a snapshot is lost" in output


@pytest.mark.parametrize("action", ["snapshot create {} backup", "quota set {} --project --bytes=1GiB"],
                         ids=["snapshot", "quota"])
def test_waiting_command_does_not_block_its_directory(make_cluster, action):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, lease_duration="30s")
    project = cluster.mounts[0] / "project"
    project.mkdir()
    run_gyrefs("project", "create", project)
    # This takes the metanode role of the root directory, which either node can have.
    cluster.mounts[0].chmod(0o711)
    with pause_process(cluster, "node-1"):
        command = subprocess.Popen(make_command(*(word.format(project) for word in action.split())))
        for _ in range(20):
            time.sleep(0.1)
            assert os.listdir(project) == []
        assert command.poll() is None
    assert command.wait() == 0


def test_deletion_of_a_snapshot_advances_the_times_of_the_snapshot_directory(make_cluster):
    mount = make_cluster(nodes=1, block_servers=3, managers=1).mounts[0]
    for name in "older", "newer":
        run_gyrefs("snapshot", "create", mount, name)
    before = (mount / ".snapshots").stat()
    run_gyrefs("snapshot", "delete", mount, "newer")
    after = (mount / ".snapshots").stat()
    assert after.st_mtime_ns > before.st_mtime_ns and after.st_ctime_ns > before.st_ctime_ns

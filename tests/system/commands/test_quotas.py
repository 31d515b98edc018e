"""Projects, usage and quotas through mounts."""

import errno
import json
import os
import re
import subprocess

import pytest
from disk_format_support import IMAGE_SHA256_BY_VERSION, extract_image
from harness import KIB, MIB, get_error_message, open_descriptor, run_concurrently, run_gyrefs, wait_until
from known_issue_support import is_successful
from metrics_support import METRICS_PORT, get_endpoints, send_request
from users import User, impersonate

USER = User(4001, supplementary_group_ids=(4002,))


def list_accounts(*arguments):
    report = json.loads(run_gyrefs(*arguments, "--json").stdout)
    return {(account["kind"], account["id"]): account for account in report["accounts"]}


def get_project_usage(path):
    account = list_accounts("usage", path)["project", path.stat().st_ino]
    return account["bytes"]["used"], account["inodes"]["used"]


def write_until_failure(path, write_size):
    """Returns the errno value, and the number of bytes that were written."""
    byte_count = 0
    try:
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
            while True:
                byte_count += os.write(descriptor, bytes(write_size))
    except OSError as error:
        return error.errno, byte_count


@pytest.mark.sanitizer
def test_writers_on_all_nodes_fill_a_project_exactly(cluster):
    projects = cluster.get_paths("weather")
    (projects[0] / "old").mkdir(parents=True)
    (projects[0] / "old/terrain").write_bytes(bytes(MIB))
    run_gyrefs("project", "create", projects[1])
    assert get_project_usage(projects[2]) == (MIB, 3)
    run_gyrefs("quota", "set", projects[3], "--project", "--bytes=20MiB", "--inodes=100")

    paths = [project / str(index) for index, project in enumerate(projects)]
    results = run_concurrently([lambda path=path: write_until_failure(path, 256 * KIB) for path in paths])
    assert {error for error, _ in results} == {errno.EDQUOT}
    assert sum(byte_count for _, byte_count in results) == 19 * MIB
    assert get_project_usage(projects[0]) == (20 * MIB, 7)
    space = os.statvfs(projects[1] / "old")
    assert (space.f_blocks * space.f_frsize, space.f_bavail) == (20 * MIB, 0)
    assert (space.f_files, space.f_ffree) == (100, 93)
    assert "/weather  20.0 MiB  -     20.0 MiB" in run_gyrefs("quota", "show", cluster.mounts[0]).stdout

    with open_descriptor(projects[2] / "old/terrain") as descriptor:
        assert os.pwrite(descriptor, b"new", 0) == 3
    (cluster.mounts[0] / "outside").write_bytes(bytes(MIB))
    with pytest.raises(OSError, match="cross-device"):
        (cluster.mounts[0] / "outside").rename(projects[0] / "outside")
    subprocess.run(["mv", projects[0] / "old/terrain", cluster.mounts[0]], check=True)
    (projects[1] / "last").write_bytes(bytes(MIB))

    run_gyrefs("project", "remove", projects[0])
    (cluster.mounts[0] / "outside").rename(projects[0] / "outside")
    assert set(list_accounts("quota", "show", cluster.mounts[0])) == {("user", 0), ("group", 0)}


def test_limits_of_a_user_and_a_group_survive_a_crash_of_every_process(cluster):
    cluster.mounts[0].chmod(0o777)
    run_gyrefs("quota", "set", cluster.mounts[0], f"--user={USER.user_id}", "--bytes=2MiB")
    run_gyrefs("quota", "set", cluster.mounts[0], f"--group={USER.user_id}", "--inodes=2")
    cluster.directory.parent.chmod(0o755)
    with impersonate(USER):
        (cluster.mounts[1] / "first").write_bytes(bytes(MIB))
    cluster.kill_all()
    cluster.up()
    with impersonate(USER):
        assert write_until_failure(cluster.mounts[2] / "second", 4 * KIB) == (errno.EDQUOT, MIB)
        with pytest.raises(OSError, match="quota"):
            (cluster.mounts[3] / "third").mkdir()
        report = json.loads(os.getxattr(cluster.mounts[0], "system.gyrefs.quota"))
        with pytest.raises(PermissionError):
            os.getxattr(cluster.mounts[0], "system.gyrefs.quota.list")
        with pytest.raises(PermissionError):
            os.setxattr(cluster.mounts[0], "system.gyrefs.quota", b"\x10\x00")
    assert [(account["kind"], account["id"], account["bytes"]["used"]) for account in report["accounts"]] == [
        ("user", 4001, 2 * MIB), ("group", 4001, 2 * MIB), ("group", 4002, 0)]


def test_expired_soft_limit_is_enforced_and_exported(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, metrics_port=METRICS_PORT)
    project = cluster.mounts[0] / "project"
    project.mkdir()
    run_gyrefs("project", "create", project)
    (project / "first").write_bytes(bytes(8 * KIB))
    run_gyrefs("quota", "set", project, "--project", "--soft-bytes=4KiB", "--soft-inodes=9", "--grace=1h")
    (project / "second").write_bytes(bytes(8 * KIB))
    run_gyrefs("quota", "set", project, "--project", "--grace=0s")
    assert write_until_failure(project / "third", 1) == (errno.EDQUOT, 0)
    assert "expired" in run_gyrefs("usage", project).stdout
    _, metrics = send_request(get_endpoints(cluster)["manager-0"], "/metrics")
    assert dict(re.findall(r'^gyrefs_quota_(\w+){.*kind="project".*} (\d+)$', metrics, re.MULTILINE)) == {
        "used_bytes": "16384", "used_inodes": "4", "soft_limit_bytes": "4096", "soft_limit_inodes": "9"}


def test_listing_has_more_accounts_than_one_reply(cluster):
    for user_id in range(5000, 5200):
        path = cluster.mounts[0] / str(user_id)
        path.touch()
        os.chown(path, user_id, user_id)
    assert len(list_accounts("quota", "show", cluster.mounts[1])) == 2 * 201


def test_invalid_commands_give_clear_errors(cluster, tmp_path):
    mount = cluster.mounts[0]
    (mount / "tree").mkdir()
    (mount / "tree/file").touch()
    os.link(mount / "tree/file", mount / "link")
    for arguments, message in [
        (("project", "create", mount / "tree"), "file has a hard link outside"),
        (("project", "create", mount / "link"), "must be a directory"),
        (("project", "create", mount), "root directory"),
        (("project", "create", tmp_path), "not a GyreFS mount"),
        (("project", "remove", mount / "tree"), "not the root of a project"),
        (("quota", "set", mount / "tree", "--project", "--bytes=1G"), "not the directory of a project"),
        (("quota", "set", mount, "--user=root", "--bytes=1G"), "cannot have limits"),
        (("quota", "set", mount, "--user=no-such-user", "--bytes=1G"), "no user has the name"),
        (("quota", "set", mount, "--user=7", "--bytes=2000P"), "exceeds 2^60"),
        (("quota", "set", mount, "--user=7", "--inodes=-1"), "--inodes"),
        (("quota", "set", mount, "--user=7", "--grace=soon"), "not a duration"),
        (("quota", "set", mount, "--user=7"), "At least 1 option"),
        (("usage", tmp_path), "not a GyreFS mount"),
    ]:
        assert message in get_error_message(*arguments)


@pytest.mark.parametrize("version", IMAGE_SHA256_BY_VERSION)
def test_data_of_earlier_formats_is_counted_and_limited(make_cluster, version):
    cluster = make_cluster(start=False)
    extract_image(cluster, version)
    cluster.up(nodes=2, address_generation=1, flush_interval="100ms")
    mount = cluster.mounts[0]
    assert "gyrefs quota scan" in run_gyrefs("usage", mount).stderr
    project = mount / "project"
    paths = list(mount.iterdir())
    project.mkdir()
    run_gyrefs("quota", "scan", mount)
    accounts = list_accounts("quota", "show", mount).values()
    users = [account for account in accounts if account["kind"] == "user"]
    inode_count = len({path.lstat().st_ino for path in [mount, *mount.rglob("*")]})
    byte_count = sum(account["bytes"]["used"] for account in users)
    assert sum(account["inodes"]["used"] for account in users) == inode_count
    assert run_gyrefs("usage", mount).stderr == ""

    for path in paths:
        path.rename(project / path.name)
    run_gyrefs("project", "create", project)
    assert get_project_usage(project) == (byte_count, inode_count - 1)
    run_gyrefs("quota", "set", project, "--project", f"--bytes={byte_count + 8 * KIB}")
    assert write_until_failure(cluster.mounts[1] / "project/later", 4 * KIB) == (errno.EDQUOT, 8 * KIB)
    assert f" {byte_count + 8 * KIB} bytes of data: clean" in cluster.fsck().stdout


def test_integer_with_a_leading_zero_is_decimal(make_cluster):
    mount = make_cluster(nodes=1, block_servers=3, managers=1).mounts[0]
    run_gyrefs("quota", "set", mount, "--user=4001", "--inodes=010", "--soft-inodes", "09")
    limits = list_accounts("quota", "show", mount)["user", 4001]["inodes"]
    assert (limits["hard_limit"], limits["soft_limit"]) == (10, 9)


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_file_that_is_removed_after_estale_frees_its_quota(make_cluster, removal):
    mount = make_cluster(nodes=1, block_servers=3, managers=1).mounts[0]
    project = mount / "project"
    project.mkdir()
    run_gyrefs("project", "create", project)
    run_gyrefs("quota", "set", project, "--project", "--bytes=1MiB")
    (project / "empty").touch()
    (project / "old").write_bytes(bytes(MIB))
    run_gyrefs("snapshot", "create", mount, "backup")
    with open_descriptor(mount / ".snapshots/backup/project/old", os.O_RDONLY) as descriptor:
        run_gyrefs("snapshot", "delete", mount, "backup")
        wait_until(lambda: not is_successful(os.fstat, descriptor))
        if removal == "unlink":
            (project / "old").unlink()
        else:
            (project / "empty").rename(project / "old")
        (project / "new").write_bytes(b"data")

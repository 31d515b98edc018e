"""Unusual paths in the arguments and the configuration of commands."""

import json
import os
import re
import subprocess
import zlib

import pytest
from disk_management_support import edit_config
from harness import MIB, get_error_message, make_command, run_gyrefs


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    cluster.down()
    return cluster


def test_format_refuses_one_file_as_the_disk_of_several_hosts(cluster):
    text = cluster.config_path.read_text()
    for index, server in enumerate(cluster.load_config()["block_server"]):
        host, port = server["address"].split(":")
        text = text.replace(server["address"], f"{host.rpartition('.')[0]}.{index + 1}:{port}")
    config_path = cluster.directory / "hosts.toml"
    config_path.write_text(re.sub(r"(?m)^disk = .*", 'disk = "shared.img"', text))
    assert "is the disk of several block servers" in get_error_message("format", config_path)
    assert not (cluster.directory / "shared.img").exists()


@pytest.mark.parametrize("create_link", [os.symlink, os.link])
def test_refused_format_preserves_a_shared_disk_file_below_disk_size(cluster, create_link):
    cluster.expects_clean_fsck = False
    disk_path = cluster.get_disk_path("block-server-0")
    expected_checksum = zlib.crc32(disk_path.read_bytes())
    link_path = cluster.get_disk_path("block-server-1")
    link_path.unlink()
    create_link(disk_path, link_path)
    edit_config(cluster, 'disk_size = "64MiB"', 'disk_size = "128MiB"')
    error_message = get_error_message("format", cluster.config_path, "--force")
    assert "is the disk of several block servers" in error_message
    assert disk_path.exists(), f"the refused format deleted {disk_path}"
    actual_checksum = zlib.crc32(disk_path.read_bytes())
    assert actual_checksum == expected_checksum


def test_failed_format_preserves_a_disk_file_below_disk_size(cluster):
    cluster.expects_clean_fsck = False
    disk_path = cluster.get_disk_path("block-server-0")
    expected_checksum = zlib.crc32(disk_path.read_bytes())
    edit_config(cluster, 'disk_size = "64MiB"', 'disk_size = "128MiB"')
    # The parent of this path is a regular file.
    edit_config(cluster, "block-server-2.img", "block-server-2.img/disk")
    assert "cannot create" in get_error_message("format", cluster.config_path, "--force")
    actual_checksum = zlib.crc32(disk_path.read_bytes())
    assert actual_checksum == expected_checksum


def test_forced_format_extends_and_empties_disk_files_below_disk_size(cluster):
    cluster.up()
    (cluster.mounts[0] / "file").write_bytes(bytes(MIB))
    cluster.down()
    edit_config(cluster, 'disk_size = "64MiB"', 'disk_size = "128MiB"')
    run_gyrefs("format", cluster.config_path, "--force")
    assert {path.stat().st_size for path in cluster.directory.glob("disk/*")} == {128 * MIB}
    cluster.up()
    assert os.listdir(cluster.mounts[0]) == []


def test_configuration_in_a_pipe_is_refused_with_its_cause(cluster):
    result = subprocess.run(make_command("status", "/dev/stdin"), input=cluster.config_path.read_text(),
                            capture_output=True, text=True)
    assert result.returncode == 1 and "must be a regular file" in result.stderr


def test_cluster_status_is_json_in_a_directory_whose_name_is_not_utf_8(cluster, tmp_path):
    directory = tmp_path / os.fsdecode(b"\xff")
    directory.mkdir()
    for path in (cluster.config_path, cluster.directory / "node_count", *cluster.directory.glob("*.key")):
        (directory / path.name).symlink_to(path)
    processes = json.loads(run_gyrefs("cluster", "status", directory, "--json").stdout)["processes"]
    assert f"{tmp_path.resolve()}/\ufffd/mnt/0" in [process["mount"] for process in processes]

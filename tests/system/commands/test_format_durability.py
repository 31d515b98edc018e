"""A formatted disk file survives a power loss, and so does the path to it."""

import subprocess
from pathlib import Path

from harness import MIB, run_gyrefs

SYNC_LOGGER_SOURCE = Path(__file__).parents[1] / "programs/log_syncs.c"


def test_format_syncs_the_directories_that_it_creates(make_cluster, tmp_path, monkeypatch):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    cluster.down()
    disk_directory = tmp_path.resolve() / "first/second"
    old_path = cluster.load_config()["block_server"][0]["disk"]
    config_path = cluster.directory / "moved.toml"
    config_path.write_text(cluster.config_path.read_text().replace(old_path, str(disk_directory / "disk")))
    library_path = tmp_path / "log_syncs.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, SYNC_LOGGER_SOURCE], check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library_path))
        lines = run_gyrefs("format", config_path, "block-server-0").stderr.splitlines()
    for directory in (disk_directory, *disk_directory.parents[:2]):
        assert f"synced {directory}" in lines


def test_parent_component_follows_the_symbolic_link_to_the_configuration(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    cluster.down()
    for name in ("real/configuration", "other"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "other/link").symlink_to(tmp_path / "real/configuration")
    (tmp_path / "other/disk").write_bytes(b"unrelated")
    old_path = cluster.load_config()["block_server"][0]["disk"]
    config_path = tmp_path / "other/link/cluster.toml"
    config_path.write_text(cluster.config_path.read_text().replace(old_path, "../disk"))
    run_gyrefs("format", config_path, "block-server-0", "--force")
    assert (tmp_path / "other/disk").stat().st_size == len(b"unrelated")
    assert (tmp_path / "real/disk").stat().st_size == 64 * MIB

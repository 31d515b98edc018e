"""A process whose configuration file differs from the cluster's is refused, or the difference is harmless."""

import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import subprocess
import time

import pytest
from authentication_support import get_key_path
from disk_format_support import extract_image
from disk_management_support import ADDED, add_server, select_address
from harness import (KIB, MIB, get_error_message, make_command, open_descriptor, run_gyrefs, wait_until,
                     zero_file)
from make_format_image import describe_tree

pytestmark = pytest.mark.sanitizer

CONTENTS = random.Random(1).randbytes(MIB)
SMALL_CLUSTER = {"nodes": 1, "block_servers": 4, "managers": 2, "disk_size": "64MiB", "lease_duration": "4s"}


def set_key(key, value):
    return lambda config: config.update({key: value})


def set_entry_key(table, index, key, value):
    return lambda config: config[table][index].update({key: value})


def append_metadata_server(config):
    host = config["block_server"][0]["address"].split(":")[0]
    config["block_server"].append({"name": "extra", "address": f"{host}:7999", "failure_group": "extra",
                                   "disk": "extra.img", "disk_size": "64MiB"})


def exchange_servers(config):
    servers = config["block_server"]
    servers[2], servers[3] = servers[3], servers[2]


# The key, a change of the configuration, and a pattern of the refusal with both values.
REFUSED_CHANGES = [
    ("cluster_name", set_key("cluster_name", "other"), r"cluster_name differs: .*'other'.*'local-\w+'"),
    ("fault_tolerance", set_key("fault_tolerance", 0), "fault_tolerance is 1 in the cluster, but 0 "),
    ("lease_duration", set_key("lease_duration", "2s"), "lease_duration is 4s in the cluster, but 2s "),
    ("lease_duration", lambda config: config.update(lease_duration="1m", previous_lease_duration="4s"),
     "lease_duration is 4s in the cluster, but 1m "),
    ("address_generation", set_key("address_generation", 7),
     "address_generation is 0 in the cluster, but 7 "),
    ("block_server", append_metadata_server, "block_server is 4 entries .* but 5 entries"),
    ("block_server", lambda config: config["block_server"].pop(),
     "block_server is 4 entries .* but 3 entries"),
    ("block_server", exchange_servers,
     "name of entry 3 is block-server-2 in the cluster, but block-server-3 "),
    ("block_server.name", set_entry_key("block_server", 3, "name", "renamed"),
     "name of entry 4 is block-server-3 in the cluster, but renamed "),
    ("block_server.failure_group", set_entry_key("block_server", 3, "failure_group", "group-2"),
     "failure_group of entry 4 is group-3 in the cluster, but group-2 "),
    ("block_server.disk_size", set_entry_key("block_server", 3, "disk_size", "65MiB"),
     f"disk_size of entry 4 is {64 * MIB} in the cluster, but {65 * MIB} "),
    ("block_server.data_only", set_entry_key("block_server", 3, "data_only", True),
     "4 entries without added or data_only = true in the cluster, but 3 entries"),
    ("block_server.added", set_entry_key("block_server", 3, "added", True),
     "4 entries without added or data_only = true in the cluster, but 3 entries"),
]

# Each value differs from the default.
HARMLESS_VALUES = {
    "previous_lease_duration": "9s", "max_data_shards": 1, "operation_timeout": "2m", "flush_interval": "1m",
    "scrub_interval": "0s", "metrics_port": 21000,
    "fuse_request_size": "128KiB", "logged_payload_limit": "32KiB",
    "logged_shard_limit": 0, "log_size": "256KiB", "page_size": "4KiB", "data_cache_size": 0,
    "page_cache_size": "1MiB", "block_server_cache_size": 0, "inode_cache_count": 1,
    "append_relay_threshold": 1, "append_group_size": 2, "use_direct_io": False, "token_policy": "classic",
    "write_prefetch_size": "1MiB", "lost_lock_timeout": "0s", "max_clock_skew": "1h",
    "allow_read_only_mappings": True, "write_buffer_size": "1MiB", "use_kernel_cache": True,
    "expulsion_timeout": "1m",
}
# The test of each of these keys changes it by itself.
SEPARATELY_TESTED_KEYS = {"key_file", "block_server.disk", "block_server.address", "manager", "manager.name",
                          "manager.address", "block_server.removed"}


def write_changed_config(cluster, *changes):
    """Returns the path of a copy of the cluster's configuration file with `changes`."""
    config = cluster.load_config()
    config["key_file"] = f"{config['cluster_name']}.key"
    for change in changes:
        change(config)

    def format_values(table):
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()
                       if not isinstance(value, list))

    path = cluster.directory / "changed.toml"
    entries = (f"[[{name}]]\n{format_values(entry)}"
               for name in ("block_server", "manager") for entry in config[name])
    path.write_text(format_values(config) + "".join(entries))
    return path


@contextlib.contextmanager
def run_daemon(*arguments):
    with subprocess.Popen(make_command(*arguments), stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_exit_message(process):
    """Waits for a daemon of run_daemon, which must fail."""
    message = process.communicate()[1]
    assert process.returncode == 1, message
    return message


def wait_for_log_line(process, text):
    assert any(text in line for line in process.stderr)


def compute_digest(path):
    return hashlib.sha256(path.read_bytes()).digest()


@pytest.fixture
def cluster(make_cluster):
    """Holds one file, which must be intact after the test."""
    cluster = make_cluster(**SMALL_CLUSTER)
    (cluster.mounts[0] / "file").write_bytes(CONTENTS)
    yield cluster
    cluster.up()
    assert (cluster.mounts[0] / "file").read_bytes() == CONTENTS


def test_every_key_has_a_mismatch_test(tmp_path):
    path = tmp_path / "gyrefs.toml"
    text = ('cluster_name = "lab"\n{}[[manager]]\nname = "m"\naddress = "127.0.0.1:1"\n{}'
            '[[block_server]]\nname = "b"\naddress = "127.0.0.1:2"\n{}')
    keys = set()
    for index, prefix in enumerate(("", "manager.", "block_server.")):
        path.write_text(text.format(*("unknown = 1\n" if table == index else "" for table in range(3))))
        names = get_error_message("status", path).strip().partition("valid here are ")[2].split(", ")
        keys |= {prefix + name for name in names}
    assert keys == {key for key, _, _ in REFUSED_CHANGES} | HARMLESS_VALUES.keys() | SEPARATELY_TESTED_KEYS


def test_each_role_is_refused_with_the_key_and_both_values(cluster, tmp_path):
    cluster.terminate("manager-1")
    cluster.terminate("block-server-0")
    disk_path = cluster.get_disk_path("block-server-0")
    disk_digest = compute_digest(disk_path)
    commands = [(["mount"], [tmp_path]), (["manager"], ["manager-1"]), (["block-server"], ["block-server-0"]),
                (["fsck"], []), (["status"], []), (["scrub"], []), (["node", "expel"], ["node-0"]),
                (["disk", "replace"], ["block-server-0"])]
    for key, change, pattern in REFUSED_CHANGES:
        path = write_changed_config(cluster, change)
        # A refusal of the handshake does not stop `format`: the disk may be meant for another cluster.
        format_commands = [] if key == "cluster_name" else [(["format"], ["block-server-0", "--force"])]
        for command, arguments in commands + format_commands:
            assert re.search(pattern, get_error_message(*command, path, *arguments)), (key, command)
    assert compute_digest(disk_path) == disk_digest
    assert cluster.get_stats(0)["expulsion_count"] == 0


def test_wiped_disk_takes_only_the_settings_of_the_cluster(cluster):
    cluster.terminate("block-server-0")
    disk_path = cluster.get_disk_path("block-server-0")
    zero_file(disk_path)
    for _, change, pattern in REFUSED_CHANGES:
        path = write_changed_config(cluster, change)
        assert re.search(pattern, get_error_message("block-server", path, "block-server-0"))
    cluster.down()
    # Without fault tolerance, this block server would be the only replica of the cluster record.
    path = write_changed_config(cluster, set_key("fault_tolerance", 0))
    with run_daemon("block-server", path, "block-server-0") as server:
        wait_for_log_line(server, "Serving")
        for index in (1, 2, 3):
            cluster.start(f"block-server-{index}")
        assert "fault_tolerance is 1 in the cluster, but 0 " in read_exit_message(server)
    assert not disk_path.read_bytes().strip(b"\0")


def test_processes_that_start_before_the_cluster_are_refused(cluster, tmp_path):
    cluster.down()
    path = write_changed_config(cluster, set_key("lease_duration", "2s"))
    disk_path = cluster.get_disk_path("block-server-0")
    disk_digest = compute_digest(disk_path)
    message = get_error_message("block-server", path, "block-server-0")
    assert "lease_duration is 4s on the disk, but 2s " in message
    assert compute_digest(disk_path) == disk_digest

    with run_daemon("manager", path, "manager-0") as manager, run_daemon("mount", path, tmp_path) as node:
        wait_for_log_line(manager, "Listening")
        for index in range(4):
            cluster.start(f"block-server-{index}")
        for process in (manager, node):
            assert "lease_duration is 4s in the cluster, but 2s " in read_exit_message(process)


def test_manager_that_the_cluster_does_not_list_is_refused(cluster):
    cluster.terminate("manager-1")
    old_address, new_address = cluster.load_config()["manager"][1]["address"], select_address(cluster)
    for name, address in (("renamed", old_address), ("manager-1", new_address)):
        path = write_changed_config(cluster, set_entry_key("manager", 1, "name", name),
                                    set_entry_key("manager", 1, "address", address))
        message = get_error_message("manager", path, name)
        assert f"manager-1 at {old_address}, but this manager is {name} at {address}" in message


def test_data_only_server_is_refused_if_its_own_entry_differs(cluster):
    add_server(cluster)
    cluster.terminate(ADDED)
    entry = cluster.load_config()["block_server"][4]
    values = {"failure_group": "group-0", "address": select_address(cluster), "disk_size": 64 * MIB}
    for key, value in values.items():
        path = write_changed_config(cluster, set_entry_key("block_server", 4, key, value))
        message = get_error_message("block-server", path, ADDED).splitlines()[-1]
        assert re.search(f"{key}.* {entry[key]}.* {value}", message)


def test_per_process_settings_may_differ(cluster):
    for name in ("manager-0", "manager-1", "block-server-0"):
        cluster.terminate(name)
    shutil.copy(get_key_path(cluster), cluster.directory / "copy.key")
    (cluster.directory / "link.img").symlink_to(cluster.get_disk_path("block-server-0"))
    unused_address = select_address(cluster)
    unknown_manager = {"name": "unknown", "address": unused_address.split(":")[0] + ":7999"}
    path = write_changed_config(
        cluster, lambda config: config.update(HARMLESS_VALUES, key_file="copy.key"),
        set_entry_key("block_server", 0, "disk", "link.img"),
        set_entry_key("block_server", 3, "address", unused_address),
        lambda config: config["manager"].reverse(),
        lambda config: config["manager"].append(unknown_manager))
    mount = cluster.directory / "mnt" / "changed"
    mount.mkdir()
    with (run_daemon("block-server", path, "block-server-0"), run_daemon("manager", path, "manager-0"),
          run_daemon("mount", path, mount) as node):
        wait_for_log_line(node, "Mounted")
        paths = [mount / "shared", cluster.mounts[0] / "shared"]
        expected_contents = b""
        for index, size in enumerate([100, 20 * KIB, 100 * KIB] * 4):
            with open_descriptor(paths[index % 2], os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
                os.write(descriptor, CONTENTS[index:index + size])
            expected_contents += CONTENTS[index:index + size]
            assert paths[1 - index % 2].read_bytes() == expected_contents

        # Processes with the other values replay this node's logs.
        cluster.start("manager-1")
        with contextlib.suppress(OSError), open_descriptor(mount / "logged") as descriptor:
            for offset in range(0, 100 * KIB, 20 * KIB):
                os.write(descriptor, CONTENTS[offset:offset + 20 * KIB])
            node.kill()
            node.wait()
        subprocess.run(["umount", "--lazy", mount])
    cluster.start("block-server-0")
    assert (cluster.mounts[0] / "logged").read_bytes() == CONTENTS[:100 * KIB]


def test_lease_duration_changes_only_with_previous_lease_duration(cluster):
    disk_path = cluster.get_disk_path("block-server-0")
    cluster.down()
    old_disk_contents = disk_path.read_bytes()
    old_path = write_changed_config(cluster)
    new_text = old_path.read_text().replace('"4s"', '"3s"')
    cluster.config_path.write_text(new_text)
    assert 'add previous_lease_duration = "4s"' in get_error_message("cluster", "up", cluster.directory)
    cluster.config_path.write_text('previous_lease_duration = "4s"\n' + new_text)
    cluster.up()
    assert "lease_duration is 3s in the cluster, but 4s " in get_error_message("status", old_path)

    # A disk that has missed the change gets the value from the cluster, also after the key is removed.
    cluster.config_path.write_text(new_text)
    cluster.terminate("block-server-0")
    disk_path.write_bytes(old_disk_contents)
    message = get_error_message("block-server", old_path, "block-server-0")
    assert "lease_duration is 3s in the cluster, but 4s " in message
    cluster.start("block-server-0")
    wait_until(lambda: run_gyrefs("status", cluster.config_path, check=False).returncode == 0)
    cluster.down()
    # It would refuse to start alone if it had not stored the new value.
    cluster.start("block-server-0")


@pytest.mark.parametrize("change, pattern", [
    (set_key("lease_duration", "2s"), "lease_duration is 4s in the cluster, but 2s "),
    (exchange_servers, "name of entry 3 is block-server-2 in the cluster, but block-server-3 "),
], ids=["lease_duration", "order"])
def test_one_host_cannot_define_the_settings_of_a_migration(make_cluster, change, pattern):
    cluster = make_cluster(start=False)
    expected_files = extract_image(cluster)
    cluster.config_path.write_text("address_generation = 1\n" + cluster.config_path.read_text())
    path = write_changed_config(cluster, change)
    disk_path = cluster.directory / "disk" / "block-server-0.img"
    disk_digest = compute_digest(disk_path)
    with (run_daemon("block-server", path, "block-server-0") as server,
          run_daemon("manager", path, "manager-0") as manager):
        wait_for_log_line(server, "Serving")
        wait_for_log_line(manager, "Listening")
        for index in range(1, 6):
            cluster.start(f"block-server-{index}")
        for process in (server, manager):
            assert re.search(pattern, read_exit_message(process))
    assert compute_digest(disk_path) == disk_digest
    cluster.up(nodes=1)
    assert describe_tree(cluster.mounts[0]) == expected_files
    # The format version follows the 8-byte magic number.
    assert {path.read_bytes()[8] for path in disk_path.parent.iterdir()} == {6}


@pytest.mark.parametrize("version", [3, "4-release"])
def test_lone_block_server_does_not_migrate_its_disk(make_cluster, version):
    cluster = make_cluster(start=False)
    expected_files = extract_image(cluster, version)
    cluster.config_path.write_text("address_generation = 1\n" + cluster.config_path.read_text())
    disk_path = cluster.get_disk_path("block-server-0")
    disk_digest = compute_digest(disk_path)
    cluster.start("block-server-0")
    # A migration would follow the first pass of the settings check, which takes at most 2 s.
    time.sleep(3)
    assert compute_digest(disk_path) == disk_digest
    cluster.up(nodes=1)
    assert describe_tree(cluster.mounts[0]) == expected_files

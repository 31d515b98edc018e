"""Block servers that fail together must not count as several failure groups."""

import json
import subprocess

import pytest
from disk_management_support import ADDED, append_server
from harness import get_error_message, make_command, run_gyrefs, wait_until
from namespace_cluster import NamespaceCluster


def write_config(directory, hosts, groups):
    text = 'cluster_name = "lab"\n[[manager]]\nname = "manager"\naddress = "127.0.0.1:1"\n'
    for index, (host, group) in enumerate(zip(hosts, groups, strict=True)):
        text += (f'[[block_server]]\nname = "disk{index}"\naddress = "{host}:{index + 2}"\n'
                 f'disk = "{index}.img"\ndisk_size = "64MiB"\n')
        text += f'failure_group = "{group}"\n' if group else ""
    path = directory / "gyrefs.toml"
    path.write_text(text)
    return path


@pytest.mark.parametrize("name", [[], ["disk0"]], ids=["all_disks", "one_disk"])
def test_format_refuses_a_split_group(tmp_path, name):
    path = write_config(tmp_path, ["127.0.0.1"] * 3, ["rack 1", "Rack\u00a01 ", "rack 2"])
    message = get_error_message("format", path, *name)
    assert "differ only in spelling" in message and "set failure_group" in message
    assert list(tmp_path.iterdir()) == [path]


def test_format_accepts_default_groups_on_loopback(tmp_path):
    run_gyrefs("format", write_config(tmp_path, ["127.0.0.1", "127.0.0.2", "127.0.0.3"], [None] * 3))
    assert len(list(tmp_path.glob("*.img"))) == 3


def test_disk_add_refuses_a_split_group(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1)
    append_server(cluster, group="Group 1")
    assert "differ only in spelling" in get_error_message("disk", "add", cluster.config_path, ADDED)
    report = json.loads(run_gyrefs("status", cluster.config_path, "--json").stdout)
    assert (len(report["disks"]), report["warnings"], report["effective_fault_tolerance"]) == (3, [], 1)
    cluster.config_path.write_text(cluster.config_path.read_text().rpartition("[[block_server]]")[0])


class SharedMachineCluster(NamespaceCluster):
    """The first two block servers run in one namespace. `gyrefs format` runs in none of the namespaces."""

    def _create_network(self):
        super()._create_network()
        address = f"{self.addresses['block-server-1']}/24"
        self._run_in_namespace("block-server-1", "ip", "address", "delete", address, "dev", "eth0")
        self._run_in_namespace("block-server-0", "ip", "address", "add", address, "dev", "eth0")

    def make_daemon_command(self, name, config_path):
        if name != "block-server-1":
            return super().make_daemon_command(name, config_path)
        command = make_command("block-server", config_path, name)
        return self._make_namespace_command("block-server-0", *command)

    def get_error_on_shared_machine(self, *arguments):
        command = self._make_namespace_command("block-server-0", *make_command(*arguments))
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1
        return result.stderr


def test_shared_machine_is_refused_outside_a_loopback_cluster(make_cluster, tmp_path_factory):
    cluster = make_cluster(cluster_type=SharedMachineCluster, nodes=1, block_servers=3, managers=1)
    hosts = [cluster.addresses[name] for name in cluster.get_names("block-server")]
    for groups in ([None] * 3, ["first", None, "third"]):
        path = write_config(tmp_path_factory.mktemp("format"), hosts, groups)
        for name in ([], ["disk0"]):
            message = cluster.get_error_on_shared_machine("format", path, *name)
            assert "disk0 and disk1 are on the same machine" in message and "set failure_group" in message
        assert list(path.parent.iterdir()) == [path]
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(
        f'{config_text}\n[[block_server]]\nname = "{ADDED}"\naddress = "{hosts[2]}:7999"\n'
        'failure_group = "added"\ndisk = "added.img"\ndisk_size = "64MiB"\ndata_only = true\n')
    assert "same machine" in cluster.get_error_on_shared_machine("disk", "add", cluster.config_path, ADDED)
    cluster.config_path.write_text(config_text)


def test_status_gives_the_tolerance_of_an_existing_split(make_cluster):
    cluster = make_cluster(cluster_type=SharedMachineCluster, nodes=1, block_servers=5, managers=1)

    def run_status(*options):
        command = cluster.make_administration_command("status", *options)
        return subprocess.run(command, capture_output=True, text=True).stdout

    report = json.loads(run_status("--json"))
    assert (report["fault_tolerance"], report["effective_fault_tolerance"]) == (2, 1)
    [warning] = report["warnings"]
    assert "block-server-0 and block-server-1 are on the same machine" in warning
    wait_until(lambda: "is healthy" in run_status())
    text = run_status()
    assert warning in text and "1 tolerated" in text

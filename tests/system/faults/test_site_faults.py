"""Faults of a site's name servers, addresses and time synchronization, in private network namespaces."""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from harness import MIB, wait_until
from namespace_cluster import PORT, SWITCH, NamespaceCluster

PROGRAM_DIRECTORY = Path(__file__).parents[1] / "programs"
CLUSTER_SIZE = {"nodes": 1, "block_servers": 3, "managers": 1}
CHRONY_MAX_SLEW = 1 / 12


def make_bind_prefix(source, target):
    """Returns the arguments that run a command in a mount namespace in which `source` covers `target`."""
    return ["unshare", "--mount", "sh", "-c", f'mount --bind {source} {target} && exec "$@"', "sh"]


def run_ip_command(cluster, name, *arguments):
    subprocess.run(["nsenter", f"--net=/proc/{cluster.pids[name]}/ns/net", "ip", *arguments], check=True)


def write_config_with_names(cluster):
    """Returns the path of a copy of the configuration in which hostN.test replaces each address."""
    text = re.sub(r'address = "192\.168\.213\.(\d+)(:.*)\n(?=disk)',
                  r'failure_group = "192.168.213.\1"\naddress = "host\1.test\2\n',
                  cluster.config_path.read_text())
    path = cluster.config_path.with_name("names.toml")
    path.write_text(text)
    return path


class NamedCluster(NamespaceCluster):
    """The block servers have host names, and the first of two name servers never answers."""

    NAME_SERVER_ADDRESSES = ["192.168.213.254", "192.168.213.253"]
    name_server = None

    def _create_network(self):
        super()._create_network()
        address, silent_address = self.NAME_SERVER_ADDRESSES
        self._run_in_namespace(SWITCH, "ip", "address", "add", f"{silent_address}/24", "dev", "bridge0")
        self.name_server = subprocess.Popen(
            self.make_switch_command(sys.executable, PROGRAM_DIRECTORY / "name_server.py", address,
                                     silent_address), stdout=subprocess.PIPE)
        assert self.name_server.stdout.readline() == b"ready\n"
        path = self.directory / "resolv.conf"
        path.write_text(f"nameserver {silent_address}\nnameserver {address}\n")
        self.resolver_prefix = make_bind_prefix(path, "/etc/resolv.conf")
        self.command_prefixes = dict.fromkeys(["block-server", "manager", "node"], self.resolver_prefix)

    def _start_processes(self, names):
        # After the format, which runs outside of the namespaces and so must look up no name.
        write_config_with_names(self).replace(self.config_path)
        super()._start_processes(names)

    def make_administration_command(self, subcommand, *options):
        return [*self.resolver_prefix, *super().make_administration_command(subcommand, *options)]

    def _remove(self):
        try:
            super()._remove()
        finally:
            if self.name_server:
                self.name_server.kill()
                self.name_server.communicate()


def test_cluster_works_with_a_dead_first_name_server(make_cluster):
    cluster = make_cluster(cluster_type=NamedCluster, **CLUSTER_SIZE)
    # The mount is only in the mount namespace of the daemon.
    path = Path(f"/proc/{cluster.pids['node-0']}/root{cluster.mounts[0]}/file")
    contents = os.urandom(4 * MIB)
    path.write_bytes(contents)
    assert path.read_bytes() == contents
    status = subprocess.run(cluster.make_administration_command("status"), capture_output=True, text=True)
    assert status.returncode == 0 and f"host1.test:{PORT}" in status.stdout, status
    assert "expelled" not in cluster.read_logs()["manager-0"]


def test_server_refuses_a_host_name_that_resolves_to_loopback(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, **CLUSTER_SIZE)
    cluster.kill("block-server-0")
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("127.0.1.1 host1.test\n192.168.213.2 host2.test\n192.168.213.3 host3.test\n")
    command = cluster.make_daemon_command("block-server-0", write_config_with_names(cluster))
    result = subprocess.run([*make_bind_prefix(hosts_path, "/etc/hosts"), *command], capture_output=True,
                            text=True, timeout=60)
    assert result.returncode == 1
    assert "host1.test resolves to the loopback address 127.0.1.1" in result.stderr


def test_node_exits_after_a_change_of_its_address_and_mounts_again(make_cluster):
    cluster = make_cluster(cluster_type=NamespaceCluster, **CLUSTER_SIZE)
    path, old_address = cluster.mounts[0] / "file", cluster.addresses["node-0"]
    path.write_text("contents")
    run_ip_command(cluster, "node-0", "address", "delete", f"{old_address}/24", "dev", "eth0")
    run_ip_command(cluster, "node-0", "address", "add", "192.168.213.200/24", "dev", "eth0")
    wait_until(lambda: f"changed from {old_address} to 192.168.213.200" in cluster.read_logs()["node-0"])
    assert os.waitstatus_to_exitcode(os.waitpid(cluster.pids.pop("node-0"), 0)[1]) == 1
    cluster.run_command("start", "node-0")
    assert path.read_text() == "contents"


def make_slew_prefix(library_path, slew):
    subprocess.run(["gcc", "-shared", "-fPIC", f"-DSTART_TIME={time.monotonic_ns()}LL", f"-DSLEW={slew}",
                    "-o", library_path, PROGRAM_DIRECTORY / "slewed_clock.c"], check=True)
    return ["env", f"LD_PRELOAD={library_path} {os.environ.get('LD_PRELOAD', '')}"]


def read_lease_margin(cluster, name):
    script = ("import http.client; connection = http.client.HTTPConnection("
              f"'{cluster.addresses[name]}', 9700); connection.request('GET', '/metrics'); "
              "print(connection.getresponse().read().decode())")
    metrics = subprocess.check_output(cluster.make_switch_command(sys.executable, "-c", script), text=True)
    return float(re.search(r"^gyrefs_lease_margin_seconds\S* (\S+)", metrics, re.MULTILINE)[1])


def test_lease_ends_before_the_fence_with_opposite_slews(make_cluster, tmp_path):
    cluster = make_cluster(cluster_type=NamespaceCluster, start=False)
    cluster.command_prefixes = {"manager": make_slew_prefix(tmp_path / "fast.so", CHRONY_MAX_SLEW),
                                "block-server": make_slew_prefix(tmp_path / "slow.so", -CHRONY_MAX_SLEW)}
    cluster.up(**CLUSTER_SIZE, metrics_port=9700, lease_duration="20s")
    wait_until(lambda: read_lease_margin(cluster, "block-server-2") > 8)
    cluster.partition(["block-server-2"], ["manager-0"])
    with subprocess.Popen(cluster.make_administration_command("node expel", "node-0")):
        wait_until(lambda: "fenced node-0" in cluster.read_logs()["manager-0"])
        margin = read_lease_margin(cluster, "block-server-2")
        cluster.heal()
    assert margin <= 0

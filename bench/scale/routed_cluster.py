"""A cluster on one machine with a network namespace for each process, whose links can fail.

The caller is the first process of its own network, mount and PID namespaces, and its network namespace is the
router. A bridge would need a neighbor entry for each pair, and the kernel limits those for all namespaces.
"""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

from commands import run_command, wait_until
from scale.machine import MANAGER_COUNT, MOUNT_TIMEOUT_SECONDS
from scale.shaping import BURST_BYTES, MTU

PORT = 7000
ROUTER_ADDRESS = "10.200.255.1"
ROUTER_MAC_ADDRESS, HOST_MAC_ADDRESS = "02:00:00:00:00:01", "02:00:00:00:00:02"
FIREWALL = """
table ip faults {
    set offline { type ipv4_addr; }
    set left { type ipv4_addr; }
    set right { type ipv4_addr; }
    chain filter {
        type filter hook prerouting priority 0
        ip saddr @offline drop; ip daddr @offline drop
        ip saddr @left ip daddr @right drop; ip saddr @right ip daddr @left drop
    }
}
"""


def run_script(command: list[str], lines: list[str]) -> None:
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


class RoutedCluster:
    def __init__(self, binary: Path, directory: Path, node_count: int, rack_count: int,
                 servers_per_rack: int) -> None:
        self.binary = binary
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.log_directory = directory / "log"
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.servers = [f"disk-{index}" for index in range(rack_count * servers_per_rack)]
        self.managers = [f"manager-{index}" for index in range(MANAGER_COUNT)]
        # The block servers of each failure group.
        self.racks = [self.servers[index::rack_count] for index in range(rack_count)]
        self.addresses = {name: f"10.200.{index // 250}.{index % 250 + 1}"
                          for index, name in enumerate(self.servers + self.managers + self.nodes)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def create_network(self) -> None:
        run_script(["sh", "-e"], ["mount --mkdir -t tmpfs tmpfs /run/netns", "ip link set lo up",
                                  "echo 1 >/proc/sys/net/ipv4/ip_forward"])
        run_script(["nft", "-f", "-"], [FIREWALL])
        run_script(["ip", "-batch", "-"], [line for name, address in self.addresses.items() for line in (
            f"netns add {name}",
            f"link add {name} address {ROUTER_MAC_ADDRESS} mtu {MTU} up type veth "
            f"peer eth0 address {HOST_MAC_ADDRESS} mtu {MTU} netns {name}",
            f"address add {ROUTER_ADDRESS} peer {address} dev {name}",
            f"neighbor add {address} lladdr {HOST_MAC_ADDRESS} dev {name} nud permanent")])
        for name, address in self.addresses.items():
            run_script(["nsenter", f"--net=/run/netns/{name}", "ip", "-batch", "-"], [
                f"address add {address} peer {ROUTER_ADDRESS} dev eth0", "link set eth0 addrgenmode none",
                "link set eth0 up", "link set lo up", f"route add default via {ROUTER_ADDRESS}",
                f"neighbor add {ROUTER_ADDRESS} lladdr {ROUTER_MAC_ADDRESS} dev eth0 nud permanent"])

    def format_disks(self, disk_size_mib: int, toml_lines: list[str]) -> None:
        lines = ['cluster_name = "routed"', *toml_lines]
        for name in self.managers:
            lines += ["[[manager]]", f'name = "{name}"', f'address = "{self.addresses[name]}:{PORT}"']
        for index, name in enumerate(self.servers):
            # `format` would allocate all of a new file.
            with open(self.directory / f"{name}.img", "w") as disk:
                disk.truncate(disk_size_mib << 20)
            lines += ["[[block_server]]", f'name = "{name}"', f'address = "{self.addresses[name]}:{PORT}"',
                      f'disk = "{name}.img"', f'disk_size = "{disk_size_mib}MiB"',
                      f'failure_group = "rack-{index % len(self.racks)}"']
        self.config_path.write_text("\n".join(lines) + "\n")
        run_command(self.binary, "format", self.config_path)

    def get_mount(self, name: str) -> Path:
        return self.directory / "mnt" / name

    def list_mounted_nodes(self) -> set[str]:
        return {Path(line.split()[1]).name for line in Path("/proc/self/mounts").read_text().splitlines()
                if line.split()[1].startswith(f"{self.directory}/mnt/")}

    def start_stopped_processes(self) -> None:
        """Returns when all nodes are mounted."""
        self.log_directory.mkdir(parents=True, exist_ok=True)
        mounted_nodes = self.list_mounted_nodes()
        for name in self.addresses.keys() - self.processes.keys():
            arguments = ["manager" if name in self.managers else "block-server", self.config_path, name]
            if name in self.nodes:
                if name in mounted_nodes:
                    run_command("umount", "--lazy", "--no-canonicalize", self.get_mount(name))
                self.get_mount(name).mkdir(parents=True, exist_ok=True)
                arguments = ["mount", self.config_path, self.get_mount(name), f"--name={name}"]
            with open(self.log_directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    ["nsenter", f"--net=/run/netns/{name}", self.binary, *map(str, arguments)],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        wait_until(lambda: self.list_mounted_nodes() == set(self.nodes), "all mounts", MOUNT_TIMEOUT_SECONDS)

    def get_status(self) -> Any:
        return json.loads(run_command(self.binary, "status", "--json", self.config_path, allows_failure=True))

    def find_leader(self) -> str:
        return str(next(manager["name"] for manager in self.get_status()["managers"]
                        if manager["state"] == "leader"))

    def add_to_set(self, set_name: str, names: list[str]) -> None:
        """`offline` drops all packets of a process. `left` and `right` drop those between the two sets."""
        elements = ", ".join(self.addresses[name] for name in names)
        run_script(["nft", "-f", "-"], [f"add element ip faults {set_name} {{ {elements} }}"])

    def restore_links(self) -> None:
        run_script(["nft", "-f", "-"],
                   [f"flush set ip faults {name}" for name in ("offline", "left", "right")])

    def set_link_rate(self, name: str, megabytes_per_second: float | None) -> None:
        arguments = [] if megabytes_per_second is None else [
            "tbf", "rate", f"{megabytes_per_second * 8}mbit", "burst", BURST_BYTES, "limit", "1m"]
        for command, device in (["tc"], name), (["nsenter", f"--net=/run/netns/{name}", "tc"], "eth0"):
            run_command(*command, "qdisc", "replace" if arguments else "delete", "dev", device, "root",
                        *arguments)

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signals the daemon and its descendants, which include the supervisor of a mount."""
        process_ids = [self.processes[name].pid]
        for process_id in process_ids:
            for path in Path(f"/proc/{process_id}/task").glob("*/children"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    process_ids += map(int, path.read_text().split())
        for process_id in reversed(process_ids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def power_off(self, names: list[str]) -> None:
        """Drops the packets first, so that no peer gets a FIN or RST."""
        self.add_to_set("offline", names)
        for name in names:
            self.send_signal(name, signal.SIGKILL)
            del self.processes[name]

"""A cluster whose processes run in separate network namespaces, from one configuration file."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
from pathlib import Path

from harness import (INITIAL_SETTINGS, Cluster, clear_immutable_flags, list_mount_points, make_command,
                     run_gyrefs, wait_until)

PORT = 7000
# The leader delays a node that keeps failing by up to 80 s after its expulsion.
MOUNT_TIMEOUT = 60 + 80
# The namespace with the bridge. It also runs fsck.
SWITCH = "switch"
FIREWALL = """
table ip faults {
    set blocked { type ipv4_addr; }
    chain input { type filter hook input priority 0; ip saddr @blocked drop; }
    chain corruption { type filter hook input priority 1; }
}
"""


class NamespaceCluster(Cluster):
    """Like Cluster, with partitions. The namespaces have no link to the host's network.

    `partition`, `isolate` and `heal` start subprocesses, so no descriptor on a paused mount may be open.
    """

    def __init__(self, directory):
        super().__init__(directory)
        self.addresses = {}
        # By role, the arguments that precede the command line of a daemon.
        self.command_prefixes = {}
        self._prefix = f"gyrefs-{secrets.token_hex(4)}"
        self._namespaces = []
        self._receivers_with_faults = set()

    def up(self, nodes=3, block_servers=6, managers=3, disk_size="256MiB", **settings):
        """Formats and starts the cluster. `disk_size` is one size, or a list with one for each disk."""
        counts = {"block-server": block_servers, "manager": managers, "node": nodes}
        names = [f"{role}-{index}" for role, count in counts.items() for index in range(count)]
        self.addresses = {name: f"192.168.213.{index + 1}" for index, name in enumerate(names)}
        self.mounts = [self.directory / "mnt" / str(index) for index in range(nodes)]
        for path in (self.directory / "log", *self.mounts):
            path.mkdir(parents=True)
        self._create_network()
        disk_sizes = disk_size if isinstance(disk_size, list) else [disk_size] * block_servers
        self._write_config(disk_sizes, INITIAL_SETTINGS | settings)
        run_gyrefs("format", self.config_path)
        self._start_processes(names)

    def prepare_added_block_server(self):
        """Creates its namespace, entry and formatted disk, which is like the first. Returns its name."""
        name, host = f"block-server-{len(self._namespaces)}", f"192.168.213.{len(self._namespaces)}"
        self.addresses[name] = host
        self._connect_namespaces([name])
        entry = self._format_block_server_entry(name, self.load_config()["block_server"][0]["disk_size"])
        self.config_path.write_text(f"{self.config_path.read_text()}\n{entry}\nadded = true")
        subprocess.run(self.make_administration_command("format", name), check=True, capture_output=True)
        return name

    def delete_removed_block_server(self, name):
        """Waits for its exit after `gyrefs disk remove`, deletes its disk, and updates the configuration."""
        self._reap_process(name)
        self.get_disk_path(name).unlink()
        server = next(server for server in self.load_config()["block_server"] if server["name"] == name)
        entry, text = self._format_block_server_entry(name, server["disk_size"]), self.config_path.read_text()
        self.config_path.write_text(text.replace(f"\n{entry}\nadded = true", "") if "added" in server
                                    else text.replace(entry, f"{entry}\nremoved = true"))
        del self.addresses[name]

    def get_names(self, role):
        return [name for name in self.addresses if name.startswith(role)]

    def get_disk_path(self, name):
        return self.directory / f"{name}.img"

    def partition(self, senders, receivers, is_one_way=False):
        """Drops the packets from `senders` to `receivers` and, unless `is_one_way`, the reverse."""
        elements = ", ".join(self.addresses[name] for name in senders)
        for receiver in receivers:
            self._run_in_namespace(receiver, "nft", f"add element ip faults blocked {{ {elements} }}")
        self._receivers_with_faults.update(receivers)
        if not is_one_way:
            self.partition(receivers, senders, is_one_way=True)

    def isolate(self, name):
        self.partition([name], [other for other in self.addresses if other != name])

    def corrupt_packets(self, receiver, offset, interval):
        """Overwrites byte `offset` of one TCP segment in `interval`. A veth link verifies no checksum."""
        self._run_in_namespace(receiver, "nft", "add rule ip faults corruption meta l4proto tcp "
                               f"numgen random mod {interval} 0 @th,{8 * offset},8 set 0x55")
        self._receivers_with_faults.add(receiver)

    def drop_large_packets(self, sender, receiver):
        """Acts like a switch whose MTU is below that of both ends."""
        self._run_in_namespace(receiver, "nft", "add rule ip faults corruption "
                               f"ip saddr {self.addresses[sender]} meta length > 1400 drop")
        self._receivers_with_faults.add(receiver)

    def heal(self):
        while self._receivers_with_faults:
            self._run_in_namespace(self._receivers_with_faults.pop(), "nft",
                                   "flush set ip faults blocked; flush chain ip faults corruption")

    def get_unacknowledged_size(self, name):
        """Returns the number of bytes in the TCP send queues of a process."""
        sockets = Path(f"/proc/{self.pids[name]}/net/tcp").read_text().splitlines()[1:]
        return sum(int(line.split()[4].split(":")[0], 16) for line in sockets)

    def make_switch_command(self, *command):
        """Returns a command line that runs `command` where it reaches every process, despite partitions."""
        return self._make_namespace_command(SWITCH, *command)

    def make_administration_command(self, subcommand, *options):
        return self.make_switch_command(*make_command(*subcommand.split(), self.config_path, *options))

    def make_daemon_command(self, name, config_path):
        role, index = name.rsplit("-", 1)
        arguments = (["mount", config_path, self.mounts[int(index)], "--name", name]
                     if role == "node" else [role, config_path, name])
        return self._make_namespace_command(name, *self.command_prefixes.get(role, []),
                                            *make_command(*arguments))

    def run_command(self, subcommand, *arguments, check=True):
        """Does what `gyrefs cluster SUBCOMMAND` does for a local cluster. `down` is final."""
        actions = {"start": lambda: self._start_processes(arguments), "down": self._remove,
                   "fsck": self._run_fsck}
        return actions[subcommand]()

    def _create_network(self):
        self._add_namespace(SWITCH)
        commands = ["link add bridge0 up type bridge", "address add 192.168.213.254/24 dev bridge0",
                    "link set lo up"]
        self._run_in_namespace(SWITCH, "ip", "-batch", "-", input="\n".join(commands))
        self._connect_namespaces(self.addresses)

    def _connect_namespaces(self, names):
        commands = []
        for name in names:
            self._add_namespace(name)
            commands.append(f"link add {name} up master bridge0 type veth "
                            f"peer name eth0 netns {self._prefix}-{name}")
        self._run_in_namespace(SWITCH, "ip", "-batch", "-", input="\n".join(commands))
        for name in names:
            commands = [f"address add {self.addresses[name]}/24 dev eth0", "link set eth0 up",
                        "link set lo up"]
            self._run_in_namespace(name, "ip", "-batch", "-", input="\n".join(commands))
            self._run_in_namespace(name, "nft", "-f", "-", input=FIREWALL)

    def _add_namespace(self, name):
        subprocess.run(["ip", "netns", "add", f"{self._prefix}-{name}"], check=True)
        self._namespaces.append(f"{self._prefix}-{name}")

    def _make_namespace_command(self, name, *command):
        # Unlike `ip netns exec`, nsenter keeps the mount namespace, so that the test sees the mounts.
        return ["nsenter", f"--net=/run/netns/{self._prefix}-{name}", *command]

    def _run_in_namespace(self, name, *command, check=True, **options):
        return subprocess.run(self._make_namespace_command(name, *command), check=check, text=True, **options)

    def _write_config(self, disk_sizes, settings):
        lines = [f"{key} = {json.dumps(value)}"
                 for key, value in {"cluster_name": self._prefix, **settings}.items() if value is not None]
        for name in self.get_names("manager"):
            lines += ["[[manager]]", f'name = "{name}"', f'address = "{self.addresses[name]}:{PORT}"']
        for name, size in zip(self.get_names("block-server"), disk_sizes, strict=True):
            lines.append(self._format_block_server_entry(name, size))
        self.config_path.write_text("\n".join(lines))

    def _format_block_server_entry(self, name, size):
        return (f'[[block_server]]\nname = "{name}"\naddress = "{self.addresses[name]}:{PORT}"\n'
                f'disk = "{self.get_disk_path(name)}"\ndisk_size = "{size}"')

    def _start_processes(self, names):
        """Returns when the nodes among `names` are mounted."""
        mount_counts = {name: self._count_mounts(name) for name in names if name.startswith("node")}
        for name in names:
            command = self.make_daemon_command(name, self.config_path)
            log_path = self.directory / "log" / f"{name}.log"
            self.pids[name] = os.posix_spawnp(command[0], command, os.environ, file_actions=[
                (os.POSIX_SPAWN_OPEN, 2, log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
                (os.POSIX_SPAWN_DUP2, 2, 1)])
        wait_until(lambda: all(self._count_mounts(name) > count for name, count in mount_counts.items()),
                   MOUNT_TIMEOUT)

    def _count_mounts(self, name):
        return self.read_logs().get(name, "").count("Mounted at")

    def _stop_processes(self, role):
        names = [name for name in self.pids if name.startswith(role)]
        self.resume(*self.pids)
        self.send_signal(signal.SIGTERM, *names)
        for name in names:
            with contextlib.suppress(AssertionError):
                wait_until(lambda: os.waitid(os.P_PID, self.pids[name], os.WEXITED | os.WNOHANG | os.WNOWAIT))
            self.send_signal(signal.SIGKILL, name)
            self._reap_process(name)

    def _run_fsck(self):
        self.heal()
        self._start_processes([name for name in self.addresses
                               if name not in self.pids and not name.startswith("node")])
        self._stop_processes("node")
        return subprocess.run(self.make_administration_command("fsck"), capture_output=True, text=True)

    def _remove(self):
        for role in ("node", "manager", "block-server"):
            self._stop_processes(role)
        for mount in list_mount_points(self.directory):
            subprocess.run(["umount", "--lazy", mount], check=True)
        clear_immutable_flags(self.directory)
        while self._namespaces:
            subprocess.run(["ip", "netns", "delete", self._namespaces.pop()], check=True)

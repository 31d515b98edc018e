"""The daemons of one machine: a block server, a node, a manager, or several of them."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

from commands import run_command, wait_until

MANAGER_COUNT = 3
MANAGER_PORT, BLOCK_SERVER_PORT, NODE_PORT, COORDINATOR_PORT, PROBE_PORT, RENDEZVOUS_PORT = range(7000, 7006)
FIRST_METRICS_PORT = 7100
MOUNT_TIMEOUT_SECONDS = 120
STATFS_TIMEOUT_SECONDS = 10


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.index: int = arguments.index
        self.hosts = [f"{arguments.prefix}{index}" for index in range(arguments.count)]
        self.host = self.hosts[self.index]
        server_count: int = arguments.separate_server_count
        self.data_hosts = self.hosts[:-MANAGER_COUNT if arguments.separate_managers else None]
        self.manager_hosts = self.hosts[len(self.data_hosts):] or self.hosts[:MANAGER_COUNT]
        self.server_hosts = self.data_hosts[:server_count or None]
        self.node_hosts = self.data_hosts[server_count:]
        # Their nodes run no ranks, and so get the metanode roles of the shared files.
        self.spare_hosts = self.hosts[len(self.data_hosts):] if arguments.spare_nodes else []
        # Of the daemons.
        self.binary: str = arguments.binary
        self.directory: Path = arguments.directory
        self.config_file = self.directory / "cluster.toml"
        self.mount = self.directory / "mount"
        self.output_directory = self.directory / "output"
        self.output_directory.mkdir(parents=True, exist_ok=True)

    def exclude_hosts(self, hosts: set[str]) -> None:
        """Omits `hosts` from later configurations and benchmarks."""
        for role_hosts in self.manager_hosts, self.server_hosts, self.node_hosts, self.spare_hosts:
            role_hosts[:] = [host for host in role_hosts if host not in hosts]

    def format_disk(self, *toml_lines: str, forces_format: bool = False) -> None:
        lines = ['cluster_name = "scale-out"', f"key_file = {json.dumps(str(self.arguments.key_file))}",
                 *self.arguments.set, *toml_lines]
        for host in self.manager_hosts:
            lines += ["[[manager]]", f'name = "manager-{host}"', f'address = "{host}:{MANAGER_PORT}"']
        for index, host in enumerate(self.server_hosts):
            lines += ["[[block_server]]", f'name = "disk-{host}"', f'address = "{host}:{BLOCK_SERVER_PORT}"',
                      f"disk = {json.dumps(str(self.arguments.disk))}",
                      f'disk_size = "{self.arguments.disk_size}"']
            if self.arguments.failure_group_count:
                lines.append(f'failure_group = "group-{index % self.arguments.failure_group_count}"')
        self.mount.mkdir(exist_ok=True)
        self.config_file.write_text("\n".join(lines) + "\n")
        if self.host in self.server_hosts:
            run_command(self.binary, "format", self.config_file, f"disk-{self.host}",
                        *["--force"] * forces_format)

    def start_daemons(self, timeout_seconds: float = MOUNT_TIMEOUT_SECONDS) -> None:
        """Starts those that do not run."""
        daemons = self.find_daemons()
        if self.host in self.server_hosts and "block-server" not in daemons:
            self.start_process("block-server", "block-server", self.config_file, f"disk-{self.host}")
        if self.host in self.manager_hosts and "manager" not in daemons:
            self.start_process("manager", "manager", self.config_file, f"manager-{self.host}")
        if self.host in self.node_hosts + self.spare_hosts and "node" not in daemons:
            self.start_node(timeout_seconds)

    def kill_daemons(self) -> None:
        process_ids = self.find_daemons().values()
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        subprocess.run(["umount", "--lazy", "--no-canonicalize", self.mount], stderr=subprocess.DEVNULL)
        # The last thread closes the ports and the disk, and a zombie keeps only its first one.
        wait_until(lambda: not self.find_daemons() and all(
            len(list(Path(f"/proc/{process_id}/task").glob("*"))) <= 1 for process_id in process_ids),
            "the exit of the daemons")

    def find_daemons(self) -> dict[str, int]:
        """Returns the process id of each running daemon."""
        process_ids = {}
        for name in "node", "block-server", "manager":
            with contextlib.suppress(OSError):
                process_id = self.get_process_id(name)
                if str(self.config_file) in Path(f"/proc/{process_id}/cmdline").read_text():
                    process_ids[name] = process_id
        return process_ids

    def start_node(self, timeout_seconds: float = MOUNT_TIMEOUT_SECONDS) -> None:
        """Returns when the mount works."""
        self.start_process("node", "mount", self.config_file, self.mount, f"--name={self.host}",
                           f"--listen={self.host}:{NODE_PORT}")
        wait_until(self.is_mounted, f"a mount at {self.mount}", timeout_seconds)

    def is_mounted(self) -> bool:
        # A child process makes the call, because a mount without a cluster blocks it.
        process = subprocess.Popen(["stat", "--file-system", "--format=%T", self.mount], text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            return process.communicate(timeout=STATFS_TIMEOUT_SECONDS)[0].startswith("fuse")
        except subprocess.TimeoutExpired:
            process.kill()
            return False

    def start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Runs `gyrefs ARGUMENTS`, with its output in NAME.out and NAME.log of the output directory."""
        path = self.output_directory / name
        with open(path.with_suffix(".out"), "a") as output, open(path.with_suffix(".log"), "a") as log:
            process = subprocess.Popen([self.binary, *map(str, arguments)],
                                       stdin=subprocess.DEVNULL, stdout=output, stderr=log)
        (self.directory / f"{name}.pid").write_text(str(process.pid))
        return process

    def get_process_id(self, name: str) -> int:
        return int((self.directory / f"{name}.pid").read_text())

    def get_cpu_seconds(self) -> dict[str, float]:
        """Returns the CPU time of each daemon."""
        seconds = {}
        for name, process_id in self.find_daemons().items():
            fields = Path(f"/proc/{process_id}/stat").read_text().split()
            seconds[name] = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
        return seconds

    def get_benchmark_arguments(self, ranks_per_mount: int | None = None) -> list[str]:
        ranks_per_mount = ranks_per_mount or self.arguments.ranks_per_mount
        return [str(self.mount), f"--ranks-per-mount={ranks_per_mount}",
                f"--first-rank={self.node_hosts.index(self.host) * ranks_per_mount}",
                f"--rank-count={len(self.node_hosts) * ranks_per_mount}",
                f"--coordinator={self.node_hosts[0]}:{COORDINATOR_PORT}"]

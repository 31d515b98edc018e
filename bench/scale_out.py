#!/usr/bin/python3
"""Runs one step of the forecast cycle on one of many machines, each with a block server and a node.

Run each step on every machine at once, with any parallel shell, and finish it before the next.
The hosts are PREFIX0 to PREFIX<COUNT-1>, and the last three also run a manager. Copy the cluster key to
KEY_FILE on each beforehand.
"""

import argparse
import json
import mmap
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

BLOCK_SIZE = 1 << 20
MANAGER_COUNT = 3
MANAGER_PORT, BLOCK_SERVER_PORT, NODE_PORT, COORDINATOR_PORT, PROBE_PORT = range(7000, 7005)
PROBE_PEER_COUNT = 6
PROBE_SECONDS = 8


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.index: int = arguments.index
        self.hosts = [f"{arguments.prefix}{index}" for index in range(arguments.count)]
        self.host = self.hosts[self.index]
        self.directory: Path = arguments.directory
        self.config_file = self.directory / "cluster.toml"
        self.mount = self.directory / "mount"

    def probe_roofline(self) -> None:
        """Prints MB/s of the disk, and of the network while every machine sends and receives."""
        rates = {"receive": self.probe_network()}
        path = self.arguments.disk.with_suffix(".probe")
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        path.unlink()
        block = mmap.mmap(-1, 8 * BLOCK_SIZE)
        block.write(os.urandom(len(block)))
        offsets = range(0, 1 << 30, len(block))
        os.posix_fallocate(descriptor, 0, offsets.stop)
        for name, transfer in ("disk_write", os.pwritev), ("disk_read", os.preadv):
            start_time = time.monotonic()
            byte_count = sum(transfer(descriptor, [block], offset) for offset in offsets)
            os.fdatasync(descriptor)
            rates[name] = byte_count / 1e6 / (time.monotonic() - start_time)
        print(json.dumps({name: round(rate) for name, rate in rates.items()}))

    def probe_network(self) -> float:
        start_time = self.arguments.start_time
        received_counts: list[int] = []

        def receive(connection: socket.socket) -> None:
            buffer = bytearray(BLOCK_SIZE)
            while (byte_count := connection.recv_into(buffer)) > 0:
                if start_time + 2 <= time.time() < start_time + 2 + PROBE_SECONDS:
                    received_counts.append(byte_count)

        def accept(listener: socket.socket) -> None:
            while True:
                threading.Thread(target=receive, args=[listener.accept()[0]], daemon=True).start()

        def send(host: str) -> None:
            block = os.urandom(BLOCK_SIZE)
            with socket.create_connection((host, PROBE_PORT)) as connection:
                while time.time() < start_time + 2 + PROBE_SECONDS:
                    connection.sendall(block)

        listener = socket.create_server((self.host, PROBE_PORT))
        threading.Thread(target=accept, args=[listener], daemon=True).start()
        time.sleep(max(start_time - time.time(), 0))
        for number in range(PROBE_PEER_COUNT):
            distance = 1 + number * (len(self.hosts) - 1) // PROBE_PEER_COUNT
            host = self.hosts[(self.index + distance) % len(self.hosts)]
            threading.Thread(target=send, args=[host], daemon=True).start()
        time.sleep(max(start_time + 4 + PROBE_SECONDS - time.time(), 0))
        return sum(received_counts) / 1e6 / PROBE_SECONDS

    def format_disk(self) -> None:
        lines = ['cluster_name = "scale-out"', f"key_file = {json.dumps(str(self.arguments.key_file))}",
                 *self.arguments.options]
        for host in self.hosts[-MANAGER_COUNT:]:
            lines += ["[[manager]]", f'name = "manager-{host}"', f'address = "{host}:{MANAGER_PORT}"']
        for host in self.hosts:
            lines += ["[[block_server]]", f'name = "disk-{host}"', f'address = "{host}:{BLOCK_SERVER_PORT}"',
                      f"disk = {json.dumps(str(self.arguments.disk))}",
                      f'disk_size = "{self.arguments.disk_size}"']
        self.mount.mkdir(parents=True, exist_ok=True)
        self.config_file.write_text("\n".join(lines) + "\n")
        subprocess.run([self.arguments.binary, "format", self.config_file, f"disk-{self.host}"], check=True,
                       stdout=subprocess.DEVNULL)

    def start_daemons(self) -> None:
        """Starts the roles that the options name, or all."""
        commands: dict[str, list[str | Path]] = {
            "block-server": [f"disk-{self.host}"],
            "mount": [self.mount, "--name", self.host, "--listen", f"{self.host}:{NODE_PORT}"],
        }
        if self.host in self.hosts[-MANAGER_COUNT:]:
            commands["manager"] = [f"manager-{self.host}"]
        for role, role_arguments in commands.items():
            if role not in (self.arguments.options or commands):
                continue
            with open(self.directory / f"{role}.log", "a") as log:
                process = subprocess.Popen([self.arguments.binary, role, self.config_file, *role_arguments],
                                           stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (self.directory / f"{role}.pid").write_text(str(process.pid))

    def run_benchmark(self) -> None:
        """Runs `gyrefs bench OPTIONS` with one rank on each machine. The first machine prints the result."""
        while not self.mount.is_mount():
            time.sleep(0.2)
        os.execv(self.arguments.binary,
                 [self.arguments.binary, "bench", *self.arguments.options, self.mount,
                  f"--first-rank={self.index}", f"--rank-count={len(self.hosts)}",
                  f"--coordinator={self.hosts[0]}:{COORDINATOR_PORT}"])


def main() -> None:
    steps = {"probe": Machine.probe_roofline, "format": Machine.format_disk, "start": Machine.start_daemons,
             "bench": Machine.run_benchmark}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prefix", required=True)
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--index", type=int, required=True, help="of this machine")
    parser.add_argument("--directory", type=Path, required=True,
                        help="for the configuration, logs and the mount")
    parser.add_argument("--disk", type=Path, required=True)
    parser.add_argument("--disk-size", default="4GiB")
    parser.add_argument("--key-file", type=Path, required=True)
    parser.add_argument("--binary", default="/usr/bin/gyrefs")
    parser.add_argument("--start-time", type=float, default=0, help="Unix time at which every probe starts")
    parser.add_argument("step", choices=steps)
    parser.add_argument("options", nargs=argparse.REMAINDER, help="TOML lines, roles, or benchmark options")
    arguments = parser.parse_args()
    steps[arguments.step](Machine(arguments))


if __name__ == "__main__":
    main()

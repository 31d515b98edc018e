"""The roofline of one machine, while all others measure theirs. Rates are in MB/s."""

import mmap
import os
import random
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scale.machine import PROBE_PORT

BLOCK_SIZE = 1 << 20
DISK_PROBE_SIZE = 512 << 20
# As many as a stripe has shards.
STREAM_COUNT = 6
WARM_UP_SECONDS = 1
PROBE_SECONDS = 3


def probe_disk(path: Path) -> dict[str, float]:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    path.unlink()
    block = mmap.mmap(-1, 8 * BLOCK_SIZE)
    block.write(os.urandom(len(block)))
    os.posix_fallocate(descriptor, 0, DISK_PROBE_SIZE)
    rates = {}
    for name, transfer in ("disk_write", os.pwritev), ("disk_read", os.preadv):
        start_time = time.monotonic()
        byte_count = sum(transfer(descriptor, [block], offset)
                         for offset in range(0, DISK_PROBE_SIZE, len(block)))
        os.fdatasync(descriptor)
        rates[name] = byte_count / 1e6 / (time.monotonic() - start_time)
    os.close(descriptor)
    return rates


class NetworkProbe:
    """Sends blocks that the receiver acknowledges. Listens from its construction on."""

    def __init__(self, hosts: list[str], index: int) -> None:
        self.peers = hosts[index + 1:] + hosts[:index]
        self.block = os.urandom(BLOCK_SIZE)
        self.listener = socket.create_server((hosts[index], PROBE_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            connection, _ = self.listener.accept()
            threading.Thread(target=self.receive_blocks, args=[connection], daemon=True).start()

    def receive_blocks(self, connection: socket.socket) -> None:
        buffer = bytearray(BLOCK_SIZE)
        with connection:
            while connection.recv_into(buffer, BLOCK_SIZE, socket.MSG_WAITALL) == BLOCK_SIZE:
                connection.sendall(b"\0")

    def measure_fixed_peers(self) -> float:
        return self.measure_rate(lambda stream: self.peers[stream * len(self.peers) // STREAM_COUNT])

    def measure_all_to_all(self) -> float:
        """Sends each block to a random machine, as a checkpoint does."""
        return self.measure_rate(
            lambda stream: random.choice(self.peers[stream::STREAM_COUNT] or self.peers))

    def measure_rate(self, select_peer: Callable[[int], str]) -> float:
        start_time = time.monotonic() + WARM_UP_SECONDS
        end_time = start_time + PROBE_SECONDS

        def send_blocks(stream: int) -> int:
            connections: dict[str, socket.socket] = {}
            block_count = 0
            while time.monotonic() < end_time:
                if (peer := select_peer(stream)) not in connections:
                    connections[peer] = socket.create_connection((peer, PROBE_PORT))
                    connections[peer].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connections[peer].sendall(self.block)
                connections[peer].recv(1)
                block_count += start_time <= time.monotonic() < end_time
            for connection in connections.values():
                connection.close()
            return block_count

        with ThreadPoolExecutor(STREAM_COUNT) as executor:
            return sum(executor.map(send_blocks, range(STREAM_COUNT))) * BLOCK_SIZE / 1e6 / PROBE_SECONDS

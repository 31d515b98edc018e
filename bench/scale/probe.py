"""The roofline of one machine, while all others measure theirs. Rates are in MB/s."""

import contextlib
import itertools
import mmap
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scale.machine import PROBE_PORT

BLOCK_SIZE = 1 << 20
DISK_PROBE_SIZE = 512 << 20
# As many as a stripe has shards.
STREAM_COUNT = 6
SOCKET_TIMEOUT_SECONDS = 5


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


def connect_to_peer(host: str) -> socket.socket:
    connection = socket.create_connection((host, PROBE_PORT), SOCKET_TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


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

    def measure_rate(self, peer_count: int, seconds: float) -> float:
        """Sends to `peer_count` machines in turn, after a warm-up of a third of `seconds`."""
        start_time = time.monotonic() + seconds / 3
        end_time = start_time + seconds

        def send_blocks(stream: int) -> int:
            peers = [self.peers[number * len(self.peers) // peer_count]
                     for number in range(stream, peer_count, STREAM_COUNT)]
            block_count = 0
            with contextlib.ExitStack() as stack:
                connections = [stack.enter_context(connect_to_peer(peer)) for peer in peers]
                for connection in itertools.cycle(connections):
                    connection.sendall(self.block)
                    connection.recv(1)
                    if time.monotonic() >= end_time:
                        break
                    block_count += time.monotonic() >= start_time
            return block_count

        with ThreadPoolExecutor(STREAM_COUNT) as executor:
            streams = [executor.submit(send_blocks, stream) for stream in range(STREAM_COUNT)]
        # A stream that timed out counts as 0, so that one bad link does not end the run.
        block_count = sum(stream.result() for stream in streams if not stream.exception())
        return block_count * BLOCK_SIZE / 1e6 / seconds

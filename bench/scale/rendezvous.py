"""A server on the first machine with barriers, a reference clock, and a directory for the results."""

import socket
import socketserver
import threading
import time
from pathlib import Path

CONNECT_TIMEOUT_SECONDS = 120
BARRIER_TIMEOUT_SECONDS = 300
CLOCK_SAMPLE_COUNT = 30


class RendezvousServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN

    def __init__(self, address: tuple[str, int], machine_count: int, result_directory: Path) -> None:
        super().__init__(address, RequestHandler)
        self.result_directory = result_directory
        self.machine_count = machine_count
        self.lock = threading.Lock()
        self.barriers: dict[str, tuple[set[int], threading.Event]] = {}
        # The last line that each machine has published.
        self.values: dict[int, str] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def wait_at_barrier(self, name: str, index: int) -> list[int]:
        """Returns the indices of the missing machines. A restarted machine may arrive again."""
        with self.lock:
            arrived_indices, event = self.barriers.setdefault(name, (set(), threading.Event()))
            arrived_indices.add(index)
            if len(arrived_indices) == self.machine_count:
                event.set()
        return [] if event.wait(BARRIER_TIMEOUT_SECONDS) else sorted(
            set(range(self.machine_count)) - arrived_indices)


class RequestHandler(socketserver.StreamRequestHandler):
    server: RendezvousServer

    def handle(self) -> None:
        for line in self.rfile:
            reply = ""
            match line.decode().strip().split(maxsplit=2):
                case ["time"]:
                    reply = str(time.time_ns())
                case ["barrier", name, index]:
                    reply = " ".join(map(str, self.server.wait_at_barrier(name, int(index))))
                case ["fetch", index]:
                    reply = self.server.values[int(index)]
                case ["publish", index, *words]:
                    self.server.values[int(index)] = " ".join(words)
                case ["result", index, size]:
                    path = self.server.result_directory / f"{int(index)}.tar.xz"
                    path.write_bytes(self.rfile.read(int(size)))
            self.wfile.write(f"{reply}\n".encode())


class RendezvousClient:
    def __init__(self, address: tuple[str, int], index: int) -> None:
        self.index = index
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while True:
            try:
                self.stream = socket.create_connection(address).makefile("rwb")
                return
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    def send_request(self, line: str, payload: bytes = b"") -> str:
        self.stream.write(f"{line}\n".encode() + payload)
        self.stream.flush()
        if not (reply := self.stream.readline()):
            raise ConnectionError(f"the rendezvous server did not answer {line!r}")
        return reply.decode().strip()

    def wait_at_barrier(self, name: str) -> None:
        if missing_indices := self.send_request(f"barrier {name} {self.index}"):
            raise TimeoutError(f"the machines {missing_indices} did not reach the barrier {name}")

    def measure_clock_offset(self) -> dict[str, int]:
        """Returns bounds on the server's clock minus this one, in ns, as a line of a history file.

        The server reads its clock between the request and the reply, however asymmetric the delays are.
        """
        samples = [(time.time_ns(), int(self.send_request("time")), time.time_ns())
                   for _ in range(CLOCK_SAMPLE_COUNT)]
        return {"min_clock_offset": max(server_time - end_time for _, server_time, end_time in samples),
                "max_clock_offset": min(server_time - begin_time for begin_time, server_time, _ in samples)}

    def publish_value(self, line: str) -> None:
        self.send_request(f"publish {self.index} {line}")

    def fetch_value(self, index: int) -> str:
        return self.send_request(f"fetch {index}")

    def upload_result(self, archive: bytes) -> None:
        self.send_request(f"result {self.index} {len(archive)}", archive)

"""A server on the first machine with barriers, a reference clock, and a directory for the results."""

import socket
import socketserver
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

CONNECT_TIMEOUT_SECONDS = 120
BARRIER_TIMEOUT_SECONDS = 300
CLOCK_SAMPLE_COUNT = 30
# Once this share of the machines has left a line, the others have only STRAGGLER_TIMEOUT_SECONDS.
QUORUM_SHARE = 0.98
STRAGGLER_TIMEOUT_SECONDS = 30


@dataclass
class Exchange:
    """A barrier at which each machine leaves a line, and which the first machine ends with its reply."""
    lines: dict[int, str] = field(default_factory=dict)
    reply: str = ""
    has_reply: threading.Event = field(default_factory=threading.Event)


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
        self.exchanges: defaultdict[int, Exchange] = defaultdict(Exchange)
        self.exchange_changed = threading.Condition()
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

    def wait_for_reply(self, sequence: int, index: int, line: str) -> str:
        with self.exchange_changed:
            exchange = self.exchanges[sequence]
            exchange.lines[index] = line
            self.exchange_changed.notify()
        exchange.has_reply.wait()
        return exchange.reply

    def collect_lines(self, sequence: int, indices: set[int], timeout_seconds: float) -> dict[int, str]:
        """Returns the lines of those of `indices` that arrive within `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        with self.exchange_changed:
            lines = self.exchanges[sequence].lines
            self.exchange_changed.wait_for(lambda: len(indices & lines.keys()) >= QUORUM_SHARE * len(indices),
                                           timeout_seconds)
            self.exchange_changed.wait_for(lambda: indices <= lines.keys(),
                                           min(deadline - time.monotonic(), STRAGGLER_TIMEOUT_SECONDS))
            return {index: line for index, line in lines.items() if index in indices}

    def send_reply(self, sequence: int, reply: str) -> None:
        """Follows collect_lines. Machines that arrive later get `reply` too."""
        self.exchanges[sequence].reply = reply
        self.exchanges[sequence].has_reply.set()


class RequestHandler(socketserver.StreamRequestHandler):
    server: RendezvousServer

    def handle(self) -> None:
        for line in self.rfile:
            reply = ""
            match line.decode().strip().split(maxsplit=3):
                case ["time"]:
                    reply = str(time.time_ns())
                case ["barrier", name, index]:
                    reply = " ".join(map(str, self.server.wait_at_barrier(name, int(index))))
                case ["exchange", sequence, index, text]:
                    reply = self.server.wait_for_reply(int(sequence), int(index), text)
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

    def exchange_line(self, sequence: int, line: str) -> str:
        return self.send_request(f"exchange {sequence} {self.index} {line}")

    def upload_result(self, archive: bytes) -> None:
        self.send_request(f"result {self.index} {len(archive)}", archive)

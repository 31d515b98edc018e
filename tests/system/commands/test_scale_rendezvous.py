"""The barriers and the clock measurement of bench/scale_out.py."""

import itertools
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import run_concurrently

sys.path.append(str(Path(__file__).resolve().parents[3] / "bench"))

from scale import rendezvous  # noqa: E402


@pytest.fixture
def clients(tmp_path):
    with rendezvous.RendezvousServer(("127.0.0.1", 0), 2, tmp_path) as server:
        yield [rendezvous.RendezvousClient(server.server_address, index) for index in range(2)]
        server.shutdown()


def test_barrier_needs_every_machine_and_admits_a_restarted_one(clients, monkeypatch):
    run_concurrently([lambda client=client: client.wait_at_barrier("first") for client in clients])
    monkeypatch.setattr(rendezvous, "BARRIER_TIMEOUT_SECONDS", 0)
    clients[0].wait_at_barrier("first")
    for _ in range(2):
        with pytest.raises(TimeoutError, match="machines 1 did not reach"):
            clients[0].wait_at_barrier("second")


def test_clock_offset_is_bounded_by_the_fastest_request_and_reply(clients, monkeypatch):
    # The times of request, server and reply. The server is 1000 ns ahead.
    times = itertools.cycle([0, 1003, 90, 100, 1170, 175])
    monkeypatch.setattr(rendezvous, "time", SimpleNamespace(time_ns=lambda: next(times)))
    assert clients[0].measure_clock_offset() == {"min_clock_offset": 995, "max_clock_offset": 1003}


def test_result_is_stored_under_the_index(clients, tmp_path):
    clients[1].upload_result(b"a\nb")
    assert (tmp_path / "1.tar.xz").read_bytes() == b"a\nb"

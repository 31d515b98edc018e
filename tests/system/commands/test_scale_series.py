"""The barriers, the records and the report of `bench/scale_out.py series`."""

import json
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import run_concurrently

sys.path.append(str(Path(__file__).resolve().parents[3] / "bench"))

from scale import counters, lockstep, records, report  # noqa: E402
from shaped_network import compute_bound_seconds  # noqa: E402


@pytest.fixture
def locksteps(tmp_path, monkeypatch):
    def make_lockstep(index):
        machine = SimpleNamespace(index=index, hosts=["127.0.0.1", "b", "c"], directory=tmp_path)
        return lockstep.Lockstep(machine)

    monkeypatch.setattr(lockstep, "RENDEZVOUS_PORT", 0)
    first = make_lockstep(0)
    monkeypatch.setattr(lockstep, "RENDEZVOUS_PORT", first.server.server_address[1])
    with first.server:
        yield [first, make_lockstep(1), make_lockstep(2)]
        first.server.shutdown()


def test_error_of_one_machine_reaches_all(locksteps):
    agreements = run_concurrently([
        lambda machine=machine, error=error: machine.wait_for_machines(60, error)
        for machine, error in zip(locksteps, ["", "", "two\nlines"])])
    assert agreements == [agreements[0]] * 3
    assert agreements[0].error == "on 1 machines, first on c: two\nlines"
    assert agreements[0].excluded_indices == []


def test_series_continues_without_a_machine_that_misses_a_barrier(locksteps):
    for timeout_seconds in 2, 600:
        agreements = run_concurrently([lambda machine=machine: machine.wait_for_machines(timeout_seconds)
                                       for machine in locksteps[:2]])
        assert [agreement.excluded_indices for agreement in agreements] == [[2], [2]]
    with pytest.raises(SystemExit, match="excluded"):
        locksteps[2].wait_for_machines(0)


def make_record(host, timeline, **values):
    return records.Record(0, "forecast", "gyrefs", host, 100, "checkpoint",
                          calls=records.parse_timeline("\n".join(timeline), 100), **values)


def test_report_names_the_slow_machine_its_wait_and_the_slow_block_server(tmp_path):
    page = ('gyrefs_disk_shard_write_seconds{disk="disk-a",process="m",role="manager"} 6\n'
            'gyrefs_disk_median_shard_write_seconds{disk="disk-a",process="m",role="manager"} 2\n')
    output = json.dumps({"checkpoint_mb_per_second": 40, "checkpoint_bytes": 2e6, "mount_count": 2,
                         "workload": {"rank_count": 2}, "verified": False, "latencies": {}})
    for record in (make_record("a", ["0,write,100000000,1000000,1000000,0"], output=output),
                   make_record("b", ["1,write,100000000,5000000,1000000,5"],
                               counters={"node.write_token_latency_seconds_sum": 4}),
                   make_record("m", [], counters=counters.parse_metrics(page))):
        (tmp_path / record.host).mkdir()
        records.save_records([record], tmp_path / record.host)
    step, = records.load_steps([tmp_path])
    lines = [" ".join(line.split()) for line in report.format_step(step, {("write", 1): 80}, 1).splitlines()]
    assert "20.0 MB/s for each of 2 nodes, 0.25 of the probe" in lines[1]
    assert "FAILED CALLS {'EIO': 1} on b; write of rank 1 on b at 0.0 s took 5.00 s" in lines
    assert lines[-4:] == ["end data token slower", "median 3.00 3.00 2.00 0.00", "node b 5.00 5.00 4.00 0.00",
                          "server a 1.00 1.00 0.00 3.00"]


@pytest.mark.parametrize("rate, is_truncated", [(40.4, True), (47.7, False)])
def test_report_shows_a_probe_that_its_time_slot_has_ended(rate, is_truncated):
    record = records.Record(0, "probe stripe_probe 27 1000 write:16:2:1:fixed:18", "gyrefs", "a", 100,
                            output=f"write:16:2:1:fixed:18  {rate} MB/s per machine to the slowest\n")
    assert ("did not finish" in report.format_step([record], {}, 1)) == is_truncated


@pytest.mark.parametrize("has_step_barrier, expected_seconds", [(False, 7), (True, 10)])
def test_bound_is_the_time_of_the_slowest_link(has_step_barrier, expected_seconds):
    step = [make_record("a", ["0,write,0,1,40,0", "0,append,0,1,64,0", "0,write,0,1,10,0"]),
            make_record("b", ["1,write,0,1,5,0", "1,write,0,1,30,0"])]
    assert compute_bound_seconds(step, {"a": 10, "b": 5}, has_step_barrier) == expected_seconds

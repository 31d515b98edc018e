"""The barriers, the records and the report of `bench/scale_out.py series`."""

import json
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import run_concurrently

sys.path.append(str(Path(__file__).resolve().parents[3] / "bench"))

from scale import breakdown, counters, faults, lockstep, records, rendezvous, report  # noqa: E402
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


def test_barrier_ends_soon_after_its_quorum(locksteps, monkeypatch):
    monkeypatch.setattr(rendezvous, "QUORUM_SHARE", 0.5)
    monkeypatch.setattr(rendezvous, "STRAGGLER_TIMEOUT_SECONDS", 0)
    agreements = run_concurrently([lambda machine=machine: machine.wait_for_machines(3600)
                                   for machine in locksteps[:2]])
    assert [agreement.excluded_indices for agreement in agreements] == [[2], [2]]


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


def test_stored_calls_and_samples_keep_their_resolution(tmp_path):
    samples = [{"unix_seconds": 100 + index, "cpu.busy_seconds": 7 + index * 0.004} for index in range(501)]
    timeline = [f"{index % 2},write,{100_000_000 + index * 1040},740,1234567,0" for index in range(1000)]
    records.save_records([make_record("a", timeline, samples=samples)], tmp_path)
    (record,), = records.load_steps([tmp_path])
    assert record.calls[-1] == (1, "write", 1_039_000, 700, 1_230_000, 0)
    assert record.samples[-1] == pytest.approx({"unix_seconds": 600, "cpu.busy_seconds": 2})


def test_breakdown_separates_the_kernel_lock_and_names_the_cause_of_the_tail():
    def make_machine(index, write_seconds, stolen_share):
        samples = [{"unix_seconds": 100 + seconds, "cpu.steal_seconds": stolen_share * seconds,
                    "cpu.idle_seconds": (1 - stolen_share) * seconds} for seconds in (0, 30)]
        timeline = [f"{2 * index + rank},{call},0" for rank in (0, 1) for call in (
            f"write,100000000,{write_seconds}000000,5000000",
            f"append,{100 + write_seconds}000000,{1 + rank}000000,0")]
        return make_record(f"host{index}", timeline, samples=samples)

    step = [*(make_machine(index, 8, 0) for index in range(9)), make_machine(9, 18, 0.5)]
    probe_output = "write:16:2:2:fixed:18  1.0 MB/s per machine to the slowest,  2.0 to the median"
    text = breakdown.format_breakdown(step, probe_output)
    assert "Limit: 5.0 s at the probe's 2.0 MB/s (4.00 x)" in text
    assert "90% after 10.0 s, and all after 20.0 s. The last 1 were late for: stolen CPU time (1)" in text
    assert "| Rank time %: append, waiting for the kernel's lock | 4.5 | 5.0 | 2.5 | 2.5 |" in text
    assert "| CPU %: stolen | 5.0 | 0.0 | 50.0 | 50.0 |" in text


def test_report_attributes_a_stalled_call_to_its_fault():
    step = [make_record("a", ["0,write,101000000,100000,1,0", "0,append,104900000,6000000,1,5"]),
            make_record("b", ["1,write,104000000,9000000,1,0"], events=[(5, "kill metanode")])]
    assert report.format_faults(step)[1:] == [
        "  at 5.0 s, kill metanode on b: 1 calls elsewhere, 1 failed, "
        "the longest 6.00 s (append on a at 4.9 s)", "  b had 0 failed calls"]


@pytest.mark.parametrize("text", ["5:0:kill", "5:3:pause=0", "5:3", "leader:kill"])
def test_invalid_fault_is_rejected(text):
    with pytest.raises(ValueError):
        faults.parse_fault(text)


def test_stop_fault_signals_every_daemon_of_its_machine(monkeypatch):
    signals = []
    monkeypatch.setattr(faults.os, "kill", lambda *arguments: signals.append(arguments))
    machine = SimpleNamespace(index=3, find_daemons=lambda: {"node": 11, "manager": 12})
    record = make_record("a", [])
    injector = faults.FaultInjector(machine, SimpleNamespace(samples=[]), record, Path())
    injector.inject_fault(faults.parse_fault("5:3:stop"))
    assert signals == [(11, faults.signal.SIGSTOP), (12, faults.signal.SIGSTOP)]
    assert [description for _, description in record.events] == ["stop 3"]


def test_report_shows_the_phases_of_an_append_at_the_busiest_metanode():
    def make_histogram(name, count, seconds):
        return {f"node.{name}_latency_seconds_count": count, f"node.{name}_latency_seconds_sum": seconds}

    step = [make_record("a", ["0,append,100000000,9000,64,0"], seconds=2,
                        counters=make_histogram("direct_append", 100, 0.9)),
            make_record("b", [], seconds=2, counters=make_histogram("metanode", 100, 0.6)
                        | make_histogram("append_commit", 100, 0.4))]
    lines = [" ".join(line.split()) for line in report.format_step(step, {}, 1).splitlines()]
    assert lines[-4:] == ["calls metanode commit", "median 25.0 3.00 2.00", "metanode b 50.0 6.00 4.00",
                          "append requests: 100 direct, mean 9.0 ms"]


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

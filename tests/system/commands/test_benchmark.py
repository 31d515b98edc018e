"""`gyrefs bench` on a local directory, where the right results are known."""

import itertools
import json
import os
import socket
import subprocess
from collections import Counter

import pytest
from harness import (MIB, get_error_message, make_command, open_descriptor, run_benchmark, run_concurrently,
                     run_gyrefs, wait_until)

pytestmark = pytest.mark.sanitizer

SMALL_CYCLE = ["--size=24MiB", "--terrain-size=5MiB", "--min-region-size=100KiB", "--max-region-size=1MiB"]


def flip_byte(path, offset):
    with open_descriptor(path) as descriptor:
        os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 1]), offset)


@pytest.mark.parametrize("options", [
    [], ["--ranks-per-mount=3"], ["--file-per-rank"], ["--alignment=1MiB"], ["--no-monitor"],
    ["--step-barrier"], ["--step-barrier", "--ranks-per-mount=3", "--processes-per-mount=2"],
    ["--min-region-size=47008", "--max-region-size=47008"],
], ids=" ".join)
def test_forecast_verifies_and_removes_its_files(tmp_path, options):
    defaults = [option for option in SMALL_CYCLE if option.split("=")[0] not in " ".join(options)]
    report = run_benchmark("forecast", tmp_path, tmp_path, *defaults, *options)
    assert report["verified"]
    assert report["checkpoint_bytes"] >= 24 * MIB
    assert report["checkpoint_mb_per_second"] == pytest.approx(
        report["checkpoint_bytes"] / report["checkpoint_seconds"] / 1e6)
    assert report["latencies"]["write"]["count"] == report["step_count"] * report["workload"]["rank_count"]
    assert ("monitor_stat" in report["latencies"]) == ("--no-monitor" not in options)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("name, offset, message", [
    ("terrain", 5 * MIB - 1, f"wrong byte at offset {5 * MIB - 1}"),
    ("checkpoint", 0, "wrong byte at offset 0"),
    ("checkpoint", 20_000_001, "wrong byte at offset 20000001"),
    ("progress.log", 130, "damaged record at offset 128"),
])
def test_forecast_detects_one_wrong_byte(tmp_path, name, offset, message):
    arguments = ["forecast", tmp_path, tmp_path, tmp_path, *SMALL_CYCLE, "--seed=5"]
    assert not run_benchmark(*arguments, "--phases=prepare,checkpoint")["verified"]
    assert run_benchmark(*arguments, "--phases=terrain,verify")["verified"]
    flip_byte(tmp_path / "forecast-5" / name, offset)
    assert f"{name}: {message}" in get_error_message("bench", *arguments, "--phases=terrain,verify,cleanup")
    assert (tmp_path / "forecast-5" / name).exists()


@pytest.mark.parametrize("has_barrier", [False, True])
def test_timeline_shows_that_only_a_barrier_makes_ranks_wait_for_the_straggler(tmp_path, has_barrier):
    path = tmp_path / "timeline.csv"
    report = run_benchmark("forecast", tmp_path, tmp_path, *SMALL_CYCLE, "--straggler-delay=2s",
                           f"--timeline={path}", *["--step-barrier"] * has_barrier)
    calls = [line.split(",") for line in path.read_text().splitlines()]
    assert Counter(call[1] for call in calls) == {
        name: summary["count"] for name, summary in report["latencies"].items()}
    assert {call[5] for call in calls} == {"0"}
    written_byte_count = sum(int(call[4]) for call in calls if call[1] == "write")
    assert written_byte_count + 1000 == report["checkpoint_bytes"]
    start_times = [[int(call[2]) for call in calls if call[:2] == [rank, "write"]] for rank in "01"]
    steps = list(zip(*start_times, strict=True))
    assert all(max(step) < min(next_step) for step, next_step in itertools.pairwise(steps)) == has_barrier


def test_forecast_fails_if_the_timeline_cannot_be_written(tmp_path):
    assert "No space left" in get_error_message("bench", "forecast", tmp_path, *SMALL_CYCLE,
                                                "--timeline=/dev/full")


def test_forecast_has_more_ranks_than_descriptors(tmp_path):
    command = make_command("bench", "forecast", *[tmp_path] * 20, "--ranks-per-mount=128",
                           "--processes-per-mount=3", "--terrain-size=0", "--min-region-size=100",
                           "--max-region-size=1000", "--size=2MiB", "--json")
    report = json.loads(subprocess.check_output(["prlimit", "--nofile=64", *command]))
    assert report["verified"]
    assert report["latencies"]["write"]["count"] == report["step_count"] * 20 * 128
    assert report["verify_bytes"] == report["checkpoint_bytes"]


def test_forecast_fails_on_unrelated_directories(tmp_path_factory):
    directories = [tmp_path_factory.mktemp("unrelated") for _ in range(2)]
    assert "rank 1: open" in get_error_message("bench", "forecast", *directories, *SMALL_CYCLE)


def test_forecast_uses_a_fresh_seed(tmp_path):
    seeds = {run_benchmark("forecast", tmp_path, *SMALL_CYCLE)["workload"]["seed"] for _ in range(2)}
    assert len(seeds) == 2


@pytest.fixture
def coordinator_option():
    # A bound socket that does not listen reserves the port, and SO_REUSEADDR shares it with the coordinator.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"--coordinator=127.0.0.1:{reservation.getsockname()[1]}"


def test_forecast_runs_as_several_invocations(tmp_path, coordinator_option):
    arguments = ["forecast", tmp_path, tmp_path, "--rank-count=6", coordinator_option]
    *_, report = run_concurrently([
        lambda: run_gyrefs("bench", *arguments, "--first-rank=4"),
        lambda: run_gyrefs("bench", *arguments, "--first-rank=2"),
        lambda: run_benchmark(*arguments, *SMALL_CYCLE),
    ])
    assert report["verified"]
    assert report["latencies"]["write"]["count"] == 6 * report["step_count"]


def test_forecast_verifies_the_acknowledged_calls_of_a_killed_rank(tmp_path, coordinator_option):
    # The header and each region have 1 MiB. SIGXFSZ kills rank 1 in its third write, at 6 MiB.
    arguments = ["forecast", tmp_path, "--seed=5", "--size=9MiB", "--alignment=1MiB",
                 "--max-region-size=1MiB", f"--outcome-directory={tmp_path}"]
    writer_arguments = [*arguments, "--phases=checkpoint", "--rank-count=2", coordinator_option]
    limited_command = make_command("bench", *writer_arguments, "--first-rank=1")
    _, report = run_concurrently([
        lambda: subprocess.run(["prlimit", f"--fsize={6 * MIB}", "--core=0", *limited_command]),
        lambda: run_benchmark(*writer_arguments, "--creator-rank=1"),
    ])
    assert [failure.split(":")[0] for failure in report["rank_failures"]] == ["rank 1"]

    verifier_arguments = [*arguments, "--phases=verify", "--ranks-per-mount=2"]
    report = run_benchmark(*verifier_arguments)
    assert report["verified"]
    assert report["acknowledged_region_count"] == 4 + 2
    assert list(report["interrupted_ranks"]) == ["1"]
    for offset, message in (4 * MIB, "an acknowledged write"), (6 * MIB + 9, "a torn write"):
        flip_byte(tmp_path / "forecast-5" / "checkpoint", offset)
        assert "wrong byte" in get_error_message("bench", *verifier_arguments), message
        flip_byte(tmp_path / "forecast-5" / "checkpoint", offset)
    log_path = tmp_path / "forecast-5" / "progress.log"
    records = log_path.read_text().splitlines(keepends=True)
    log_path.write_text("".join(record for record in records if not record.startswith("000001 0000000001")))
    assert "1 records of rank 1, expected 2" in get_error_message("bench", *verifier_arguments)


def test_forecast_stops_at_the_time_limit(tmp_path):
    arguments = ["forecast", tmp_path, "--seed=5", *SMALL_CYCLE, f"--outcome-directory={tmp_path}"]
    assert run_benchmark(*arguments, "--phases=checkpoint", "--time-limit=1us")["checkpoint_bytes"] == 0
    assert run_benchmark(*arguments, "--phases=verify")["acknowledged_region_count"] == 0


@pytest.mark.parametrize("options, message", [
    (["--size=1XB"], "is not a size"),
    (["--min-region-size=9MiB"], "exceeds the maximum"),
    (["--phases=write"], "--phases"),
    (["--rank-count=4"], "--coordinator is required"),
    (["--first-rank=1"], "--rank-count must be at least 2"),
    (["--creator-rank=1"], "--creator-rank must be less than 1"),
    (["--time-limit=1s"], "requires --outcome-directory"),
    (["--outcome-directory=outcomes"], "need a separate run"),
    (["/nonexistent"], "open /nonexistent"),
])
def test_forecast_refuses_invalid_options(tmp_path, options, message):
    assert message in get_error_message("bench", "forecast", tmp_path, *options)


def test_append_counts_and_verifies_records(tmp_path):
    report = run_benchmark("append", tmp_path, tmp_path, "--duration=100ms", "--record-size=1000")
    assert report["verified"]
    assert report["record_count"] == report["latencies"]["append"]["count"] > 0
    assert list(tmp_path.iterdir()) == []


def test_append_detects_a_damaged_record(tmp_path):
    log_path = tmp_path / "append-5.log"
    command = make_command("bench", "append", tmp_path, "--duration=2s", "--seed=5", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as benchmark:
        wait_until(lambda: log_path.exists() and log_path.stat().st_size > 0)
        flip_byte(log_path, 3)
        report = json.load(benchmark.stdout)
    assert benchmark.returncode == 1
    assert not report["verified"]
    assert "damaged record at offset 0" in report["wrong_results"][0]
    log_path.unlink()

"""Runs a list of steps in lockstep on all machines. Each step is one argument, with the quoting of a shell:

  probe PROBE SLOT_SECONDS MIB VARIANT...
                            runs that stripe_probe on the machines with a node or a block server
  up BINARY [TOML_LINE...]  kills the daemons, formats the disks again, and starts all daemons at once
  restart BINARY            starts the daemons that have died since the `up` of an earlier series
  forecast [OPTION...]      runs each phase of `gyrefs bench forecast`; see parse_forecast_options
  bench ARGUMENT...         runs `gyrefs bench`
  down                      kills the daemons

The benchmarks are those of --binary, whichever version the daemons have. After a failure, the series
continues at the next `up`, `probe` or `down`, without the machines that do not answer. The first machine
prints a line for each step. Each machine stores its calls, counters and samples in --result-directory.
"""

import argparse
import contextlib
import json
import shlex
import socket
import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from commands import BenchmarkError

from scale.counters import measure_cpu_speed, read_counters, read_round_trip_times, subtract_counters
from scale.faults import Fault, FaultInjector, parse_fault
from scale.lockstep import Agreement, Lockstep
from scale.machine import FIRST_METRICS_PORT, MOUNT_TIMEOUT_SECONDS, Machine
from scale.records import Record, parse_timeline, save_records
from scale.rendezvous import CONNECT_TIMEOUT_SECONDS
from scale.sampler import Sampler

# For the other machines, once the first one has arrived at a barrier.
BARRIER_TIMEOUT_SECONDS = 30
# The probe fills its file and connects to its peers meanwhile, which takes longer in a large network.
PROBE_START_DELAY_SECONDS = 6
PROBE_START_DELAY_SECONDS_PER_MACHINE = 0.02
SEED = 1
MAX_LOG_LINE_COUNT = 20
MAX_MESSAGE_LENGTH = 300
# The monitor makes 200 calls a second. Only the longer ones are stored.
MIN_STORED_MONITOR_LATENCY_US = 200_000
MIN_WORD_COUNTS = {"probe": 5, "up": 2, "restart": 2, "forecast": 1, "bench": 2, "down": 1}

Action = Callable[[Record], object]


def parse_forecast_options(words: list[str]) -> tuple[argparse.Namespace, list[str]]:
    """Also returns the other options, which are for the benchmark."""
    parser = argparse.ArgumentParser("forecast", allow_abbrev=False)
    parser.add_argument("--ranks-per-mount", type=int)
    parser.add_argument("--mib", type=int, default=1000, help="of the checkpoint, for each node")
    parser.add_argument("--terrain-mib", type=int, default=400, help="for each node, which reads that much")
    parser.add_argument("--phases", default="prepare,terrain,checkpoint,verify")
    parser.add_argument("--start-after", type=float, default=0,
                        help="seconds after the start of the series, to meet a fault that is scheduled")
    parser.add_argument("--fault", type=parse_fault, action="append", default=[],
                        metavar="SECONDS:TARGET:ACTION",
                        help="in the checkpoint; TARGET is an index above 0, metanode or leader; ACTION is "
                        "kill or stop (all daemons of the machine), or pause=SECONDS (its mount daemon)")
    return parser.parse_known_args(words)


def parse_step(step: str) -> list[str]:
    words = shlex.split(step)
    if not words or len(words) < MIN_WORD_COUNTS.get(words[0], len(words) + 1):
        raise SystemExit(f"invalid step {step!r}\n{__doc__}")
    if words[0] == "forecast":
        parse_forecast_options(words[1:])
    return words


def summarize_output(record: Record) -> str:
    if not record.output.startswith("{"):
        return record.output.strip()
    report = json.loads(record.output)
    return " ".join(f"{name}={value:.0f}" for name, value in report.items() if name.endswith("_per_second"))


class Series:
    def __init__(self, machine: Machine, steps: list[str]) -> None:
        self.machine = machine
        self.arguments = machine.arguments
        self.steps = [parse_step(step) for step in steps]
        self.result_directory: Path = self.arguments.result_directory or machine.directory / "results"
        self.result_directory.mkdir(parents=True, exist_ok=True)
        self.timeline_path = machine.directory / "timeline.csv"
        self.records: list[Record] = []
        self.log_offsets = {path: path.stat().st_size for path in machine.output_directory.glob("*.log")}
        self.sampler = Sampler(machine)
        # The nodes of the last checkpoint that this series has written.
        self.writer_hosts: list[str] = []
        self.lockstep = Lockstep(machine)
        self.wait_for_machines(CONNECT_TIMEOUT_SECONDS)

    def run_steps(self) -> bool:
        """Returns false if a step has failed on any machine, or was skipped."""
        results = [True]
        for words in self.steps:
            if (words[0] != "down" and self.agreement.elapsed_seconds > self.arguments.last_start
                    or words[0] in ("forecast", "bench") and not results[-1]):
                self.print_line(f"skipped: {shlex.join(words)}")
                results.append(False)
            else:
                results.append(self.run_step(words))
        if self.machine.index == 0:
            # The server's threads send the last reply meanwhile.
            time.sleep(0.5)
        return all(results) and not self.agreement.excluded_indices

    def run_step(self, words: list[str]) -> bool:
        machine = self.machine
        run_action = partial(self.run_action, shlex.join(words))
        match words:
            case ["probe", binary, slot_seconds, mib, *variants]:
                return run_action(partial(self.run_probe, binary, float(slot_seconds), mib, variants))
            case ["up", binary, *toml_lines]:
                machine.binary = binary
                toml_lines.append(f"metrics_port = {FIRST_METRICS_PORT}")
                # `format` refuses while a manager runs.
                return (self.run_everywhere(machine.kill_daemons)
                        and self.run_everywhere(lambda: machine.format_disk(*toml_lines, forces_format=True))
                        and run_action(self.start_daemons))
            case ["restart", binary]:
                machine.binary = binary
                return run_action(self.start_daemons)
            case ["forecast", *option_words]:
                options, other_words = parse_forecast_options(option_words)
                time.sleep(max(0, options.start_after - self.agreement.elapsed_seconds))
                return all(run_action(partial(self.run_forecast, options, other_words), phase)
                           for phase in options.phases.split(","))
            case ["bench", *arguments]:
                return run_action(partial(self.run_benchmark, arguments, None))
            case _:
                return self.run_everywhere(machine.kill_daemons)

    def print_line(self, line: str) -> None:
        if self.machine.index == 0:
            print(f"[{self.agreement.elapsed_seconds:3.0f} s] {line}", flush=True)

    def wait_for_machines(self, timeout_seconds: float, error: str = "") -> Agreement:
        self.agreement = self.lockstep.wait_for_machines(timeout_seconds, error)
        self.machine.exclude_hosts({self.machine.hosts[index] for index in self.agreement.excluded_indices})
        if self.agreement.error:
            self.print_line(f"FAILED {self.agreement.error}")
        return self.agreement

    def run_everywhere(self, function: Callable[[], object]) -> bool:
        return not self.wait_for_machines(self.arguments.step_timeout, catch_error(function)).error

    def run_action(self, step: str, action: Action, phase: str = "") -> bool:
        """Runs `action` on all machines at once, and stores its record."""
        machine = self.machine
        initial_counters = read_counters(machine)
        start_time = self.wait_for_machines(BARRIER_TIMEOUT_SECONDS).unix_time
        record = Record(len(self.records), step, machine.binary, machine.host, start_time, phase)
        self.timeline_path.write_text("")
        # The action of a manager's machine returns at once, so the sampler runs until the barrier.
        with Sampler(machine) as self.sampler:
            record.error = catch_error(lambda: action(record))
            record.seconds = round(time.time() - start_time, 2)
            # A benchmark that succeeds ends at the same time on all machines.
            has_ended_everywhere = bool(record.output) and not record.error
            remaining_seconds = 0 if has_ended_everywhere else self.arguments.step_timeout - record.seconds
            agreement = self.wait_for_machines(max(0, remaining_seconds) + BARRIER_TIMEOUT_SECONDS,
                                               record.error)
        record.samples = self.sampler.samples
        record.counters = subtract_counters(read_counters(machine), initial_counters)
        self.store_record(record)
        self.print_line(" ".join(filter(None, [phase or step, summarize_output(record)])))
        return not agreement.error

    def store_record(self, record: Record) -> None:
        record.counters["cpu.speed"] = measure_cpu_speed()
        with contextlib.suppress(BenchmarkError, OSError, statistics.StatisticsError):
            smoothed, minimum = read_round_trip_times(socket.gethostbyname(record.host))
            record.counters |= {"tcp.connection_count": len(smoothed),
                                "tcp.median_rtt_ms": statistics.median(smoothed),
                                "tcp.median_min_rtt_ms": statistics.median(minimum)}
        record.calls = [call for call in parse_timeline(self.timeline_path.read_text(), record.start_time)
                        if not call.operation.startswith("monitor") or call.error_number
                        or call.latency_us >= MIN_STORED_MONITOR_LATENCY_US]
        for path in self.machine.output_directory.glob("*.log"):
            with open(path, errors="replace") as log:
                log.seek(self.log_offsets.get(path, 0))
                lines = [line.strip() for line in log.readlines() if "[info]" not in line]
                self.log_offsets[path] = log.tell()
            record.log_lines += [line[:MAX_MESSAGE_LENGTH] for line in lines[-MAX_LOG_LINE_COUNT:]]
        self.records.append(record)
        save_records(self.records, self.result_directory)

    def start_daemons(self, record: Record) -> None:
        self.machine.start_daemons(min(self.arguments.step_timeout, MOUNT_TIMEOUT_SECONDS))

    def run_probe(self, binary: str, slot_seconds: float, mib: str, variants: list[str],
                  record: Record) -> None:
        machine = self.machine
        # The probe needs consecutive indices, and fails everywhere if one of its machines is missing.
        machine_count = min([len(machine.data_hosts), *self.agreement.excluded_indices])
        if machine.index >= machine_count:
            return
        path = self.arguments.disk.with_suffix(".probe")
        delay_seconds = PROBE_START_DELAY_SECONDS + PROBE_START_DELAY_SECONDS_PER_MACHINE * machine_count
        try:
            self.run_program([binary, self.arguments.prefix, machine.index, machine_count, path,
                              record.start_time + delay_seconds, slot_seconds, mib, *variants],
                             delay_seconds + len(variants) * slot_seconds + 10, record)
        finally:
            path.unlink(missing_ok=True)

    def run_forecast(self, options: argparse.Namespace, other_words: list[str], record: Record) -> None:
        machine = self.machine
        faults: list[Fault] = []
        if record.phase == "checkpoint":
            self.writer_hosts, faults = list(machine.node_hosts), options.fault
        elif record.phase == "verify" and self.writer_hosts not in ([], machine.node_hosts):
            raise BenchmarkError("a machine that has written the checkpoint is excluded")
        node_count = len(machine.node_hosts)
        arguments = ["forecast", f"--seed={SEED}", "--split-terrain", *other_words,
                     f"--phases={record.phase}", f"--size={options.mib * node_count}MiB",
                     f"--terrain-size={options.terrain_mib * node_count}MiB"]
        injector = FaultInjector(machine, self.sampler, record, machine.mount / f"forecast-{SEED}/checkpoint")
        with injector.schedule_faults(faults):
            self.run_benchmark(arguments, options.ranks_per_mount, record)

    def run_benchmark(self, arguments: list[str], ranks_per_mount: int | None, record: Record) -> None:
        if self.machine.host in self.machine.node_hosts:
            self.run_program([self.arguments.binary, "bench", *arguments, "--json",
                              f"--timeline={self.timeline_path}",
                              *self.machine.get_benchmark_arguments(ranks_per_mount)],
                             self.arguments.step_timeout, record)

    def run_program(self, command: list[object], timeout_seconds: float, record: Record) -> None:
        # A rank that is blocked in the kernel would keep a pipe open after the timeout.
        output_path, error_path = self.machine.directory / "stdout", self.machine.directory / "stderr"
        with open(output_path, "w") as output, open(error_path, "w") as errors:
            process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output,
                                       stderr=errors)
        self.sampler.program_process_id = process.pid
        try:
            process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            raise BenchmarkError(f"timeout after {timeout_seconds} s") from None
        record.output = output_path.read_text()
        if process.returncode != 0:
            raise BenchmarkError(f"exit code {process.returncode}: {error_path.read_text().strip()}")


def catch_error(function: Callable[[], object]) -> str:
    """Returns the end of the error message, or an empty string."""
    try:
        function()
    except (BenchmarkError, OSError) as error:
        return str(error)[-MAX_MESSAGE_LENGTH:]
    return ""

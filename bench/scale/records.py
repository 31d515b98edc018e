"""What each machine stores about each step of a series."""

import itertools
import json
import lzma
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from commands import Metrics

FILE_NAME = "series.json.xz"
# The resolutions of the stored values, which keep a machine's file below 80 KB for a checkpoint of 3 TB.
CALL_TIME_UNIT_US = 100
CALL_SIZE_DIGIT_COUNT = 3
SAMPLE_UNITS = {"_seconds": 0.01, "_bytes": 1e5}


class Call(NamedTuple):
    """A line of `gyrefs bench --timeline`, in microseconds. The start is relative to Record.start_time."""
    rank: int
    operation: str
    start_us: int
    latency_us: int
    byte_count: int
    error_number: int


@dataclass
class Record:
    # Equal on all machines. Each phase of a forecast has its own.
    number: int
    step: str
    binary: str
    host: str
    # The Unix time of the first machine.
    start_time: float
    phase: str = ""
    seconds: float = 0
    # Only the first machine of a benchmark or a probe has one.
    output: str = ""
    error: str = ""
    counters: Metrics = field(default_factory=dict)
    calls: list[Call] = field(default_factory=list)
    # The last warnings and errors of the daemons.
    log_lines: list[str] = field(default_factory=list)
    # Those of Sampler. A counter is stored relative to its first sample.
    samples: list[Metrics] = field(default_factory=list)
    # The faults of this machine, in seconds after start_time.
    events: list[tuple[float, str]] = field(default_factory=list)


def parse_timeline(text: str, start_time: float) -> list[Call]:
    return [Call(int(rank), operation, int(start_us) - round(start_time * 1e6), *map(int, values))
            for rank, operation, start_us, *values in (line.split(",") for line in text.splitlines())]


def encode_calls(calls: list[Call]) -> list[list[Any]]:
    """Returns columns, in which a start is relative to the end of the previous call of the rank."""
    rows, previous_end = [], 0
    for call in sorted(calls, key=lambda call: (call.rank, call.start_us)):
        start, end = (round(time_us / CALL_TIME_UNIT_US)
                      for time_us in (call.start_us, call.start_us + call.latency_us))
        byte_count = round(call.byte_count, CALL_SIZE_DIGIT_COUNT - len(str(call.byte_count)))
        rows.append((call.rank, call.operation, start - previous_end, end - start, byte_count,
                     call.error_number))
        previous_end = end
    return list(map(list, zip(*rows)))


def decode_calls(columns: list[list[Any]]) -> list[Call]:
    calls, end = [], 0
    for rank, operation, gap, latency, *values in zip(*columns):
        calls.append(Call(rank, operation, (end + gap) * CALL_TIME_UNIT_US, latency * CALL_TIME_UNIT_US,
                          *values))
        end += gap + latency
    return calls


def get_sample_unit(name: str) -> float:
    return next((unit for part, unit in SAMPLE_UNITS.items() if part in name and "_count" not in name), 1)


def encode_samples(samples: list[Metrics]) -> dict[str, list[int]]:
    """Returns the differences between consecutive values of each name, and omits constant counters."""
    columns = {}
    for name in sorted(samples[-1] if samples else []):
        values = [round(sample.get(name, 0) / get_sample_unit(name)) for sample in samples]
        first_value = values[0] if name in ("unix_seconds", "manager.leader") else 0
        differences = [first_value, *(value - previous for previous, value in zip(values, values[1:]))]
        if any(differences):
            columns[name] = differences
    return columns


def decode_samples(columns: dict[str, list[int]]) -> list[Metrics]:
    units = list(map(get_sample_unit, columns))
    return [{name: value * unit for name, value, unit in zip(columns, values, units)}
            for values in zip(*(itertools.accumulate(column) for column in columns.values()))]


def save_records(records: list[Record], directory: Path) -> None:
    text = json.dumps([vars(record) | {"calls": encode_calls(record.calls),
                                       "samples": encode_samples(record.samples)} for record in records],
                      separators=(",", ":"))
    temporary_path = directory / f"{FILE_NAME}.new"
    temporary_path.write_bytes(lzma.compress(text.encode(), preset=4))
    temporary_path.replace(directory / FILE_NAME)


def load_steps(directories: list[Path]) -> list[list[Record]]:
    """Returns the records of all machines for each step, from the files below `directories`."""
    steps = defaultdict(list)
    for path in (path for directory in directories for path in directory.rglob(FILE_NAME)):
        for values in json.loads(lzma.decompress(path.read_bytes())):
            record = Record(**values | {"calls": decode_calls(values["calls"]),
                                        "samples": decode_samples(values["samples"])})
            steps[record.start_time, record.number].append(record)
    return [steps[key] for key in sorted(steps)]

"""What each machine stores about each step of a series."""

import json
import lzma
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from commands import Metrics

FILE_NAME = "series.json.xz"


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


def parse_timeline(text: str, start_time: float) -> list[Call]:
    return [Call(int(rank), operation, int(start_us) - round(start_time * 1e6), *map(int, values))
            for rank, operation, start_us, *values in (line.split(",") for line in text.splitlines())]


def save_records(records: list[Record], directory: Path) -> None:
    text = json.dumps([vars(record) for record in records], separators=(",", ":"))
    temporary_path = directory / f"{FILE_NAME}.new"
    temporary_path.write_bytes(lzma.compress(text.encode(), preset=2))
    temporary_path.replace(directory / FILE_NAME)


def load_steps(directories: list[Path]) -> list[list[Record]]:
    """Returns the records of all machines for each step, from the files below `directories`."""
    steps = defaultdict(list)
    for path in (path for directory in directories for path in directory.rglob(FILE_NAME)):
        for values in json.loads(lzma.decompress(path.read_bytes())):
            record = Record(**values | {"calls": [Call(*call) for call in values["calls"]]})
            steps[record.start_time, record.number].append(record)
    return [steps[key] for key in sorted(steps)]

"""The history format. All times are CLOCK_MONOTONIC seconds of one machine."""

import errno
import json
import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The value of a hole, of a range beyond the end of the file, and of an absent name.
INITIAL_VALUE = 0
# The value of bytes that match no write.
CORRUPT_VALUE = -1
# The method of a record that spans system calls which have their own records.
SEVERAL_CALLS = "several"
# The method of an io_uring read that needs several requests, each of which is atomic by itself.
SPLIT_RING_READ = "split_io_uring"
# The method of an append under a lock that all writers of the file take.
LOCKED_APPEND = "locked"
# The method of a read in a snapshot. Its record has the interval of the snapshot's creation.
SNAPSHOT_READ = "snapshot"
# The method of a pread that uses the page cache, because of `allow_read_only_mappings`.
CACHED_READ = "cached_pread"
# The hard limit of the project "quota", in bytes.
QUOTA_LIMIT = 24 << 20
# The error of a split write that returned a short count. Such a write must have taken effect as a whole.
SHORT_COUNT = "short count"


class ShortCountError(OSError):
    pass


@dataclass
class Call:
    """One system call. `end` is infinite if it never returned, and `error` is an errno name."""

    node: str
    kind: str
    file: str
    start: float
    end: float = math.inf
    error: str | None = None
    # The id of the write, or the number that was written or read.
    value: int = 0
    # The index of the first segment, the offset in a log or a mapping, or the size before a resizing.
    first: int = 0
    # The write id for each segment or log record.
    values: list[int] = field(default_factory=list)
    # The end offset of a write, the length of an append, or the file size that a read revealed.
    size: int | None = None
    # The number of bytes that a read returned, all of which are compared.
    verified_size: int = 0
    # The system call, where a kind has several.
    method: str = ""
    # The modification time that a stat revealed, in nanoseconds.
    mtime: int | None = None
    # The file position after an append.
    position: int | None = None
    # The id of the last acknowledged append through the same descriptor, or 0.
    previous_append: int = 0
    # Whether the client opens its files with O_RDONLY.
    is_read_only: bool = False

    def __repr__(self) -> str:
        return f"Call({', '.join(f'{name}={value}' for name, value in vars(self).items() if value)})"

    @property
    def is_acknowledged(self) -> bool:
        return self.error in (None, SHORT_COUNT) and self.end < math.inf


@dataclass
class Fault:
    description: str
    start: float
    end: float = math.inf
    # The nodes that may be expelled because of this fault.
    nodes: list[str] = field(default_factory=list)
    is_pause: bool = False


class Recorder:
    """Appends each call to a file twice: before it starts and after it returns."""

    def __init__(self, path: Path, node: str) -> None:
        self._output = path.open("a", buffering=1)
        self._node = node
        self.is_read_only = False

    @contextmanager
    def record_call(self, kind: str, file: str, **fields: Any) -> Iterator[Call]:
        call = Call(self._node, kind, file, time.monotonic(), is_read_only=self.is_read_only, **fields)
        self.add_call(call)
        try:
            yield call
        except ShortCountError:
            call.error = SHORT_COUNT
            raise
        except OSError as error:
            call.error = errno.errorcode.get(error.errno or 0, f"errno {error.errno}")
            raise
        finally:
            call.end = time.monotonic()
            self.add_call(call)

    def add_call(self, call: Call) -> None:
        print(json.dumps(vars(call)), file=self._output)


def load_calls(directory: Path) -> list[Call]:
    calls: list[Call] = []
    for path in sorted(directory.glob("*.calls")):
        entries = map(json.loads, path.read_text().splitlines())
        last_entries = {(entry["start"], entry["file"]): entry for entry in entries}
        calls.extend(Call(**entry) for entry in last_entries.values())
    return sorted(calls, key=lambda call: call.start)


def save_faults(directory: Path, faults: list[Fault]) -> None:
    (directory / "faults.json").write_text(json.dumps([vars(fault) for fault in faults], indent=1))


def load_faults(directory: Path) -> list[Fault]:
    return [Fault(**entry) for entry in json.loads((directory / "faults.json").read_text())]

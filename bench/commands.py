"""Runs external programs."""

import subprocess
import time
from collections.abc import Callable
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = BENCH_DIRECTORY.parent / "build" / "release"
GYREFS_BINARY = BUILD_DIRECTORY / "gyrefs"
COMMAND_TIMEOUT_SECONDS = 300

# Values by metric name. A name ends with its unit.
Metrics = dict[str, float]


class BenchmarkError(Exception):
    """A command failed, or a file system returned a wrong result."""


def run_command(*arguments: object, allows_failure: bool = False) -> str:
    """Returns the standard output. With allows_failure, a failure raises only if there is none."""
    command = [str(argument) for argument in arguments]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired as error:
        raise BenchmarkError(str(error)) from error
    if result.returncode != 0 and not (allows_failure and result.stdout):
        raise BenchmarkError(f"{command[:3]} exited with {result.returncode}: {result.stderr[-300:]}")
    return result.stdout


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float = 30) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(0.05)

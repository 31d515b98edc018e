"""Collects the counters of all daemons, which show the mechanisms that a run has exercised."""

import contextlib
import http.client
import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

METRICS_PORT = 9700
POLL_INTERVAL = 1
REQUEST_TIMEOUT = 0.2
SAMPLE = re.compile(r'^gyrefs_(\w+)_total\{(?:.*probe="(\w+)")?.*\} (\d+)$', re.MULTILINE)


def fetch_counters(endpoint: str) -> dict[str, int]:
    with contextlib.closing(http.client.HTTPConnection(endpoint, timeout=REQUEST_TIMEOUT)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    return {probe or name: int(value) for name, probe, value in SAMPLE.findall(text)}


def poll_counters(log_directory: Path, output_path: Path) -> None:
    """Stores the sums until it is killed. A killed daemon's events since the last poll are missing."""
    counters_by_start: dict[tuple[Path, int], Counter[str]] = {}
    while True:
        for path in log_directory.glob("*.log"):
            endpoints = re.findall(r"Serving metrics on (\S+)", path.read_text(errors="replace"))
            with contextlib.suppress(IndexError, OSError, http.client.HTTPException):
                counters_by_start[path, len(endpoints)] = Counter(fetch_counters(endpoints[-1]))
        sums = sum(counters_by_start.values(), Counter())
        output_path.with_suffix(".new").write_text(json.dumps(sums, indent=1, sort_keys=True))
        output_path.with_suffix(".new").replace(output_path)
        time.sleep(POLL_INTERVAL)


if __name__ == "__main__":
    poll_counters(Path(sys.argv[1]), Path(sys.argv[2]))

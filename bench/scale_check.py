#!/usr/bin/python3
"""Unpacks and checks the results of `scale_out.py faults`. Exits with 0 only if everything is verified."""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tarfile
from pathlib import Path
from typing import Any

from scale.machine import MANAGER_COUNT
from scale.procedure import METANODE_INDEX, PAUSED_INDEX, POWER_LOSS_INDEX

FAULTY_INDICES = [METANODE_INDEX, PAUSED_INDEX, POWER_LOSS_INDEX]
FAULT_EVENTS = ["fault_kill", "fault_pause", "restarted"]
TIMELINE_INTERVAL_SECONDS = 5


def load_lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines() if line]


def describe_values(values: list[float]) -> str:
    return f"min {min(values):.2f}, mean {statistics.mean(values):.2f}, max {max(values):.2f}"


class Results:
    def __init__(self, directory: Path) -> None:
        self.directories = [directory / str(index) for index in range(len(list(directory.glob("*.tar.xz"))))]
        for machine_directory in self.directories:
            with tarfile.open(machine_directory.with_suffix(".tar.xz")) as archive:
                archive.extractall(machine_directory)
        self.events = [load_lines(path / "events") for path in self.directories]
        self.checkpoint = self.load_report(0, "checkpoint")
        self.timeline = self.checkpoint["checkpoint_timeline"]
        self.start_time = self.timeline[-1][0] - self.checkpoint["checkpoint_seconds"]

    def load_report(self, index: int, name: str) -> Any:
        return json.loads((self.directories[index] / f"{name}.out").read_text())

    def find_events(self, name: str) -> list[list[Any]]:
        """Returns the events of each machine."""
        return [[event for event in events if event["event"] == name] for events in self.events]

    def print_measurements(self) -> None:
        for index in 0, *FAULTY_INDICES:
            print(f"Machine {index}, s:", ", ".join(
                f"{event['event']} {event['time'] - self.start_time:.1f}" for event in self.events[index]
                if index == 0 or event["event"].startswith(("fault", "restarted", "remounted"))))
        rooflines = [event["rates"] for event, in self.find_events("roofline")]
        for name in rooflines[0]:
            print(f"Roofline {name}, MB/s:", describe_values([rates[name] for rates in rooflines]))
        clocks = [[(event["min_clock_offset"] / 1e6, event["max_clock_offset"] / 1e6) for event in events]
                  for events in self.find_events("clock")]
        print("Clock offset, ms:", describe_values([sum(before) / 2 for before, _ in clocks]))
        print("Clock drift, ms:",
              describe_values([(sum(after) - sum(before)) / 2 for before, after in clocks]))
        print("Clock uncertainty, ms:",
              describe_values([max(before + after) - min(before + after) for before, after in clocks]))
        cpu_events = self.find_events("cpu")
        for name in "node", "block-server", "manager":
            print(f"CPU of {name} during the checkpoint, s:", describe_values([
                after[name] - before[name] for index, (before, after) in enumerate(cpu_events)
                if name in before and index not in FAULTY_INDICES]))
        print("CPU of the metanode until the kill, s:",
              self.find_events("fault_kill")[METANODE_INDEX][0]["node"])

    def check_expulsions(self) -> bool:
        logs = "".join((path / "manager.log").read_text() for path in self.directories[:MANAGER_COUNT])
        expelled_hosts = re.findall(r"\] expelled (\S+)", logs)
        print("Expelled:", expelled_hosts, "Marked down:", re.findall(r"block server (\S+) is down", logs))
        return sorted(expelled_hosts) == sorted(self.events[index][0]["host"] for index in FAULTY_INDICES)

    def check_forecast(self) -> bool:
        verify = self.load_report(0, "verify")
        for phase, report in ("checkpoint", self.checkpoint), ("verify", verify):
            print(f"{phase}: {report[f'{phase}_bytes'] / 1e9:.1f} GB in {report[f'{phase}_seconds']:.1f} s, "
                  f"{report[f'{phase}_mb_per_second']:.0f} MB/s, wrong results {report['wrong_results'][:5]}")
            for name, latency in report["latencies"].items():
                print(f"  {name}: {latency}")
        timeline = [(self.start_time, 0), *self.timeline][::TIMELINE_INTERVAL_SECONDS]
        print("Checkpoint, MB/s until each second:", ", ".join(
            f"{end_time - self.start_time:.0f}: {(end_size - size) / 1e6 / (end_time - time):.0f}"
            for (time, size), (end_time, end_size) in zip(timeline, timeline[1:])))
        print("Failed ranks:", self.checkpoint["rank_failures"])
        print("Interrupted calls:", verify["interrupted_ranks"])
        ranks_per_mount = self.checkpoint["workload"]["verifier_distance"]
        failed_indices = {int(failure.split()[1].rstrip(":")) // ranks_per_mount
                          for failure in self.checkpoint["rank_failures"]}
        return (verify["verified"] and not self.checkpoint["wrong_results"]
                and failed_indices <= set(FAULTY_INDICES))

    def check_faults(self) -> bool:
        """Returns whether every fault hit the checkpoint, and the killed node was the metanode."""
        times = [event["time"] - self.start_time for name in FAULT_EVENTS
                 for events in self.find_events(name) for event in events]
        paths = self.directories[METANODE_INDEX].glob("inspect-*.out")
        metanodes = {path.stem: json.loads(path.read_text())["metanode"] for path in paths}
        print("Metanodes before the kill:", metanodes)
        return (len(times) == len(FAULT_EVENTS) and max(times) < self.checkpoint["checkpoint_seconds"]
                and set(metanodes.values()) == {self.events[METANODE_INDEX][0]["host"]})

    def check_history(self, binary: str) -> bool:
        paths = [path / "history" for path in self.directories]
        output = subprocess.run([binary, "bench", "check", "--json", *paths], stdout=subprocess.PIPE)
        report = json.loads(output.stdout)
        print("History:", report["violation_counts"], *report["violations"], sep="\n  ")
        for name, latency in report["latency_seconds"].items():
            print(f"  {name}, s: {latency}")
        for name, client in report["clients"].items():
            if client["error_counts"] or client["unfinished_count"]:
                print(f"  {name}: errors {client['error_counts']}, {client['unfinished_count']} unfinished")
        faulty_hosts = [self.events[index][0]["host_name"] for index in FAULTY_INDICES]
        stalls: dict[int, float] = {}
        for name, client in report["clients"].items():
            for time, latency in client["stalls"] if name.split(":")[0] not in faulty_hosts else []:
                second = int(time - self.start_time) // TIMELINE_INTERVAL_SECONDS * TIMELINE_INTERVAL_SECONDS
                stalls[second] = max(stalls.get(second, 0), round(latency, 1))
        print("  Longest stall on the other machines, by start, s:", dict(sorted(stalls.items())))
        return output.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="with one archive for each machine")
    parser.add_argument("--binary", default="/usr/bin/gyrefs")
    arguments = parser.parse_args()
    results = Results(arguments.directory)
    results.print_measurements()
    checks = {"forecast": results.check_forecast(), "faults": results.check_faults(),
              "expulsions": results.check_expulsions(), "history": results.check_history(arguments.binary)}
    print("Passed:", checks)
    return 0 if all(checks.values()) else 1


if __name__ == "__main__":
    sys.exit(main())

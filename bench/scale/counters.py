"""The counters of one machine and of its daemons."""

import contextlib
import http.client
import os
import re
import time
from pathlib import Path

from commands import Metrics, run_command

from scale.machine import FIRST_METRICS_PORT, Machine

SCRAPE_TIMEOUT_SECONDS = 3
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_SIZE = 512
SAMPLE = re.compile(r"^gyrefs_(\w+)\{(.*)\} (\S+)$", re.MULTILINE)
LABEL = re.compile(r'(\w+)="([^"]*)"')
CUMULATIVE_SUFFIXES = "_total", "_sum", "_count", "shard_write_seconds"
WEIGHT_METRIC = "disk_weight"
ROUND_TRIP = re.compile(r"\brtt:([\d.]+)/.*minrtt:([\d.]+)")


def parse_metrics(text: str) -> Metrics:
    """Returns the cumulative samples and the weights of a Prometheus page, as ROLE.NAME[.PROBE_OR_DISK]."""
    values = {}
    for name, label_text, value in SAMPLE.findall(text):
        if name.endswith(CUMULATIVE_SUFFIXES) or name == WEIGHT_METRIC:
            labels = dict(LABEL.findall(label_text))
            parts = labels["role"], name, labels.get("probe"), labels.get("disk")
            values[".".join(filter(None, parts))] = float(value)
    return values


def scrape_daemons(machine: Machine, timeout_seconds: float) -> list[str]:
    """Returns the Prometheus page of each daemon that answers."""
    pages = []
    roles = machine.node_hosts, machine.spare_hosts, machine.server_hosts, machine.manager_hosts
    daemon_count = sum(machine.host in hosts for hosts in roles)
    for port in range(FIRST_METRICS_PORT, FIRST_METRICS_PORT + daemon_count):
        connection = http.client.HTTPConnection(machine.host, port, timeout_seconds)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", "/metrics")
            pages.append(connection.getresponse().read().decode())
    return pages


def read_daemon_counters(machine: Machine) -> Metrics:
    """Omits a daemon that has exited or does not answer."""
    counters = {f"{name}.cpu_seconds": seconds for name, seconds in machine.get_cpu_seconds().items()}
    for page in scrape_daemons(machine, SCRAPE_TIMEOUT_SECONDS):
        counters |= parse_metrics(page)
    for name, process_id in machine.find_daemons().items():
        with contextlib.suppress(OSError):
            # The first thread runs the event loop.
            run_time, wait_time, _ = Path(f"/proc/{process_id}/schedstat").read_text().split()
            counters[f"{name}.loop_cpu_seconds"] = int(run_time) / 1e9
            counters[f"{name}.loop_runqueue_seconds"] = int(wait_time) / 1e9
    return counters


def read_kernel_counters() -> Metrics:
    user, nice, system, idle, disk_wait, hard_interrupt, soft_interrupt, steal = (
        int(ticks) / TICKS_PER_SECOND for ticks in Path("/proc/stat").read_text().split()[1:9])
    # `busy` includes `softirq`, and `idle` includes `iowait`.
    counters = {"cpu.busy_seconds": user + nice + system + hard_interrupt + soft_interrupt,
                "cpu.softirq_seconds": soft_interrupt, "cpu.idle_seconds": idle + disk_wait,
                "cpu.iowait_seconds": disk_wait, "cpu.steal_seconds": steal}
    with contextlib.suppress(OSError):
        # The time in which at least one thread waited for a core.
        counters["cpu.pressure_seconds"] = int(Path("/proc/pressure/cpu").read_text().split()[4][6:]) / 1e6
    for _, _, name, *fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        counters |= {f"disk.{name}.read_bytes": int(fields[2]) * SECTOR_SIZE,
                     f"disk.{name}.written_bytes": int(fields[6]) * SECTOR_SIZE,
                     f"disk.{name}.busy_seconds": int(fields[9]) / 1e3}
    lines = (Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()).splitlines()
    for names, values in zip(lines[::2], lines[1::2]):
        counters |= {f"tcp.{name}": int(value) for name, value in zip(names.split(), values.split())
                     if name in ("ActiveOpens", "RetransSegs", "TCPTimeouts", "TCPSynRetrans")}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")[0].strip(), line.split(":")[1].split()
        counters |= {f"link.{name}.received_bytes": int(fields[0]), f"link.{name}.sent_bytes": int(fields[8])}
    return counters


def read_counters(machine: Machine) -> Metrics:
    return read_daemon_counters(machine) | read_kernel_counters()


def subtract_counters(final: Metrics, initial: Metrics) -> Metrics:
    """Returns the increases that are not 0, and the final weights."""
    return {name: round(difference, 3) for name, value in final.items()
            if (difference := value - (0 if WEIGHT_METRIC in name else initial.get(name, 0)))}


def read_round_trip_times(address: str) -> tuple[list[float], list[float]]:
    """Returns the smoothed and the minimum round trip of each connection from `address` to another, in ms."""
    output = run_command("ss", "--tcp", "--info", "--numeric", "--oneline", "--no-header", "state",
                         "established", f"src {address} and not dst {address}")
    matches = ROUND_TRIP.findall(output)
    return [float(match[0]) for match in matches], [float(match[1]) for match in matches]


def measure_cpu_speed() -> float:
    """Returns iterations of a fixed loop for each microsecond, which compares the machines."""
    iteration_count = 2_000_000
    start_time = time.perf_counter()
    sum(range(iteration_count))
    return round(iteration_count / (time.perf_counter() - start_time) / 1e6, 1)

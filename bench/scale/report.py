"""Summarizes one step of a series: its rate, its slowest machines with their waits, and its errors."""

import bisect
import errno
import json
import re
import shlex
import statistics
from collections import Counter
from collections.abc import Callable
from typing import Any

from commands import Metrics

from scale.records import Call, Record

PROBE_LINE = re.compile(r"^(?P<operation>write|read):\d+:\d+:(?P<call_count>\d+):\S+ +(?P<rate>[\d.]+) MB/s"
                        r"(?:.*, +(?P<median_rate>[\d.]+) to the median)?", re.MULTILINE)
DATA_OPERATIONS = "write", "read", "terrain_write", "terrain_read"
CALL_COLUMNS = {"open": ("open", "open_read_only"), "data": DATA_OPERATIONS, "append": ("append",),
                "close": ("fsync", "close")}
WRITE_PHASES = "payload", "region", "token", "log", "size"
FAULT_ATTRIBUTION_US = 1_000_000
# The histograms of the table of roles, by column.
ROLE_HISTOGRAMS = {"metanode": "metanode", "queue": "append_queue", "commit": "append_commit",
                   "watchers": "append_announcement", "notice": "size_announcement",
                   "forward": "append_forwarding"}
LEGEND = """\
end      Seconds until the machine's last call has returned
open, data, append, close
         Seconds that its mean rank spent in these calls; close includes fsync
payload, region, token, log, size
         The node's part of `data` in a write; payload includes region
busy, steal
         Percent of its CPU time
runq     Seconds for which the event loops of its daemons waited for a core
speed    Of one core, in a fixed loop
rtt, minrtt
         The median of its connections in ms, at the end and at best
retrans  Retransmitted TCP segments
slower   The time that all writers waited for its block server, divided by that for the median one of a stripe
weight   Its block server's relative share of new shards, at the end
served   MB that its block server has written and read
disk     Mean ms of those requests within the block server

The busiest metanodes and relays, and the managers, also have these columns:
loop     Percent of one core that the event loop of the node or manager has used
calls    Requests per second that it has served as a metanode
relayed  Append batches and size notices per second that it has sent as a relay
metanode Mean ms of a request as a metanode
queue, commit, watchers
         Mean ms of an append request there: until its commit starts, the commit, and the announcement
notice   Mean ms of a size announcement
forward  Mean ms of an append batch that it has forwarded"""

# MB/s for each machine, by operation and the number of concurrent calls.
ProbeRates = dict[tuple[str, int], float]


def parse_probe_rates(records: list[Record]) -> ProbeRates:
    """Of several variants for one key, the fastest counts."""
    matches = PROBE_LINE.findall("".join(record.output for record in records))
    return dict(sorted(((operation, int(count)), float(rate)) for operation, count, rate, _ in matches))


def get_end_seconds(call: Call) -> float:
    return (call.start_us + call.latency_us) / 1e6


def get_rank_calls(record: Record) -> list[Call]:
    return [call for call in record.calls if not call.operation.startswith("monitor")]


def compute_ratio(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else 0


def find_benchmark_report(records: list[Record]) -> dict[str, Any]:
    return next((json.loads(record.output) for record in records if record.output.startswith("{")), {})


def sum_counters(records: list[Record]) -> Metrics:
    sums: Metrics = {}
    for record in records:
        sums |= {name: sums.get(name, 0) + value for name, value in record.counters.items()}
    return sums


def compute_steady_rate(records: list[Record]) -> float:
    """Returns the MB/s of all machines from 20% to 80% of the bytes."""
    ends = sorted((get_end_seconds(call), call.byte_count) for record in records for call in record.calls
                  if call.operation in DATA_OPERATIONS)
    middle = ends[len(ends) // 5:len(ends) * 4 // 5 + 1]
    return compute_ratio(sum(size for _, size in middle[1:]) / 1e6, middle[-1][0] - middle[0][0])


def make_row(record: Record, sums: Metrics, start_seconds: float) -> Metrics:
    """Returns the columns of LEGEND that the roles of the machine have."""
    def get_counter(name: str) -> float:
        return record.counters.get(name, 0)

    def sum_served(suffix: str) -> float:
        return sum(get_counter(f"block-server.served_{kind}_{suffix}") for kind in ("write", "read"))

    row = {}
    if calls := get_rank_calls(record):
        rank_count = len({call.rank for call in calls})
        row["end"] = max(map(get_end_seconds, calls)) - start_seconds
        for name, operations in CALL_COLUMNS.items():
            latencies = [call.latency_us for call in calls if call.operation in operations]
            row[name] = sum(latencies) / 1e6 / rank_count
        for phase in WRITE_PHASES:
            row[phase] = get_counter(f"node.write_{phase}_latency_seconds_sum") / rank_count
    cpu_seconds = sum(get_counter(f"cpu.{state}_seconds") for state in ("busy", "idle", "steal"))
    disk = f"disk-{record.host}"
    return row | {
        "busy": 100 * compute_ratio(get_counter("cpu.busy_seconds"), cpu_seconds),
        "steal": 100 * compute_ratio(get_counter("cpu.steal_seconds"), cpu_seconds),
        "runq": sum(value for name, value in record.counters.items() if name.endswith("runqueue_seconds")),
        "speed": get_counter("cpu.speed"), "rtt": get_counter("tcp.median_rtt_ms"),
        "minrtt": get_counter("tcp.median_min_rtt_ms"), "retrans": get_counter("tcp.RetransSegs"),
        "slower": compute_ratio(sums.get(f"manager.disk_shard_write_seconds.{disk}", 0),
                                sums.get(f"manager.disk_median_shard_write_seconds.{disk}", 0)),
        "weight": sums.get(f"manager.disk_weight.{disk}", 0), "served": sum_served("bytes_total") / 1e6,
        "disk": 1e3 * compute_ratio(sum_served("latency_seconds_sum"), sum_served("latency_seconds_count"))}


def make_role_row(record: Record, machine_row: Metrics, seconds: float) -> Metrics:
    def get_counter(name: str) -> float:
        return sum(record.counters.get(f"{role}.{name}", 0) for role in ("node", "manager"))

    relayed_count = (get_counter("append_forwarding_latency_seconds_count")
                     + get_counter("relayed_size_notice_total"))
    row = {name: machine_row[name] for name in ("busy", "steal", "rtt", "served")}
    row |= {"loop": 100 * compute_ratio(get_counter("loop_cpu_seconds"), seconds),
            "calls": compute_ratio(get_counter("metanode_latency_seconds_count"), seconds),
            "relayed": compute_ratio(relayed_count, seconds)}
    return row | {column: 1e3 * compute_ratio(get_counter(f"{name}_latency_seconds_sum"),
                                              get_counter(f"{name}_latency_seconds_count"))
                  for column, name in ROLE_HISTOGRAMS.items()}


def format_table(rows: dict[str, Metrics],
                 selections: list[tuple[str, Callable[[str], float], int]]) -> list[str]:
    """Shows the median, and for each (label, get_value, count) the hosts with the largest values."""
    columns = [name for name in max(rows.values(), key=len) if any(row.get(name) for row in rows.values())]

    def format_row(label: str, row: Metrics) -> str:
        cells = (f"{row[name]:.{0 if row[name] >= 100 else 1 if row[name] >= 10 else 2}f}"
                 if name in row else "-" for name in columns)
        return f"  {label:<22}" + "".join(f"{cell:>9}" for cell in cells)

    medians = {name: statistics.median(row[name] for row in rows.values() if name in row) for name in columns}
    return [" " * 24 + "".join(f"{name:>9}" for name in columns), format_row("median", medians),
            *(format_row(f"{label} {host}", rows[host]) for label, get_value, count in selections
              for host in sorted(rows, key=get_value, reverse=True)[:count] if get_value(host) > 0)]


def format_machines(records: list[Record], row_count: int, start_seconds: float) -> list[str]:
    sums = sum_counters(records)
    rows = {record.host: make_row(record, sums, start_seconds) for record in records}
    seconds = max(record.seconds for record in records)
    role_rows = {record.host: make_role_row(record, rows[record.host], seconds) for record in records}
    manager_seconds = {record.host: record.counters.get("manager.cpu_seconds", 0) for record in records}
    lines = format_table(rows, [
        ("node", lambda host: sum(rows[host].get(name, 0) for name in CALL_COLUMNS), row_count),
        ("server", lambda host: rows[host]["slower"], row_count),
        ("busiest", lambda host: rows[host]["busy"], 1)])
    if not any(row["calls"] for row in role_rows.values()):
        return lines
    return lines + format_table(role_rows, [
        ("metanode", lambda host: role_rows[host]["calls"], row_count),
        ("relay", lambda host: role_rows[host]["relayed"], row_count),
        ("manager", manager_seconds.__getitem__, row_count)]) + format_appends(sums)


def format_appends(sums: Metrics) -> list[str]:
    parts = []
    for path in "direct", "relayed":
        if count := sums.get(f"node.{path}_append_latency_seconds_count"):
            seconds = sums.get(f"node.{path}_append_latency_seconds_sum", 0)
            parts.append(f"{count:.0f} {path}, mean {1e3 * seconds / count:.1f} ms")
    return [f"  append requests: {'; '.join(parts)}"] if parts else []


def format_rates(records: list[Record], probe_rates: ProbeRates) -> list[str]:
    report, phase = find_benchmark_report(records), records[0].phase
    lines = []
    if rate := report.get(f"{phase}_mb_per_second"):
        node_count = report["mount_count"]
        operation = "write" if phase == "checkpoint" else "read"
        probe_rate = probe_rates.get((operation, report["workload"]["rank_count"] // node_count))
        sums = sum_counters(records)
        cpu_seconds = sum(value for name, value in sums.items() if name.endswith(".cpu_seconds"))
        lines.append(f"  {rate / 1e3:.2f} GB/s, {rate / node_count:.1f} MB/s for each of {node_count} nodes"
                     + (f", {rate / node_count / probe_rate:.2f} of the probe" if probe_rate else "")
                     + f", {compute_steady_rate(records) / node_count:.1f} from 20% to 80%"
                     + f", daemons {cpu_seconds / report[f'{phase}_bytes'] * 1e9:.1f} CPU s/GB"
                     + ", every byte verified" * report["verified"])
    if report:
        lines.append("  p50/p99/max ms: " + ", ".join(
            f"{name} {value['p50_ms']:.0f}/{value['p99_ms']:.0f}/{value['max_ms']:.0f}"
            for name, value in report["latencies"].items()))
    return lines


def format_calls(records: list[Record], start_seconds: float) -> list[str]:
    """Shows the longest call of each rank, and the calls that have failed."""
    def describe_call(call: Call, host: str) -> str:
        return (f"{call.operation} of rank {call.rank} on {host} "
                f"at {call.start_us / 1e6 - start_seconds:.1f} s took {call.latency_us / 1e6:.2f} s")

    calls = sorted(((call, record.host) for record in records for call in get_rank_calls(record)),
                   key=lambda entry: entry[0].latency_us)
    longest_seconds = sorted({call.rank: call.latency_us / 1e6 for call, _ in calls}.values())
    lines = [f"  longest call of a rank: median {statistics.median(longest_seconds):.2f} s, "
             f"p90 {longest_seconds[len(longest_seconds) * 9 // 10]:.2f} s; {describe_call(*calls[-1])}"]
    if failures := [(call, host) for call, host in calls if call.error_number]:
        counts = Counter(errno.errorcode.get(call.error_number) for call, _ in failures)
        lines.append(f"  FAILED CALLS {dict(counts)} on {' '.join(sorted({host for _, host in failures}))}; "
                     + describe_call(*failures[-1]))
    return lines


def format_faults(records: list[Record]) -> list[str]:
    """Shows the calls of the machines without a fault, from each fault until the next one."""
    events = sorted((seconds, f"{description} on {record.host}")
                    for record in records for seconds, description in record.events)
    if not events:
        return []
    events.insert(0, (0, "before the first fault"))
    times = [seconds for seconds, _ in events]
    intervals: list[list[tuple[Call, str]]] = [[] for _ in events]
    for record in records:
        for call in [] if record.events else get_rank_calls(record):
            # A call that a fault stalls may have started shortly before it.
            seconds = (call.start_us + min(call.latency_us, FAULT_ATTRIBUTION_US)) / 1e6
            intervals[max(0, bisect.bisect(times, seconds) - 1)].append((call, record.host))
    lines = []
    for (seconds, description), calls in zip(events, intervals):
        line = f"  at {seconds:.1f} s, {description}: {len(calls)} calls elsewhere"
        if calls:
            call, host = max(calls, key=lambda entry: entry[0].latency_us)
            line += (f", {sum(call.error_number != 0 for call, _ in calls)} failed, the longest "
                     f"{call.latency_us / 1e6:.2f} s "
                     f"({call.operation} on {host} at {call.start_us / 1e6:.1f} s)")
        lines.append(line)
    return lines + [f"  {record.host} had {sum(call.error_number != 0 for call in record.calls)} failed calls"
                    for record in records if record.events and record.calls]


def has_probe_reached_its_deadline(records: list[Record]) -> bool:
    """A machine stops one second before the end of the time slot, even if it has bytes left."""
    words = shlex.split(records[0].step)
    if words[0] != "probe":
        return False
    deadline_rate = int(words[3]) * 2 ** 20 / 1e6 / (float(words[2]) - 1)
    return any(rate < 1.02 * deadline_rate for rate in parse_probe_rates(records).values())


def format_step(records: list[Record], probe_rates: ProbeRates, row_count: int) -> str:
    first = records[0]
    title = first.step if first.step.startswith(("probe", "up")) else f"{first.binary}: {first.step}"
    lines = [f"== {first.phase + ' of ' if first.phase else ''}{title} "
             f"({len(records)} machines, {max(record.seconds for record in records):.1f} s)"]
    lines += [f"  {line}" for record in records if not record.output.startswith("{")
              for line in record.output.splitlines()]
    if has_probe_reached_its_deadline(records):
        lines.append("  The slowest machine did not finish in its time slot, so the probe's rate is too high")
    lines += format_rates(records, probe_rates)
    if start_times := [call.start_us for record in records for call in get_rank_calls(record)]:
        lines += format_calls(records, min(start_times) / 1e6)
        lines += format_machines(records, row_count, min(start_times) / 1e6) if row_count else []
    lines += format_faults(records)
    if failures := find_benchmark_report(records).get("rank_failures"):
        lines.append(f"  {len(failures)} FAILED RANKS, first {failures[0]}")
    if expulsion_count := sum_counters(records).get("manager.forced_expulsion_total"):
        lines.append(f"  {expulsion_count:.0f} EXPULSIONS")
    if errors := [f"{record.host}: {record.error}" for record in records if record.error]:
        lines.append(f"  FAILED on {len(errors)} machines, first on {errors[0]}")
    return "\n".join(lines)


def print_steps(steps: list[list[Record]], row_count: int) -> None:
    """A rate is compared with the last probe before it that has as many concurrent calls."""
    probe_rates: ProbeRates = {}
    for records in steps:
        probe_rates |= parse_probe_rates(records)
        print(format_step(records, probe_rates, row_count))

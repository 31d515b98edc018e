"""Shows where the time of one phase of a series went, as Markdown."""

import bisect
import statistics
from collections import Counter, defaultdict

from commands import Metrics

from scale.records import Record
from scale.report import (CALL_COLUMNS, DATA_OPERATIONS, PROBE_LINE, WRITE_PHASES, compute_ratio,
                          get_end_seconds, get_rank_calls)

CPU_COLUMNS = {"node": "process.node", "block server": "process.block-server", "ranks": "process.ranks",
               "kernel threads": "process.kernel", "other processes": "process.other",
               "sampler": "process.sampler", "busy in all": "cpu.busy", "of that softirq": "cpu.softirq",
               "idle": "cpu.idle", "of that iowait": "cpu.iowait", "stolen": "cpu.steal"}
# A machine that exceeds one of these is late for that cause.
MAX_STOLEN_PERCENT = 15
MAX_RELATIVE_WORK = 1.1
MIN_RELATIVE_SPEED = 0.7
MAX_METANODE_REQUESTS_PER_SECOND = 200


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[max(0, -(-len(values) * percent // 100) - 1)]


def interpolate_sample(record: Record, seconds: float) -> Metrics:
    """Returns the counters at `seconds` after the start of the step."""
    times = [sample["unix_seconds"] - record.start_time for sample in record.samples]
    index = min(max(1, bisect.bisect(times, seconds)), len(times) - 1)
    before, after = record.samples[index - 1:index + 1]
    share = min(max(0, compute_ratio(seconds - times[index - 1], times[index] - times[index - 1])), 1)
    return {name: value + share * (after[name] - value) for name, value in before.items()}


def compute_rates(record: Record, begin_seconds: float, end_seconds: float) -> Metrics:
    """Returns the mean increase of each sampled counter for each second."""
    before, after = interpolate_sample(record, begin_seconds), interpolate_sample(record, end_seconds)
    return defaultdict(float, {name: (after[name] - value) / (end_seconds - begin_seconds)
                               for name, value in before.items()})


def measure_resources(rates: Metrics) -> Metrics:
    def get_maximum(prefix: str, suffix: str) -> float:
        return max((value for name, value in rates.items() if name.startswith(prefix)
                    and name.endswith(suffix) and not name.startswith("link.lo.")), default=0)

    core_count = sum(rates[f"cpu.{state}_seconds"] for state in ("busy", "idle", "steal"))
    return {f"CPU %: {title}": 100 * compute_ratio(rates[f"{name}_seconds"], core_count)
            for title, name in CPU_COLUMNS.items()} | {
        "Time % with a thread that waits for a core": 100 * rates["cpu.pressure_seconds"],
        "Network MB/s: sent": get_maximum("link.", "sent_bytes") / 1e6,
        "Network MB/s: received": get_maximum("link.", "received_bytes") / 1e6,
        "Disk MB/s": (get_maximum("disk.", "read_bytes") + get_maximum("disk.", "written_bytes")) / 1e6,
        "Disk busy %": 100 * get_maximum("disk.", "busy_seconds"),
        "Metanode requests/s": rates["node.metanode_latency_seconds_count"]}


def measure_rank_time(record: Record, rates: Metrics, begin_seconds: float, end_seconds: float) -> Metrics:
    """Returns the percent of the interval that the mean rank of the machine spent in each state."""
    calls = sorted(get_rank_calls(record), key=get_end_seconds)
    rank_ends = {call.rank: get_end_seconds(call) for call in calls}
    titles = {operation: title for title, operations in CALL_COLUMNS.items() for operation in operations}
    seconds: Metrics = defaultdict(float)
    previous_append_end = 0.0
    for call in calls:
        start, end = min(call.start_us / 1e6, end_seconds), min(get_end_seconds(call), end_seconds)
        if call.operation == "append":
            # The kernel holds the inode lock for an append, so those of one mount run in turn.
            service_start = max(start, previous_append_end)
            seconds["append, waiting for the kernel's lock"] += service_start - start
            start, previous_append_end = service_start, end
        title = titles.get(call.operation, "data")
        seconds["read or write" if title == "data" else title] += end - start
    seconds["finished"] = sum(max(0, end_seconds - end) for end in rank_ends.values())
    total_seconds = len(rank_ends) * (end_seconds - begin_seconds)
    seconds["between calls"] = total_seconds - sum(seconds.values())
    waiter_counts = [sample.get("ranks.kernel_lock_waiters", 0) for sample in record.samples
                     if begin_seconds <= sample["unix_seconds"] - record.start_time <= end_seconds]
    seconds["within all calls, a kernel lock (sampled)"] = (
        compute_ratio(sum(waiter_counts), len(waiter_counts)) * (end_seconds - begin_seconds))
    return {f"Rank time %: {title}": 100 * seconds[title] / total_seconds for title in sorted(seconds)} | {
        f"Rank time %: in the write, {wait}":
            100 * rates[f"node.write_{wait}_latency_seconds_sum"] / len(rank_ends) for wait in WRITE_PHASES}


def measure_machine(record: Record, begin_seconds: float, end_seconds: float) -> Metrics:
    rates = compute_rates(record, begin_seconds, end_seconds)
    byte_count = sum(call.byte_count for call in record.calls if call.operation in DATA_OPERATIONS)
    return measure_resources(rates) | measure_rank_time(record, rates, begin_seconds, end_seconds) | {
        "Work, MB": byte_count / 1e6, "Speed of a core": record.counters.get("cpu.speed", 0)}


def classify_delay(record: Record, row: Metrics, medians: Metrics) -> str:
    """Returns the first cause that applies to a late machine."""
    causes = {"a fault": bool(record.events), "stolen CPU time": row["CPU %: stolen"] > MAX_STOLEN_PERCENT,
              "the metanode role": row["Metanode requests/s"] > MAX_METANODE_REQUESTS_PER_SECOND,
              "more work": row["Work, MB"] > MAX_RELATIVE_WORK * medians["Work, MB"],
              "a slower core": row["Speed of a core"] < MIN_RELATIVE_SPEED * medians["Speed of a core"]}
    return next((cause for cause, applies in causes.items() if applies), "waiting for others")


def format_table(header: list[str], rows: list[list[str]]) -> list[str]:
    return [*("| " + " | ".join(cells) + " |" for cells in [header, ["---"] * len(header), *rows]), ""]


def format_limit(records: list[Record], probe_output: str, duration_seconds: float) -> list[str]:
    """The limit is the time for the mean node's bytes at the rate of the probe's median machine."""
    calls = [call for record in records for call in record.calls if call.operation in DATA_OPERATIONS]
    megabytes = sum(call.byte_count for call in calls) / 1e6
    gigabytes = megabytes / 1e3
    line = f"{gigabytes:.1f} GB in {duration_seconds:.1f} s, {gigabytes / duration_seconds:.2f} GB/s."
    rank_count = len({call.rank for call in calls}) // len(records)
    for match in PROBE_LINE.finditer(probe_output):
        if calls[0].operation.endswith(match["operation"]) and int(match["call_count"]) == rank_count:
            for title, rate in ("Limit", match["median_rate"]), ("Slowest machine", match["rate"]):
                seconds = megabytes / len(records) / float(rate)
                line += (f" {title}: {seconds:.1f} s at the probe's {rate} MB/s "
                         f"({duration_seconds / seconds:.2f} x).")
    return [line, ""]


def format_latencies(records: list[Record]) -> list[str]:
    latencies = defaultdict(list)
    for call in (call for record in records for call in get_rank_calls(record)):
        latencies[call.operation].append(call.latency_us / 1e3)
    return format_table(["Call", "Count", "p50, ms", "p99, ms", "Maximum, ms"], [
        [operation, str(len(values)),
         *(f"{get_percentile(values, percent):.1f}" for percent in (50, 99, 100))]
        for operation, values in latencies.items()])


def format_breakdown(step: list[Record], probe_output: str) -> str:
    """Returns an empty string for a step without calls."""
    records = [record for record in step if get_rank_calls(record)]
    if not records:
        return ""
    begin = min(call.start_us for record in records for call in get_rank_calls(record)) / 1e6
    ends = {record.host: max(map(get_end_seconds, get_rank_calls(record))) for record in records}
    half, mark, last = (get_percentile(list(ends.values()), percent) for percent in (50, 90, 100))
    records.sort(key=lambda record: ends[record.host])
    late_count = max(1, len(records) // 10)
    rows = [measure_machine(record, begin, mark) for record in records]
    # The late machines again, over their whole run.
    late_rows = [measure_machine(record, begin, ends[record.host]) for record in records[-late_count:]]
    names = [name for name in max(rows, key=len) if any(row.get(name) for row in rows)]
    medians = {name: statistics.median(row.get(name, 0) for row in rows) for name in max(rows, key=len)}
    causes = Counter(classify_delay(record, row, medians)
                     for record, row in zip(records[-late_count:], late_rows))
    groups = rows, rows[:max(1, len(rows) // 2)], late_rows, late_rows[-1:]
    return "\n".join([
        f"### {records[0].phase or records[0].step}", "", *format_limit(records, probe_output, last - begin),
        f"Of {len(records)} machines, 50% had finished after {half - begin:.1f} s, "
        f"90% after {mark - begin:.1f} s, and all after {last - begin:.1f} s. "
        f"The last {late_count} were late for: "
        + ", ".join(f"{cause} ({count})" for cause, count in causes.most_common()) + ".", "",
        *format_latencies(records),
        *format_table(["Mean", "All, to the 90% mark", "The first half, to that mark",
                       f"The last {late_count}, to their ends", f"The last, {records[-1].host}"],
                      [[name, *(f"{statistics.mean(row.get(name, 0) for row in group):.1f}"
                                for group in groups)]
                       for name in names])])


def print_breakdowns(steps: list[list[Record]]) -> None:
    probe_output = ""
    for records in steps:
        if records[0].step.startswith("probe"):
            probe_output = "".join(record.output for record in records)
        if text := format_breakdown(records, probe_output):
            print(text)

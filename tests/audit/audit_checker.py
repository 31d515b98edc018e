"""Checks a history against promises.md. Each violation starts with the id of its promise."""

import bisect
import dataclasses
import graphlib
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator

from audit_history import (CACHED_READ, CORRUPT_VALUE, INITIAL_VALUE, LOCKED_APPEND, QUOTA_LIMIT,
                           SEVERAL_CALLS, SHORT_COUNT, SNAPSHOT_READ, SPLIT_RING_READ, Call, Fault)

STALL_LIMIT = 60
# A call fails with EIO after 55 s, less a margin.
MINIMUM_TIMEOUT = 50
# A node may learn of its expulsion, and rejoin, this long after its fault has ended.
REJOIN_TIME = 30
# A node that has rejoined needs this long to correct the kernel's directory entries.
PATH_UPDATE_TIME = 1
# A node that is silent for at most this long is back before the default `expulsion_timeout` of 30 s.
MAXIMUM_LAPSE_DURATION = 25
# The errors of a node that is dead, is unmounting or has been expelled.
FAULT_ERRORS = {"EIO", "ENOTCONN", "ECONNABORTED"}
# By method. EFAULT stands for SIGBUS, and getcwd gives ENOENT in a dead mount that has been detached.
EQUIVALENTS_OF_EIO = {("mapping", "EFAULT"), ("getcwd", "ENOENT")}
# These calls use the kernel's cached size, pages or names, which a change updates on one node after another.
NON_ATOMIC_METHODS = {"sendfile", "splice", "copy_file_range", "libaio", "io_uring", SPLIT_RING_READ,
                      "mapping", "getcwd", CACHED_READ}
PAGE_CACHE_METHODS = {"sendfile", "splice", "mapping", CACHED_READ}
# The system calls of these methods also have their own records.
COMPOUND_METHODS = {SEVERAL_CALLS, "copy_file_range", "command", SNAPSHOT_READ}
# The kernel's cached size while its node has no lease.
SIZE_MARKER = 2**63 - 2**50 + 12345


def select_calls(calls: Iterable[Call], *kinds: str) -> list[Call]:
    return [call for call in calls if call.kind in kinds]


def select_acknowledged(calls: Iterable[Call], *kinds: str) -> list[Call]:
    return [call for call in select_calls(calls, *kinds) if call.is_acknowledged]


class RunningMaximum:
    """Finds the largest value among the calls that ended before a given time."""

    def __init__(self, entries: Iterable[tuple[float, float]]) -> None:
        ordered = sorted(entries)
        self._times = [end for end, _ in ordered]
        self._maxima = list(itertools.accumulate((value for _, value in ordered), max, initial=-math.inf))

    def get_before(self, time: float) -> float:
        return self._maxima[bisect.bisect_left(self._times, time)]


def make_overlap_test(changes: list[Call]) -> Callable[[Call], bool]:
    """Returns a function that tells whether a call is concurrent with one of `changes`."""
    latest_ends = RunningMaximum((change.start, change.end) for change in changes)
    return lambda call: latest_ends.get_before(call.end) > call.start


def check_register(label: str, writes: list[Call], reads: list[tuple[Call, int]]) -> Iterator[str]:
    """Tests the linearizability of a register in which each write has a unique value.

    A value is current no later than the first end among its write and its reads, and still at their last
    start. Two values conflict if each one's first end precedes the other's last start.
    """
    writes_by_value = {write.value: write for write in writes}
    writes_by_value[INITIAL_VALUE] = Call("", "initial", label, -math.inf, -math.inf)
    groups = {value: [write] for value, write in writes_by_value.items() if write.is_acknowledged}
    for read, value in reads:
        if value not in writes_by_value or writes_by_value[value].start > read.end:
            yield f"P3 {label}: no earlier write produced the value {value} of {read}"
        else:
            groups.setdefault(value, [writes_by_value[value]]).append(read)
    zones = sorted((min([write.end, *(read.end for read in others)]),
                    max(call.start for call in (write, *others)), write.value)
                   for write, *others in groups.values())
    first_ends = [zone[0] for zone in zones]
    latest_starts: list[tuple[float, int]] = list(itertools.accumulate((zone[1:] for zone in zones), max))
    for index, (first_end, last_start, value) in enumerate(zones):
        count = min(index, bisect.bisect_left(first_ends, last_start))
        if count > 0 and latest_starts[count - 1][0] > first_end:
            stale_write, *stale_reads = groups[latest_starts[count - 1][1]]
            promise = "P1/P2" if stale_write.is_acknowledged and groups[value][0].is_acknowledged else "P4"
            yield (f"{promise} {label}: {stale_reads[-1:]} returned {stale_write}, which cannot be ordered "
                   f"with {groups[value][0]}")
            return


def check_sizes(file: str, calls: list[Call], write_ends: list[tuple[Call, int]]) -> Iterator[str]:
    observations = [(call, call.size) for call in select_acknowledged(calls, "stat", "read", "tail")
                    if call.size is not None]
    bounds = [(call, size) for call, size in observations + write_ends
              if call.is_acknowledged or call.kind == "append"]
    lower_bounds = RunningMaximum((call.end, size) for call, size in bounds)
    first_starts = {0: -math.inf}
    for write, size in write_ends:
        first_starts[size] = min(write.start, first_starts.get(size, math.inf))
    for call, size in observations:
        if size < lower_bounds.get_before(call.start):
            yield f"P3 {file}: the size was {lower_bounds.get_before(call.start)} before {call}"
        if first_starts.get(size, math.inf) > call.end:
            yield f"P3 {file}: no earlier write ends at the size of {call}"
        elif size < lower_bounds.get_before(first_starts[size]):
            yield f"B2 {file}: the file was larger before the write that ends at the size of {call}"


def check_times(file: str, calls: list[Call]) -> Iterator[str]:
    changes = select_calls(calls, "write", "append", "set")
    stats = [(call, call.mtime) for call in calls if call.mtime is not None]
    shown_times = RunningMaximum((call.end, mtime) for call, mtime in stats)
    outdated_times = RunningMaximum((change.end, shown_times.get_before(change.start))
                                    for change in changes if change.is_acknowledged)
    is_concurrent, starts = make_overlap_test(changes), [change.start for change in changes]
    stats_by_change_count: dict[int, Call] = {}
    for call, mtime in stats:
        if mtime < shown_times.get_before(call.start):
            yield f"B3 {file}: the mtime was {shown_times.get_before(call.start)} before {call}"
        elif mtime <= outdated_times.get_before(call.start):
            yield f"B3 {file}: a returned change did not raise the mtime of {call}"
        elif not is_concurrent(call):
            previous = stats_by_change_count.setdefault(bisect.bisect(starts, call.start), call)
            if previous.mtime != mtime:
                yield f"B3 {file}: the mtime changed without a write between {previous} and {call}"


def check_atomicity(file: str, writes: list[Call], reads: list[Call]) -> Iterator[str]:
    """A read that shows a write orders it before every other value in the segments that both cover."""
    ranges = {write.value: range(write.first, write.first + len(write.values)) for write in writes}
    predecessors: dict[int, set[int]] = defaultdict(set, {value: {INITIAL_VALUE} for value in ranges})
    for read in reads:
        for shown in ranges.keys() & read.values:
            for index, value in enumerate(read.values, read.first):
                if value != shown and index in ranges[shown]:
                    predecessors[value].add(shown)
    try:
        graphlib.TopologicalSorter(predecessors).prepare()
    except graphlib.CycleError as error:
        yield f"A1 {file}: reads show no consistent order of the writes {error.args[1]}"


def check_segment(label: str, writes: list[Call], reads: list[tuple[Call, int]]) -> Iterator[str]:
    """While a write runs, a page-cache read may be torn, as on a local disk. So may a SPLIT_RING_READ."""
    is_concurrent = make_overlap_test(writes)
    yield from check_register(label, writes, [
        (read, value) for read, value in reads
        if value != CORRUPT_VALUE or read.method not in {*PAGE_CACHE_METHODS, SPLIT_RING_READ}
        or not is_concurrent(read)])


def check_segment_file(file: str, calls: list[Call]) -> Iterator[str]:
    writes, reads = select_calls(calls, "write"), select_acknowledged(calls, "read")
    segment_writes, segment_reads = defaultdict(list), defaultdict(list)
    for write in writes:
        for index in range(write.first, write.first + len(write.values)):
            segment_writes[index].append(write)
    for read in reads:
        for index, value in enumerate(read.values, read.first):
            segment_reads[index].append((read, value))
    for index, observations in segment_reads.items():
        yield from check_segment(f"{file} segment {index}", segment_writes[index], observations)
    atomic_reads = [read for read in reads if read.method not in NON_ATOMIC_METHODS]
    yield from check_atomicity(file, writes, atomic_reads)
    yield from check_sizes(file, calls, [(write, write.size or 0) for write in writes])


def check_positions(file: str, write_ends: list[tuple[Call, int]]) -> Iterator[str]:
    """Both bounds are equal if no other record lies between two appends through one descriptor."""
    record_ends = {append.value: end for append, end in write_ends}
    # Each append at the size marker raises the kernel's cached size, at which the node's next one starts.
    marker_ends = {(append.node, append.position) for append, _ in write_ends
                   if (append.position or 0) > SIZE_MARKER}
    for append, end in write_ends:
        if append.position is None:
            continue
        offset = append.position - (append.size or 0)
        if append.method != LOCKED_APPEND and (offset == SIZE_MARKER or (append.node, offset) in marker_ends):
            continue
        min_position = (end if append.method == LOCKED_APPEND
                        else record_ends.get(append.previous_append, 0) + (append.size or 0))
        if not min_position <= append.position <= end:
            yield f"B7 {file}: the position of {append} is not between {min_position} and {end}"


def check_log(file: str, calls: list[Call]) -> Iterator[str]:
    appends = {append.value: append for append in select_calls(calls, "append")}
    records: dict[int, int] = {}
    for tail in select_acknowledged(calls, "tail"):
        offset = tail.first
        for value in tail.values:
            if value not in appends or records.setdefault(offset, value) != value:
                yield f"P3 {file}: {tail} shows {value} at offset {offset}, not {records.get(offset)}"
                return
            offset += appends[value].size or 0
    counts = Counter(records.values())
    for value, append in appends.items():
        if counts[value] > 1 or (append.is_acknowledged and counts[value] == 0):
            yield f"{'A2' if counts[value] else 'P1/P2'} {file}: {append} occurs {counts[value]} times"
    write_ends = [(appends[value], offset + (appends[value].size or 0)) for offset, value in records.items()]
    earlier_ends = RunningMaximum((append.end, end) for append, end in write_ends)
    for append, end in write_ends:
        if end < earlier_ends.get_before(append.start):
            yield f"A2 {file}: {append} precedes a record that had returned before it began"
    yield from check_positions(file, write_ends)
    yield from check_sizes(file, calls, write_ends)


def check_name(name: int, calls: list[Call], listings: list[tuple[Call, set[int]]]) -> Iterator[str]:
    attempts, unlinks = select_calls(calls, "create"), select_calls(calls, "unlink")
    for count, end in enumerate(sorted(call.end for call in attempts if call.is_acknowledged)):
        if sum(unlink.start < end for unlink in unlinks) < count:
            yield f"A4 O_EXCL succeeded twice for the name {name}"
    possible_creations = [call for call in attempts if call.error != "EEXIST"]
    if not possible_creations:
        yield f"A4 the name {name} exists although no call created it"
    created = min((call.end for call in attempts if call.error in (None, "EEXIST")), default=math.inf)
    first_unlink_start = min((unlink.start for unlink in unlinks), default=math.inf)
    removals = select_acknowledged(unlinks, "unlink")
    for listing, names in listings:
        if name not in names and created < listing.start and listing.end < first_unlink_start:
            yield f"A4 the name {name} is missing on {listing.node} at {listing.start}"
        if name in names and (sum(call.start < listing.end for call in possible_creations)
                              <= sum(removal.end < listing.start for removal in removals)):
            yield f"A4 the name {name} is wrongly listed on {listing.node} at {listing.start}"


def check_entries(calls: list[Call]) -> Iterator[str]:
    calls_by_name = defaultdict(list)
    for call in select_calls(calls, "create", "unlink"):
        calls_by_name[call.value].append(call)
    listings = [(listing, set(listing.values)) for listing in select_acknowledged(calls, "list")]
    for listing, names in listings:
        # A name that is unlinked and created again during a listing may appear twice.
        repeated_names = [name for name, count in Counter(listing.values).items()
                          if count > 1 + len(select_calls(calls_by_name.get(name, []), "unlink"))]
        if wrong_names := [*repeated_names, *(names - calls_by_name.keys())]:
            yield f"A4 {listing.node} lists the repeated or unknown names {wrong_names} at {listing.start}"
    for name, name_calls in calls_by_name.items():
        yield from check_name(name, name_calls, listings)


def check_counter(calls: list[Call]) -> Iterator[str]:
    increments = select_acknowledged(calls, "increment")
    final_pairs = itertools.product(increments[-1:], select_acknowledged(calls, "final_increment"))
    for previous, call in [*itertools.pairwise(increments), *final_pairs]:
        if call.value <= previous.value:
            yield f"A5 the lock did not order {previous} and {call}"


def check_removed_directories(calls: list[Call]) -> Iterator[str]:
    for call in select_acknowledged(calls, "use_directory"):
        if call.value != 0:
            yield f"A9 the removed directory of {call} has links or entries"


def check_state_file(file: str, calls: list[Call]) -> Iterator[str]:
    """A read that is not atomic may mix the states around a concurrent change, but shows no earlier one."""
    changes = select_calls(calls, "set")
    is_concurrent, ends = make_overlap_test(changes), {change.value: change.end for change in changes}
    replacements = RunningMaximum((change.end, change.start) for change in changes if change.is_acknowledged)
    reads = []
    for call in select_acknowledged(calls, "get"):
        if call.method not in NON_ATOMIC_METHODS or call.value == CORRUPT_VALUE or not is_concurrent(call):
            reads.append((call, call.value))
        if call.method in NON_ATOMIC_METHODS and (ends.get(call.value, math.inf)
                                                  < replacements.get_before(call.start)):
            yield f"{'B5' if call.method == 'getcwd' else 'B1'} {file}: {call} shows a replaced state"
    yield from check_register(file, changes, reads)


def check_claims(calls: list[Call]) -> Iterator[str]:
    claims_by_task = defaultdict(list)
    for call in select_calls(calls, "claim"):
        claims_by_task[call.value].append(call)
    for task, claims in claims_by_task.items():
        winners = select_acknowledged(claims, "claim")
        first_refusal = min((claim.end for claim in claims if claim.error == "ENOENT"), default=math.inf)
        if len(winners) > 1:
            yield f"B4 {len(winners)} renames of the task {task} succeeded"
        if not any(claim.start < first_refusal for claim in winners or claims if claim.error != "ENOENT"):
            yield f"B4 the task {task} was absent before any rename could have moved it"


def check_permissions(file: str, calls: list[Call], faults: list[Fault]) -> Iterator[str]:
    """A probe needs a change with its result, which no other change has replaced before the probe."""
    changes = [Call("", "permit", file, -math.inf, -math.inf), *select_calls(calls, "permit")]
    replacements = RunningMaximum((change.end, change.start) for change in changes if change.is_acknowledged)
    latest_ends = [RunningMaximum((change.start, change.end) for change in changes if change.value == value)
                   for value in (False, True)]
    for probe in select_acknowledged(calls, "probe"):
        latest_end = latest_ends[probe.value].get_before(probe.end)
        # A descriptor that predates an expulsion learns of no new owner, so it can fail with EPERM for EIO.
        if probe.method == "fchmod" and not probe.value and list_node_faults(probe, faults):
            continue
        if latest_end < replacements.get_before(probe.start) or (probe.value and latest_end == -math.inf):
            yield f"B6 {file}: no current permission explains {probe}"


def check_program_uses(calls: list[Call], faults: list[Fault]) -> Iterator[str]:
    """A node with a fault may lose its claims, or keep them until its expulsion."""
    uses = select_calls(calls, "use")
    holds = [call for call in select_calls(calls, "hold") if not list_node_faults(call, faults)]
    for method in ("execute", "write"):
        overlaps_hold = make_overlap_test([call for call in holds if call.method != method])
        overlaps_use = make_overlap_test([
            dataclasses.replace(call, end=max([call.end, *(fault.end + REJOIN_TIME
                                                           for fault in list_node_faults(call, faults))]))
            for call in uses if call.method != method and (call.value or not call.is_acknowledged)])
        for call in holds:
            if call.method == method and overlaps_hold(call):
                yield f"D3 the program was executed and open for writing during {call}"
        for call in select_acknowledged(uses, "use"):
            if call.method == method and not call.value and not overlaps_use(call):
                yield f"D3 {call} got ETXTBSY without a conflicting use"


def list_node_faults(call: Call, faults: list[Fault]) -> list[Fault]:
    return [fault for fault in faults
            if call.node in fault.nodes and fault.start < call.end and call.start < fault.end + REJOIN_TIME]


def backdate_unleased_paths(calls: list[Call], faults: list[Fault]) -> list[Call]:
    """From a node's fault until 1 s after it has answered again, getcwd may show any path since the fault."""
    intervals = defaultdict(list)
    for fault in faults:
        for node in fault.nodes:
            rejoin_time = min((call.end for call in calls if call.node == node and call.start > fault.end
                               and call.is_acknowledged and call.method != "getcwd"), default=math.inf)
            intervals[node].append((fault.start, rejoin_time + PATH_UPDATE_TIME))

    def backdate_call(call: Call) -> Call:
        # The node may have had its next fault before it had caught up.
        for start, end in sorted(intervals[call.node], reverse=True):
            if start < call.start < end:
                call = dataclasses.replace(call, start=start)
        return call

    return [backdate_call(call) if call.method == "getcwd" else call for call in calls]


def allows_page_error(read: Call, changes: list[Call]) -> bool:
    """As on a local disk, a mapped page may be gone during a truncation, or absent during an extension."""
    changes = [change for change in changes
               if change.file == read.file and change.start < read.end and read.start < change.end]
    return read.method == "mapping" and any(change.method == "ftruncate" or change.first <= read.first
                                            for change in changes)


def has_node_fault(call: Call, faults: list[Fault], *kinds: str) -> bool:
    return any(fault.description.split()[0] in kinds for fault in list_node_faults(call, faults))


def must_survive_expulsion(call: Call, faults: list[Fault]) -> bool:
    """A read on a read-only descriptor may fail only by a timeout, or because its daemon has stopped."""
    return (call.is_read_only and call.kind in ("get", "tail", "stat") and call.method != "copy_file_range"
            and call.end - call.start < MINIMUM_TIMEOUT
            and not has_node_fault(call, faults, "kill", "misconfigure", "terminate"))


def check_availability(calls: list[Call], faults: list[Fault], enospc_kinds: Iterable[str]) -> Iterator[str]:
    expected_errors = {("create", "EEXIST"), ("discard", "ENOENT"), ("claim", "ENOENT"), ("grow", "EDQUOT"),
                       ("map_shared", "ENODEV"),
                       *((kind, "ENOSPC") for kind in enospc_kinds)}
    changes = select_calls(calls, "set")
    for call in calls:
        has_error = call.error is not None and (call.kind, call.error) not in expected_errors
        error = "EIO" if (call.method, call.error) in EQUIVALENTS_OF_EIO else call.error
        if error == "EIO" and call.method in PAGE_CACHE_METHODS:
            has_error = not allows_page_error(call, changes)
        if error == SHORT_COUNT:
            has_error = not has_node_fault(call, faults, "kill", "misconfigure")
        if call.end - call.start > STALL_LIMIT and call.method not in COMPOUND_METHODS:
            paused_time = sum(max(0, min(fault.end, call.end) - max(fault.start, call.start))
                              for fault in list_node_faults(call, faults) if fault.is_pause)
            if call.end == math.inf or (call.kind != "lock"
                                        and call.end - call.start - paused_time > STALL_LIMIT):
                yield f"P5 {call} took more than {STALL_LIMIT} s"
        if has_error and not list_node_faults(call, faults):
            yield f"A6 {call} failed on a node without a fault"
        elif has_error and error not in FAULT_ERRORS and call.kind != "attach":
            yield f"P5 {call} failed with an error that is a wrong answer"
        elif has_error and must_survive_expulsion(call, faults):
            yield f"C1 {call} failed although its daemon has kept running"
    last_change = max((call.start for call in select_calls(calls, "write", "append", "set")), default=0)
    final_nodes = {call.node for call in select_calls(calls, "final_pass") if call.start > last_change}
    for node in sorted({call.node for call in calls} - final_nodes):
        yield f"P1 {node} could not read all files after the last change"


def check_lapses(calls: list[Call], faults: list[Fault]) -> Iterator[str]:
    """A node that is paused or isolated for less than `expulsion_timeout` sees only a stall."""
    def is_lapse(fault: Fault) -> bool:
        return (fault.description.split()[0] in ("pause", "isolate")
                and fault.end - fault.start <= MAXIMUM_LAPSE_DURATION)

    for call in calls:
        if call.error in FAULT_ERRORS and call.end - call.start < MINIMUM_TIMEOUT:
            if (node_faults := list_node_faults(call, faults)) and all(map(is_lapse, node_faults)):
                yield f"F1 {call} failed although its node has only lapsed"


def narrow_snapshot_reads(calls: list[Call]) -> list[Call]:
    """A snapshot is one instant, so each of its reads follows the start of every write that any one shows."""
    write_starts = {call.value: call.start for call in select_calls(calls, "write", "append")}
    instants: dict[tuple[str, float], float] = {}
    for call in calls:
        if call.method == SNAPSHOT_READ:
            starts = [write_starts.get(value, -math.inf) for value in call.values]
            instants[call.node, call.end] = max(instants.get((call.node, call.end), call.start),
                                                *(start for start in [call.start, *starts]
                                                  if start < call.end))
    return [dataclasses.replace(call, start=instants[call.node, call.end])
            if call.method == SNAPSHOT_READ else call for call in calls]


def check_snapshot_comparisons(calls: list[Call]) -> Iterator[str]:
    for call in select_acknowledged(calls, "compare_snapshot"):
        if not call.value:
            yield f"F2 the contents of a snapshot have changed: {call}"


def list_usage_bounds(changes: list[Call]) -> list[tuple[float, int, int]]:
    """Returns the time, and a lower and an upper bound of the usage from then on, for each event."""
    events = []
    for call in changes:
        sizes = sorted([call.first, call.size or 0])
        final_sizes = ([call.size or 0] * 2 if call.is_acknowledged
                       else [call.first] * 2 if call.error == "EDQUOT" else sizes)
        events += [(call.start, call.file, sizes), (call.end, call.file, final_sizes)]
    sizes_by_file, bounds = {}, [(-math.inf, 0, 0)]
    for time, file, sizes in sorted(events):
        sizes_by_file[file] = sizes
        bounds.append((time, *map(sum, zip(*sizes_by_file.values()))))
    return bounds


def check_quota(calls: list[Call]) -> Iterator[str]:
    """Each file has one writer. A change has the previous size in `first`, and the new one in `size`."""
    changes = select_calls(calls, "grow", "shrink")
    bounds = list_usage_bounds(changes)
    times = [time for time, _, _ in bounds]

    def get_usage_range(call: Call) -> tuple[int, int]:
        selected = bounds[bisect.bisect(times, call.start) - 1:bisect.bisect(times, call.end)]
        return min(bound[1] for bound in selected), max(bound[2] for bound in selected)

    if (usage := max(lower for _, lower, _ in bounds)) > QUOTA_LIMIT:
        yield f"F3 the usage has reached {usage} bytes, above the hard limit of {QUOTA_LIMIT}"
    previous_changes: dict[str, Call] = {}
    for call in changes:
        if call.error == "EDQUOT" and get_usage_range(call)[1] <= QUOTA_LIMIT:
            yield f"F4 {call} was refused with a usage of at most {get_usage_range(call)[1]} bytes"
        if previous := previous_changes.get(call.file):
            if call.first not in ([previous.size] if previous.is_acknowledged else [previous.first]
                                  if previous.error == "EDQUOT" else [previous.first, previous.size]):
                yield f"F4 {previous} does not explain the size before {call}"
        previous_changes[call.file] = call
    for call in select_acknowledged(calls, "usage"):
        lower, upper = get_usage_range(call)
        if call.size is not None and not lower <= call.size <= upper:
            yield f"F5 the usage is between {lower} and {upper} bytes during {call}"


def check_history(calls: list[Call], faults: list[Fault], enospc_kinds: Iterable[str] = ()) -> list[str]:
    """`calls` must be sorted by start time."""
    files = defaultdict(list)
    for call in backdate_unleased_paths(narrow_snapshot_reads(calls), faults):
        files[call.file].append(call)
    violations = [*check_entries(files["entries"]), *check_counter(files["counter"]), *check_claims(calls)]
    violations += check_program_uses(files["program"], faults)
    violations += [*check_snapshot_comparisons(calls), *check_quota(calls)]
    for file, file_calls in files.items():
        violations += check_segment_file(file, file_calls) if select_calls(file_calls, "read") else []
        violations += check_log(file, file_calls) if file.startswith("log") else []
        violations += [*check_state_file(file, file_calls), *check_times(file, file_calls),
                       *check_permissions(file, file_calls, faults)]
    return [*violations, *check_removed_directories(calls), *check_availability(calls, faults, enospc_kinds)]

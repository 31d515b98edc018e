#!/usr/bin/python3
"""Makes racing calls through several mounts of one file system, and checks that a local disk allows the
outcomes. Needs root. Prints each round that it does not allow, and then exits with 1."""

import argparse
import collections
import contextlib
import functools
import itertools
import math
import multiprocessing
import os
import random
import re
import shutil
import sys
import tempfile
import time
from pathlib import Path

from differential_checker import Checker
from differential_process import serve_rounds
from differential_rounds import FILLER, Failure, RoundGenerator, create_tree, describe_tree
from harness import open_descriptor, run_concurrently

PROCESSES_PER_MOUNT = 3
# A node caches only the inodes that have not changed for 200 ms.
CACHING_DELAY = 0.25
CACHING_PROBABILITY = 0.05
START_DELAY = 0.002


def get_mount_index(process_index):
    return process_index // PROCESSES_PER_MOUNT


def are_concurrent(first, second):
    return first.start_time < second.end_time and second.start_time < first.end_time


def may_share_file(record, other, records):
    """`record` has used a descriptor. Without a rename or a link, a file has only one path."""
    path, inode_number = record.file
    if other.file is not None:
        return other.file[1] == inode_number
    return other.call.arguments[0] == path or any(
        change.call.operation in ("rename", "link") and change.outcome is None for change in records)


def is_documented_failure(record, records):
    """True for the clean failures that the documentation lists as limits. They have no effect."""
    earlier = [other for other in records
               if other.start_time < record.end_time and not isinstance(other.outcome, Failure)]
    remote = [other for other in earlier
              if get_mount_index(other.process_index) != get_mount_index(record.process_index)]
    concurrent = [other for other in earlier if other.end_time > record.start_time]
    operation = record.call.operation
    # A system call reads a mapped page while the kernel still truncates it, and the size changes again.
    if operation == "read_mapping" and record.outcome == Failure("EFAULT"):
        truncations = [other for other in remote + concurrent
                       if other.call.is_truncation() and may_share_file(record, other, records)]
        changes = [other for other in concurrent
                   if (other.call.is_truncation() or other.call.operation == "write")
                   and may_share_file(record, other, records)]
        return any(change is not truncation for truncation in truncations for change in changes)
    # The kernels learn a new owner one by one, and refuse these calls from their cached one.
    if operation in ("fchmod", "fchown") and record.outcome == Failure("EPERM"):
        return any(other.call.operation in ("chown", "fchown") and may_share_file(record, other, records)
                   for other in concurrent if other in remote)
    # The kernel looks a name up and then fetches the permissions. Other nodes can change both in between.
    if record.call.changes_entry() and record.outcome in (Failure("EPERM"), Failure("EACCES")):
        calls = [other.call for other in concurrent if other in remote]
        return any(call.changes_entry() for call in calls) and any(
            call.operation in ("chmod", "fchmod", "chown", "fchown") for call in calls)
    return False


def exchange_messages(connections, message):
    for connection in connections:
        connection.send(message)
    return [connection.recv() for connection in connections]


def run_round(name, test_round, generator, directories, all_connections):
    """Returns the Records and the final tree."""
    connections = [all_connections[index] for index in test_round.scripts]
    create_tree(generator.choice(directories) / name, test_round.inodes)
    if generator.random() < CACHING_PROBABILITY:
        time.sleep(CACHING_DELAY)
    exchange_messages(connections, (name, test_round))
    with contextlib.ExitStack() as stack:
        writers = [stack.enter_context(open_descriptor(directory / name / path, os.O_WRONLY))
                   for directory in directories if (path := test_round.background_write_path)]
        [records] = run_concurrently(
            [lambda: sum(exchange_messages(connections, time.monotonic() + START_DELAY), [])],
            background=[functools.partial(os.pwrite, writer, FILLER, offset)
                        for offset, writer in enumerate(writers)] * 2)
    final_tree = describe_tree(generator.choice(directories) / name)
    exchange_messages(connections, None)
    shutil.rmtree(generator.choice(directories) / name)
    return records, final_tree


def abbreviate_runs(text):
    return re.sub(r"(\\x00|\.)\1{7,}", lambda run: f"<{len(run[0]) // len(run[1])} of {run[1]}>", text)


def format_report(checker, records):
    lines = [f"page offset {checker.round.page_offset}"]
    lines += [f"{inode.path}: {inode.mode:o} {inode.user_id}:{inode.group_id} {inode.content}"
              for inode in checker.round.inodes]
    lines += [f"process {index} on mount {get_mount_index(index)}: {script.user}, descriptors of "
              f"{script.path} with flags {script.reader_flags:o} and {script.writer_flags:o}, "
              f"preloaded: {script.is_preloaded}"
              for index, script in sorted(checker.round.scripts.items())]
    origin = min(record.start_time for record in records)
    for record in sorted(records, key=lambda record: record.start_time):
        marker = "?" if record.end_time == checker.unexplained_time else " "
        lines.append(f"{marker} {(record.start_time - origin) * 1000:7.2f} to "
                     f"{(record.end_time - origin) * 1000:7.2f} ms, process {record.process_index}: "
                     f"{record.call.operation}{record.call.arguments} -> {record.outcome}")
    lines.append(f"final tree: {checker.final_tree}")
    lines += [f"possible final tree: {tree}" for tree in checker.expected_trees[:1]]
    return abbreviate_runs("\n  ".join(lines))


@contextlib.contextmanager
def start_processes(directories):
    """Yields a connection to each process."""
    connections, processes = [], []
    for index in range(len(directories) * PROCESSES_PER_MOUNT):
        connection, child_connection = multiprocessing.Pipe()
        arguments = index, directories[get_mount_index(index)], child_connection
        processes.append(multiprocessing.Process(target=serve_rounds, args=arguments, daemon=True))
        processes[-1].start()
        child_connection.close()
        connections.append(connection)
    yield connections
    for connection, process in zip(connections, processes):
        connection.send(None)
        process.join()


def run_rounds(options, directories, connections, oracle_root):
    counts = collections.Counter()
    deadline = time.monotonic() + (options.duration if options.round_count is None else math.inf)
    for index in itertools.islice(itertools.count(), options.round_count):
        if time.monotonic() > deadline or counts["failed rounds"] >= options.max_failures:
            break
        generator = random.Random(f"{options.seed}/{index if options.round is None else options.round}")
        test_round = RoundGenerator(generator).make_round(len(connections))
        records, final_tree = run_round(f"round-{index}", test_round, generator, directories, connections)
        counts.update({"rounds": 1, "calls": len(records)})
        checker = Checker(oracle_root, test_round, records, final_tree)
        if checker.find_interleaving():
            continue
        required_records = [record for record in records if not is_documented_failure(record, records)]
        if required_records != records:
            checker = Checker(oracle_root, test_round, required_records, final_tree)
            if checker.find_interleaving():
                counts["rounds with a documented failure"] += 1
                continue
        counts["failed rounds"] += 1
        print(f"Round {index} of seed {options.seed}:\n  {format_report(checker, records)}", flush=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("mounts", nargs="+", type=Path, help="the same directory, through each mount")
    parser.add_argument("--seed", type=int, default=1, help="determines the calls, but not their timing")
    limit = parser.add_mutually_exclusive_group()
    limit.add_argument("--duration", type=float, default=60, help="in seconds")
    limit.add_argument("--round-count", type=int, help="run this many rounds, without a time limit")
    parser.add_argument("--round", type=int, help="repeat only the round with this index")
    parser.add_argument("--max-failures", type=int, default=5, help="stop after this many failed rounds")
    options = parser.parse_args()
    os.umask(0)
    with (tempfile.TemporaryDirectory() as oracle_directory,
          tempfile.TemporaryDirectory(dir=options.mounts[0]) as test_directory):
        directories = [mount.resolve() / Path(test_directory).name for mount in options.mounts]
        with start_processes(directories) as connections:
            counts = run_rounds(options, directories, connections, Path(oracle_directory) / "tree")
    print(", ".join(f"{count} {name}" for name, count in counts.items()))
    return 1 if counts["failed rounds"] else 0


if __name__ == "__main__":
    sys.exit(main())

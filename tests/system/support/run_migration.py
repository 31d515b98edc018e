#!/usr/bin/python3
"""Fills clusters to 90% with a binary of disk format 1, kills them, and upgrades them to $GYREFS_BINARY.

Each upgrade is interrupted by SIGKILL several times. Afterwards every file is compared with a local copy,
with all disks and without as many as the cluster tolerates, and fsck must be clean. Needs root.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from unittest import mock

import harness
from harness import (KIB, MIB, Cluster, become_subreaper, make_command, open_descriptor, run_gyrefs,
                     wait_until, zero_file)
from make_format_image import create_checkpointed_files, describe_tree, make_logged_changes

FILL_FRACTION = 0.9
SMALL_FILE_COUNT = 1500
# A kill follows up to this many modifications of the disk files, or this time.
MAX_MODIFICATION_COUNT = 400
MAX_KILL_DELAY_SECONDS = 15
REPAIR_TIMEOUT_SECONDS = 300


@dataclasses.dataclass
class Scenario:
    disk_count: int
    # These disks miss the last writes of format 1, and the interrupted starts.
    offline_disk_count: int = 0
    # These disks are replaced by empty ones before the upgrade.
    wiped_disk_count: int = 0

    def list_offline_disks(self):
        return [f"block-server-{index}" for index in range(self.offline_disk_count)]

    def list_wiped_disks(self):
        return [f"block-server-{self.disk_count - 1 - index}" for index in range(self.wiped_disk_count)]


SCENARIOS = {
    "3-disks": Scenario(3),
    "4-disks-offline": Scenario(4, offline_disk_count=1),
    "6-disks": Scenario(6),
    "6-disks-degraded": Scenario(6, offline_disk_count=1, wiped_disk_count=1),
    "9-disks-offline": Scenario(9, offline_disk_count=2),
    "16-disks-wiped": Scenario(16, wiped_disk_count=2),
}


class MirroredWriter:
    """Makes each change through a random mount, and in the local directory `reference_root`."""

    def __init__(self, mounts, reference_root, generator):
        self.mounts = mounts
        self.reference_root = reference_root
        self.generator = generator
        self.large_file_count = 0

    def get_paths(self, name):
        return self.generator.choice(self.mounts) / name, self.reference_root / name

    def write_range(self, name, offset, size):
        data = self.generator.randbytes(size)
        for path in self.get_paths(name):
            with open_descriptor(path) as descriptor:
                assert os.pwrite(descriptor, data, offset) == size

    def write_small_files(self):
        for path in self.get_paths("small"):
            path.mkdir()
        for index in range(SMALL_FILE_COUNT):
            self.write_range(f"small/{index}", 0, int(2 ** self.generator.uniform(0, 16)))

    def write_large_files(self, used_fraction):
        """Writes unaligned pieces, and overwrites parts of some, until `used_fraction` is reached."""
        while not self.is_filled(used_fraction):
            name = f"large-{self.large_file_count}"
            self.large_file_count += 1
            size = 0
            while size < 16 * MIB and not self.is_filled(used_fraction):
                length = self.generator.randint(20 * KIB, 2 * MIB)
                self.write_range(name, size, length)
                size += length
                if self.generator.random() < 0.3:
                    offset = self.generator.randrange(size)
                    self.write_range(name, offset, self.generator.randint(1, 64 * KIB))

    def remove_large_files(self, stride):
        for name in sorted(path.name for path in self.reference_root.glob("large-*"))[::stride]:
            for path in self.get_paths(name):
                path.unlink()

    def is_filled(self, used_fraction):
        usage = shutil.disk_usage(self.mounts[0])
        return usage.free <= (1 - used_fraction) * usage.total


def write_format_1_cluster(cluster, scenario, options, reference_root, generator):
    cluster.up(expulsion_timeout=None,
               nodes=2, block_servers=scenario.disk_count, disk_size=options.disk_size, lease_duration="4s",
               flush_interval="60s")
    for root in cluster.mounts[0], reference_root:
        create_checkpointed_files(root)
    writer = MirroredWriter(cluster.mounts, reference_root, generator)
    writer.write_small_files()
    writer.write_large_files(0.7)
    writer.remove_large_files(stride=3)
    writer.write_large_files(FILL_FRACTION - 0.1)
    cluster.kill(*scenario.list_offline_disks())
    writer.write_large_files(FILL_FRACTION if scenario.offline_disk_count == 0 else FILL_FRACTION - 0.05)
    with contextlib.ExitStack() as descriptors:
        make_logged_changes(reference_root, reference_root, descriptors)
    # The descriptors fail to close, because their nodes are dead.
    with contextlib.suppress(OSError), contextlib.ExitStack() as descriptors:
        make_logged_changes(*cluster.mounts, descriptors)
        cluster.kill_all()
    assert cluster.pids == {}, "an operation failed before the processes were killed"
    cluster.down()
    for name in scenario.list_wiped_disks():
        zero_file(cluster.get_disk_path(name))


def wait_for_modifications(paths, modification_count):
    deadline = time.monotonic() + MAX_KILL_DELAY_SECONDS
    previous_times = None
    while modification_count >= 0 and time.monotonic() < deadline:
        times = [path.stat().st_mtime_ns for path in paths]
        modification_count -= times != previous_times
        previous_times = times
        time.sleep(0.0005)


def run_interrupted_starts(cluster, scenario, kill_count, generator):
    """Starts the managers and block servers, and kills all or some of them `kill_count` times."""
    config = cluster.load_config()
    commands = {entry["name"]: make_command(role.replace("_", "-"), cluster.config_path, entry["name"])
                for role in ("block_server", "manager") for entry in config[role]
                if entry["name"] not in scenario.list_offline_disks()}
    disk_paths = list((cluster.directory / "disk").iterdir())
    processes = {}

    def kill_processes(names):
        for name in names:
            processes[name].kill()
        exit_codes = {name: processes.pop(name).wait() for name in names}
        assert set(exit_codes.values()) <= {-signal.SIGKILL}, exit_codes

    try:
        for _ in range(kill_count):
            for name in sorted(commands.keys() - processes.keys()):
                with open(cluster.directory / "log" / f"{name}.log", "a") as log:
                    processes[name] = subprocess.Popen(commands[name], stdout=log, stderr=log)
            wait_for_modifications(disk_paths, int(MAX_MODIFICATION_COUNT ** generator.random()))
            victim_count = generator.choice([len(commands), generator.randint(1, len(commands))])
            kill_processes(generator.sample(sorted(commands), victim_count))
    finally:
        kill_processes(list(processes))


def compare_files(root, expected_files):
    files = describe_tree(root)
    names = [name for name in files.keys() | expected_files.keys()
             if files.get(name) != expected_files.get(name)]
    assert not names, f"{len(names)} files differ in {root}, such as {sorted(names)[:5]}"


def wait_for_health(cluster):
    def is_healthy():
        status = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)
        return all("of the capacity is free" in problem for problem in status["problems"])

    wait_until(is_healthy, REPAIR_TIMEOUT_SECONDS)


def verify_upgraded_cluster(cluster, scenario, reference_root, generator):
    cluster.up(nodes=3)
    expected_files = describe_tree(reference_root)
    compare_files(cluster.mounts[0], expected_files)
    wait_for_health(cluster)
    names = [f"block-server-{index}" for index in range(scenario.disk_count)]
    lost_names = generator.sample(names, 1 if scenario.disk_count < 5 else 2)
    cluster.kill(*lost_names)
    compare_files(cluster.mounts[1], expected_files)
    for name in lost_names:
        cluster.start(name)
    wait_for_health(cluster)

    # New data must take the sectors that format 1 had left free or that are freed now, and no others.
    writer = MirroredWriter(cluster.mounts[:2], reference_root, generator)
    writer.remove_large_files(stride=2)
    writer.large_file_count = 1_000_000
    wait_until(lambda: not writer.is_filled(FILL_FRACTION - 0.2))
    writer.write_large_files(FILL_FRACTION)
    compare_files(cluster.mounts[2], describe_tree(reference_root))
    result = cluster.fsck()
    assert result.returncode == 0, result.stdout + result.stderr
    assert cluster.unexpected_exits == []


def run_scenario(scenario, options, directory, generator):
    cluster = Cluster(directory / "cluster")
    reference_root = directory / "reference"
    reference_root.mkdir()
    try:
        with mock.patch.object(harness, "BINARY", options.old_binary.resolve()):
            write_format_1_cluster(cluster, scenario, options, reference_root, generator)
        run_interrupted_starts(cluster, scenario, options.kills, generator)
        verify_upgraded_cluster(cluster, scenario, reference_root, generator)
    finally:
        cluster.down()


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("old_binary", type=Path, help="a gyrefs executable that writes disk format 1")
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="repeatable; all by default")
    parser.add_argument("--seed", type=int, default=1, help="determines the files, but not the timing")
    parser.add_argument("--kills", type=int, default=8, help="the interruptions of each upgrade")
    parser.add_argument("--disk-size", default="256MiB")
    parser.add_argument("--directory", default="/dev/shm", help="keeps the files of a failed scenario")
    options = parser.parse_args()
    become_subreaper()
    os.umask(0o022)
    for name in options.scenario or SCENARIOS:
        directory = Path(tempfile.mkdtemp(prefix="gyrefs-migration-", dir=options.directory))
        print(f"{name} in {directory}: ", end="", flush=True)
        start_time = time.monotonic()
        run_scenario(SCENARIOS[name], options, directory, random.Random(f"{options.seed}/{name}"))
        shutil.rmtree(directory)
        print(f"passed in {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    main()

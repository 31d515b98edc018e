"""Starts and stops the file systems under test."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from commands import BENCH_DIRECTORY, GYREFS_BINARY, run_command

SERVER_COUNT = 6
PEER_REPLICA_COUNT = 3


@dataclass
class System:
    """One [[system]] table of a plan. bench/README.md describes the keys."""

    name: str
    kind: str = "gyrefs"
    cases: list[str] = field(default_factory=list)
    node_count: int = 16
    size_divisor: int = 1
    monitored_size_divisor: int = 1
    binary: str = str(GYREFS_BINARY)
    settings: list[str] = field(default_factory=list)
    mounts: list[str] = field(default_factory=list)
    disk_size_gib: int | None = None
    write_mode: str | None = None


@dataclass
class Cluster:
    system: System
    directory: Path
    mounts: list[Path]

    def sum_counter(self, name: str) -> int:
        """Returns the sum of a counter over all nodes. GyreFS only."""
        outputs = [run_command(self.system.binary, "stats", "--json", mount) for mount in self.mounts]
        return sum(json.loads(output).get(name, 0) for output in outputs)

    def get_pid(self, process_name: str) -> int:
        """GyreFS only."""
        status = json.loads(run_command(self.system.binary, "cluster", "status", "--json", self.directory))
        return next(int(process["pid"]) for process in status["processes"] if process["name"] == process_name)


@contextmanager
def start_cluster(system: System, directory: Path) -> Iterator[Cluster]:
    if system.kind == "mounts":
        yield Cluster(system, directory, [Path(mount) for mount in system.mounts])
        return
    command: list[object]
    options: list[object]
    if system.kind == "gyrefs":
        command = [system.binary, "cluster"]
        options = ["--nodes", system.node_count, "--block-servers", SERVER_COUNT]
        options += [f"--set={setting}" for setting in system.settings]
        options += [f"--disk-size={system.disk_size_gib}GiB"] if system.disk_size_gib else []
    else:
        command = ["env", f"OSD_SIZE_GIB={system.disk_size_gib or ''}",
                   BENCH_DIRECTORY / "peers" / f"{system.kind}.sh"]
        options = [system.node_count, SERVER_COUNT, PEER_REPLICA_COUNT]
    run_command(*command, "up", directory, *options)
    try:
        if system.write_mode:
            run_command(system.binary, "policy", "set", directory / "mnt/0",
                        f"write_mode={system.write_mode}")
        yield Cluster(system, directory, [directory / f"mnt/{index}" for index in range(system.node_count)])
    finally:
        run_command(*command, "down", directory)

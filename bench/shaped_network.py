#!/usr/bin/python3
"""Runs the forecast cycle on simulated machines whose links are the limit. Needs root.

Each machine is a network namespace with a node, a block server and a disk in memory, and runs
`scale_out.py series`. The three managers have uncapped machines of their own. Every byte is verified. All
processes, mounts and namespaces end with this script. The defaults need about 8 cores, 10 GB and 40 s.

It prints the report of scale_report.py, and these shares for each checkpoint:

  of_roofline          Until the slowest close. The roofline is the block servers' link rate x 16/18, because
                       one of 19 shards stays on the writer's machine, or x 16/19 with separate servers.
  steady_of_roofline   The same from 20% to 80% of the bytes
  of_bound             The time that the slowest writer's link needs for its bytes and their parity, divided
                       by the elapsed time. With --step-barrier, the sum of that over the steps.
  busiest_link         Utilization of the link that needs longest for its bytes
"""

import argparse
import os
import random
import shlex
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from commands import BENCH_DIRECTORY, GYREFS_BINARY, Metrics
from scale.machine import MANAGER_COUNT
from scale.records import Record, load_steps
from scale.report import compute_steady_rate, find_benchmark_report, print_steps
from scale.shaping import CPU_CGROUP_ROOT, DELAY_LINE, SimulatedMachine, create_network, start_machine

DATA_SHARD_COUNT, SHARD_COUNT = 16, 19
DISK_SIZE_GIB = 4
HOST_PREFIX = "machine"


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=resolve_path, action="append",
                        help="of the daemons; repeat it to run several in turn")
    parser.add_argument("--benchmark-binary", type=resolve_path, default=GYREFS_BINARY)
    parser.add_argument("--probe", type=resolve_path, help="also run this stripe_probe")
    parser.add_argument("--machine-count", type=int, default=36, help="without the managers")
    parser.add_argument("--separate-server-count", type=int, default=0,
                        help="that many machines have only a block server, the others only a node")
    parser.add_argument("--link-rate", type=float, default=20, help="MB/s in each direction")
    parser.add_argument("--round-trip", type=float, default=0, help="ms")
    parser.add_argument("--switch-buffer", type=int, default=4096, help="KiB for each switch port")
    parser.add_argument("--switch-priority", action="store_true", help="the switch prefers control traffic")
    parser.add_argument("--host-fifo", action="store_true", help="the hosts do not prefer control traffic")
    parser.add_argument("--slow-link-count", type=int, default=0, help="machines with a third of --link-rate")
    parser.add_argument("--distant-count", type=int, default=0, help="machines with --distant-delay")
    parser.add_argument("--distant-delay", type=float, default=20, help="ms more for each round trip")
    parser.add_argument("--starved-count", type=int, default=0, help="machines with --starved-cores")
    parser.add_argument("--starved-cores", type=float, default=0.15, help="a CPU quota of cgroup v1")
    parser.add_argument("--ranks-per-mount", type=int, default=1)
    parser.add_argument("--step-barrier", action="store_true")
    parser.add_argument("--size", type=int, default=144, help="MiB of checkpoint for each mount")
    parser.add_argument("--terrain-size", type=int, default=0, help="MiB of terrain for each mount")
    parser.add_argument("--set", action="append", default=[], metavar="TOML_LINE", help="a tuning key")
    parser.add_argument("--directory", default="/dev/shm", help="for the mount point of a temporary tmpfs")
    parser.add_argument("--result-directory", type=resolve_path, help="keeps the input of scale_report.py")
    parser.add_argument("--row-count", type=int, default=3, help="of the slowest machines in the report")
    parser.add_argument("--step", action="append", help="a step of the series, instead of the default ones")
    parser.add_argument("--run", metavar="COMMAND", help="run only this shell command on each machine, with "
                        "{prefix}, {index}, {count} and {directory} replaced")
    parser.add_argument("forecast_options", nargs="*", help="for `gyrefs bench forecast`, after --")
    options = parser.parse_args()
    if not options.run and (options.separate_server_count or options.machine_count) < SHARD_COUNT + 2:
        parser.error(f"16 + 3 stripes need at least {SHARD_COUNT + 2} block servers")
    if options.probe and options.separate_server_count:
        parser.error("--probe needs --separate-server-count=0")
    if options.slow_link_count + options.distant_count + options.starved_count >= options.machine_count:
        parser.error("the slow, distant and starved machines must be fewer than --machine-count")
    if options.starved_count and not CPU_CGROUP_ROOT.is_dir():
        parser.error(f"--starved-count needs the cgroup v1 controller at {CPU_CGROUP_ROOT}")
    if (options.round_trip or options.distant_count) and not DELAY_LINE.exists():
        parser.error(f"a delay needs {DELAY_LINE}; build the target delay_line")
    return options


def make_machines(options: argparse.Namespace) -> list[SimulatedMachine]:
    machines = [SimulatedMachine(f"{HOST_PREFIX}{index}", options.round_trip / 2,
                                 options.link_rate if index < options.machine_count else None,
                                 has_priority=not options.host_fifo)
                for index in range(options.machine_count + MANAGER_COUNT)]
    # The first machine runs the coordinator, and stays as it is.
    candidates = random.Random(1).sample(machines[1:options.machine_count], options.machine_count - 1)
    for kind in (["slow link"] * options.slow_link_count + ["distant"] * options.distant_count
                 + ["starved"] * options.starved_count):
        machine = candidates.pop()
        print(f"{machine.host}: {kind}", flush=True)
        if kind == "slow link":
            machine.link_rate = options.link_rate / 3
        elif kind == "distant":
            machine.delay_ms += options.distant_delay
        else:
            machine.cpu_core_count = options.starved_cores
    return machines


def make_steps(options: argparse.Namespace) -> list[str]:
    steps: list[list[object]] = []
    if options.probe:
        shape = f"{options.ranks_per_mount}:adaptive:{min(48, options.machine_count - 1)}"
        slot_seconds = round(options.size / options.link_rate * (4 if options.slow_link_count else 2)) + 2
        steps.append(["probe", options.probe, slot_seconds, options.size, f"write:16:2:{shape}",
                      f"read:16:0:{shape}"])
    phases = "prepare,terrain," * bool(options.terrain_size) + "checkpoint,verify"
    for binary in options.binary or [GYREFS_BINARY]:
        steps += [["up", binary, *options.set],
                  ["forecast", f"--mib={options.size}", f"--terrain-mib={options.terrain_size}",
                   f"--phases={phases}", *["--step-barrier"] * options.step_barrier,
                   *options.forecast_options]]
    return [*(shlex.join(map(str, step)) for step in steps), "down"]


def prepare_machine(options: argparse.Namespace, index: int, result_directory: Path) -> list[object]:
    """Returns the command of the machine."""
    count, directory = options.machine_count + MANAGER_COUNT, Path.cwd() / str(index)
    directory.mkdir()
    if options.run:
        return ["sh", "-c",
                options.run.format(prefix=HOST_PREFIX, index=index, count=count, directory=directory)]
    # `format` would allocate all of a new file.
    with open(directory / "disk", "w") as disk:
        disk.truncate(DISK_SIZE_GIB << 30)
    return [sys.executable, BENCH_DIRECTORY / "scale_out.py", f"--prefix={HOST_PREFIX}", f"--count={count}",
            f"--index={index}", f"--directory={directory}", f"--disk={directory / 'disk'}",
            f"--disk-size={DISK_SIZE_GIB}GiB", f"--key-file={Path.cwd() / 'key'}",
            f"--binary={options.benchmark_binary}", f"--ranks-per-mount={options.ranks_per_mount}",
            f"--separate-server-count={options.separate_server_count}", "--separate-managers",
            f"--result-directory={result_directory / str(index)}", "series",
            *(options.step or make_steps(options))]


def compute_bound_seconds(records: list[Record], link_rates: Metrics, has_step_barrier: bool) -> float:
    """`link_rates` has the bytes of the checkpoint that each host can send in a second."""
    seconds_by_step: defaultdict[int, Metrics] = defaultdict(dict)
    for record in records:
        write_counts: Counter[int] = Counter()
        for call in record.calls:
            if call.operation == "write":
                write_counts[call.rank] += 1
                seconds = seconds_by_step[write_counts[call.rank] if has_step_barrier else 0]
                seconds[record.host] = seconds.get(record.host, 0) + call.byte_count / link_rates[record.host]
    return sum(max(seconds.values()) for seconds in seconds_by_step.values())


def compute_shares(options: argparse.Namespace, machines: list[SimulatedMachine],
                   records: list[Record]) -> Metrics:
    report = find_benchmark_report(records)
    seconds = report["checkpoint_seconds"]
    link_rates = {machine.host: machine.link_rate * 1e6 for machine in machines if machine.link_rate}
    efficiency = DATA_SHARD_COUNT / (SHARD_COUNT - (not options.separate_server_count))
    roofline = sum(list(link_rates.values())[:options.separate_server_count or None]) * efficiency / 1e6
    data_rates = {host: rate * efficiency for host, rate in link_rates.items()}
    return {"mb_per_second": report["checkpoint_mb_per_second"] / report["mount_count"],
            "of_roofline": report["checkpoint_mb_per_second"] / roofline,
            "steady_of_roofline": compute_steady_rate(records) / roofline,
            "of_bound": compute_bound_seconds(records, data_rates, options.step_barrier) / seconds,
            "busiest_link": max(value / link_rates[record.host] / seconds
                                for record in records if record.host in link_rates
                                for name, value in record.counters.items() if name.startswith("link.eth0"))}


def run_machines(options: argparse.Namespace, directory: Path) -> int:
    memory_limit = options.machine_count * ((options.size + options.terrain_size) * 2 + 512)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={memory_limit}m", "tmpfs", directory], check=True)
    os.chdir(directory)
    Path("key").touch(0o600)
    Path("key").write_text(os.urandom(32).hex() + "\n")
    machines = make_machines(options)
    create_network(machines, options.switch_buffer, options.switch_priority)
    result_directory = options.result_directory or directory / "results"
    processes = [start_machine(machine, prepare_machine(options, index, result_directory),
                               CPU_CGROUP_ROOT / directory.name)
                 for index, machine in enumerate(machines)]
    has_failed = any([process.wait() for process in processes])
    steps = load_steps([result_directory])
    print_steps(steps, options.row_count)
    for records in steps:
        if records[0].phase == "checkpoint" and find_benchmark_report(records):
            shares = compute_shares(options, machines, records)
            print(*(f"{name}={value:.2f}" for name, value in shares.items()), records[0].binary)
    if has_failed:
        print(*[line for records in steps for record in records for line in record.log_lines][-20:], sep="\n")
    return has_failed


def main() -> int:
    options = parse_options()
    if os.getpid() == 1:
        return run_machines(options, Path(os.environ["TMPDIR"]))
    with tempfile.TemporaryDirectory(dir=options.directory, prefix="shaped-network-") as directory:
        try:
            return subprocess.call(["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
                                    sys.executable, *sys.argv], env={**os.environ, "TMPDIR": directory})
        finally:
            for group, _, _ in os.walk(CPU_CGROUP_ROOT / Path(directory).name, topdown=False):
                os.rmdir(group)


if __name__ == "__main__":
    sys.exit(main())

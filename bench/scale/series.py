"""Runs a list of steps in lockstep on all machines. Each step is one argument, with the quoting of a shell:

  up BINARY [TOML_LINE...]  kills the daemons, formats the disks again, and starts all daemons at once
  bench ARGUMENT...         runs `gyrefs bench` of the last `up` in this series, or else of --binary
  run COMMAND...            runs a command on every machine
  first COMMAND...          runs a command on the first machine
  down                      kills the daemons

A step may contain {index}, {count}, {mount}, {config}, {binary}, and {start_time}, which is a Unix time
shortly after its start. The first machine prints a summary, and appends the output and the counters of each
machine to DIRECTORY/results/series.jsonl. It exits with 1 if a step has failed on any machine.
"""

import json
import os
import shlex
import statistics
import subprocess
import time
from pathlib import Path

from commands import BenchmarkError, Metrics, run_command

from scale.procedure import Procedure

START_DELAY_SECONDS = 5
MAX_PRINTED_OUTPUT_SIZE = 1500


class Series:
    def __init__(self, procedure: Procedure) -> None:
        self.procedure = procedure
        self.machine = procedure.machine
        self.barrier_count = 0

    def wait_for_machines(self) -> None:
        self.barrier_count += 1
        self.procedure.wait_at_barrier(f"series_{self.barrier_count}")

    def read_counters(self) -> Metrics:
        machine = self.machine
        counters = {f"{name}_cpu_seconds": seconds for name, seconds in machine.get_cpu_seconds().items()}
        user, nice, system, _, _, *interrupts = map(int, Path("/proc/stat").read_text().split()[1:8])
        counters["machine_cpu_seconds"] = (user + nice + system + sum(interrupts)) / os.sysconf("SC_CLK_TCK")
        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                         if line.startswith("Tcp:"))
        counters["tcp_connection_count"] = int(values[names.index("ActiveOpens")])
        if "node" in machine.find_daemons():
            output = subprocess.run([machine.arguments.binary, "stats", "--json", machine.mount],
                                    capture_output=True).stdout
            for name, value in json.loads(output or "{}").items():
                if isinstance(value, int):
                    counters[name] = value
                elif isinstance(value, dict):
                    counters.update({f"{name}_{field}": value.get(field, 0) for field in ("count", "sum_us")})
        return counters

    def parse_step(self, step: str) -> list[str]:
        machine = self.machine
        rendezvous = self.procedure.rendezvous
        if machine.index == 0:
            rendezvous.publish_value(str(round(time.time()) + START_DELAY_SECONDS))
        self.wait_for_machines()
        for name, value in {"index": machine.index, "count": len(machine.hosts), "mount": machine.mount,
                            "config": machine.config_file, "binary": machine.arguments.binary,
                            "start_time": rendezvous.fetch_value(0)}.items():
            step = step.replace(f"{{{name}}}", str(value))
        return shlex.split(step)

    def execute_step(self, words: list[str]) -> str:
        machine = self.machine
        match words:
            case ["up", *_]:
                machine.start_daemons()
            case ["down"]:
                machine.kill_daemons()
            case ["bench", *_] if machine.host not in machine.node_hosts:
                pass
            case ["bench", *options]:
                return run_command(machine.arguments.binary, "bench", *options,
                                   *machine.get_benchmark_arguments())
            case ["run" | "first" as kind, *command]:
                return run_command(*command) if kind == "run" or machine.index == 0 else ""
            case _:
                raise ValueError(f"unknown step {shlex.join(words)!r}")
        return ""

    def run_step(self, step: str) -> bool:
        """Returns false on the first machine if the step has failed on any machine."""
        machine = self.machine
        words = self.parse_step(step)
        if words[0] == "up":
            machine.kill_daemons()
            # `format` refuses while a manager runs.
            self.wait_for_machines()
            machine.arguments.binary = words[1]
            machine.format_disk(*words[2:], forces_format=True)
        previous_counters = self.read_counters()
        self.wait_for_machines()
        start_time = time.monotonic()
        output = error_message = ""
        try:
            output = self.execute_step(words)
        except BenchmarkError as error:
            error_message = str(error)
        seconds = time.monotonic() - start_time
        self.wait_for_machines()
        counters = {name: round(difference, 2) for name, value in self.read_counters().items()
                    if (difference := value - previous_counters.get(name, 0))}
        self.procedure.rendezvous.publish_value(
            json.dumps({"output": output, "error": error_message, "seconds": round(seconds, 2), **counters}))
        self.wait_for_machines()
        return machine.index != 0 or self.report_step(step)

    def report_step(self, step: str) -> bool:
        machines = [json.loads(value) for _, value in sorted(self.procedure.server.values.items())]
        # The first machine has no rank if the block servers are separate.
        output = next(filter(None, [machine.pop("output") for machine in machines]), "")
        with open(self.procedure.result_directory / "series.jsonl", "a") as results:
            print(json.dumps({"step": step, "binary": self.machine.arguments.binary, "output": output,
                              "machines": machines}), file=results)
        print(f"== {step}\nmedian/max", end="")
        for name in "seconds", "machine_cpu_seconds", "tcp_connection_count":
            values = [machine.get(name, 0) for machine in machines]
            print(f" {name}={statistics.median(values):g}/{max(values):g}", end="")
        print(f"\n{output[:MAX_PRINTED_OUTPUT_SIZE]}".rstrip(), flush=True)
        errors = [f"{index}: {machine['error']}" for index, machine in enumerate(machines)
                  if machine["error"]]
        if errors:
            print(f"FAILED on {len(errors)} machines, first on {errors[0]}", flush=True)
        return not errors

    def run_steps(self, steps: list[str]) -> None:
        results = [self.run_step(step) for step in steps]
        self.procedure.disconnect()
        if not all(results):
            raise SystemExit(1)

#!/usr/bin/python3
"""Runs the forecast cycle on many machines, each with a block server and a node.

Start the same step on every machine within two minutes, with any parallel shell. The hosts are PREFIX0 to
PREFIX<COUNT-1>. Copy the cluster key to KEY_FILE on each beforehand. The steps are:

  up       measures the roofline, formats the disks, and starts the daemons
  bench    runs `gyrefs bench OPTIONS` after `up`; the first machine prints the result
  faults   does the same as `up`, and runs `gyrefs bench forecast OPTIONS` and a recorder under three faults
  resume   continues `faults` on machine 4, whose power you cut when DIRECTORY/power-loss-due appears there
  series   runs each of OPTIONS as a step of scale/series.py, to compare binaries on the same machines

`faults` leaves its results in DIRECTORY/results on the first machine, for scale_check.py. `series` leaves
them in RESULT_DIRECTORY on each machine, for scale_report.py. Only Python's standard library is needed.
"""

import argparse
import math
import os
import resource
from pathlib import Path

from scale.machine import Machine
from scale.procedure import Procedure
from scale.series import Series


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--prefix", required=True)
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--index", type=int, required=True, help="of this machine")
    parser.add_argument("--directory", type=Path, required=True,
                        help="for the configuration, the mount and the records; must survive the power loss")
    parser.add_argument("--disk", type=Path, required=True)
    parser.add_argument("--disk-size", default="4GiB")
    parser.add_argument("--key-file", type=Path, required=True)
    parser.add_argument("--binary", default="/usr/bin/gyrefs")
    parser.add_argument("--set", action="append", default=[], metavar="TOML_LINE", help="a tuning key")
    parser.add_argument("--ranks-per-mount", type=int, default=1)
    parser.add_argument("--separate-server-count", type=int, default=0,
                        help="for `series`: that many machines have only a block server, the others a node")
    parser.add_argument("--separate-managers", action="store_true",
                        help="for `series`: the last three machines have a manager and an idle mount")
    parser.add_argument("--no-spare-nodes", dest="spare_nodes", action="store_false",
                        help="with --separate-managers: their machines have no idle mount")
    parser.add_argument("--result-directory", type=Path, help="for `series`; DIRECTORY/results by default")
    parser.add_argument("--step-timeout", type=float, default=120,
                        help="for `series`: seconds for the mounts, and for each phase of a benchmark")
    parser.add_argument("--last-start", type=float, default=math.inf,
                        help="for `series`: seconds after which only `down` steps start")
    parser.add_argument("--failure-group-count", type=int, help="by default one for each block server")
    parser.add_argument("--fault-times", type=float, nargs=3, default=[10, 30, 60],
                        metavar=("PAUSE", "POWER_LOSS", "KILL"), help="seconds into the checkpoint")
    parser.add_argument("--probe-peer-counts", type=lambda text: list(map(int, text.split(","))),
                        default=[6, 24], help="comma-separated; a node writes to 24 block servers at a time")
    parser.add_argument("--probe-seconds", type=float, default=4.5)
    parser.add_argument("step", choices=["up", "bench", "faults", "resume", "series"])
    parser.add_argument("options", nargs=argparse.REMAINDER)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # The first machine has two connections to every other one.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    machine = Machine(arguments)
    if arguments.step == "bench":
        os.execv(arguments.binary,
                 [arguments.binary, "bench", *arguments.options, *machine.get_benchmark_arguments()])
    if arguments.step == "series":
        raise SystemExit(not Series(machine, arguments.options).run_steps())
    procedure = Procedure(machine)
    if arguments.step == "up":
        procedure.set_up_cluster()
        procedure.disconnect()
    elif arguments.step == "faults":
        procedure.run_with_faults()
    else:
        procedure.resume_after_power_loss()


if __name__ == "__main__":
    main()

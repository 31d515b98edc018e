"""Measures the longest call on the surviving machines when others fail during a checkpoint at full load.

It is a `run` step of a series, after an `up`:

  run python3 bench/scale/peak_load_stalls.py {binary} {config} {index} {count} {start_time} FAULT MACHINE...

Each machine extends one file with O_RDWR and appends to one log. A failing machine first makes itself their
metanode. `kill` kills its mount daemon, and `pause` stops all its daemons.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

WRITE_SIZE = 4 * 2**20 + 1001
WARM_UP_SECONDS = 4
DURATION_SECONDS = 18
RESULT_TIMEOUT_SECONDS = 60


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def find_leader(options: argparse.Namespace) -> int:
    output = subprocess.run([options.binary, "status", options.config, "--json"], capture_output=True).stdout
    return [manager["state"] for manager in json.loads(output)["managers"]].index("leader")


def run_load(checkpoint: int, log: int, options: argparse.Namespace) -> float:
    """Returns the duration of the longest call."""
    data = os.urandom(WRITE_SIZE)
    offset = options.index * WRITE_SIZE
    durations = [0.0]
    while (start_time := time.time()) < options.start_time + DURATION_SECONDS:
        os.pwrite(checkpoint, data, offset)
        append_time = time.time()
        os.write(log, b"%d\n" % offset)
        durations += [append_time - start_time, time.time() - append_time]
        offset += options.count * WRITE_SIZE
    return max(durations)


def inject_fault(options: argparse.Namespace) -> None:
    pattern = "node.pid" if options.fault == "kill" else "*.pid"
    process_ids = [int(path.read_text()) for path in options.config.parent.glob(pattern)]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL if options.fault == "kill" else signal.SIGSTOP)
    if options.fault == "pause":
        sleep_until(options.start_time + DURATION_SECONDS)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("config", type=Path)
    for name in "index", "count", "start_time":
        parser.add_argument(name, type=int)
    parser.add_argument("fault", choices=["kill", "pause"])
    parser.add_argument("machines", nargs="*", help="the index of each failing machine, or `leader`")
    options = parser.parse_args()
    victims = {find_leader(options) if name == "leader" else int(name) for name in options.machines}
    prefix = f"{options.config.parent}/mount/{options.start_time}"
    checkpoint = os.open(f"{prefix}.checkpoint", os.O_RDWR | os.O_CREAT)
    log = os.open(f"{prefix}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    result_path = Path(f"{prefix}.results")
    sleep_until(options.start_time)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_load, checkpoint, log, options)
        if options.index in victims:
            sleep_until(options.start_time + WARM_UP_SECONDS - 1)
            for descriptor in log, checkpoint:
                os.fchmod(descriptor, 0o600)
            sleep_until(options.start_time + WARM_UP_SECONDS)
            inject_fault(options)
        else:
            stall = load.result()
            with open(result_path, "a") as results:
                results.write(f"{stall}\n")
    if options.index == 0:
        stalls: list[float] = []
        deadline = time.time() + RESULT_TIMEOUT_SECONDS
        while len(stalls) < options.count - len(victims) and time.time() < deadline:
            time.sleep(0.2)
            # This machine may be rejoining.
            with contextlib.suppress(OSError):
                stalls = sorted(map(float, result_path.read_text().split()))
        print(f"{len(stalls)} survivors of {options.fault} {sorted(victims)}: longest call "
              f"{stalls[len(stalls) // 2]:.2f} s on the median machine, {stalls[-1]:.2f} s on the worst")


if __name__ == "__main__":
    main()

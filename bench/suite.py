"""Runs the cases of a plan on each of its systems in turn, and reports medians. See README.md."""

import argparse
import shutil
import sys
import tempfile
import tomllib
from collections.abc import Callable
from functools import partial
from pathlib import Path

import daily_cases
import forecast_cases
import small_cases
from commands import BENCH_DIRECTORY, BenchmarkError, Metrics
from report import Results
from roofline import probe_roofline
from systems import Cluster, System, start_cluster

Case = Callable[[Cluster], Metrics]

# These run on any file system, and are the default.
PORTABLE_CASES: dict[str, Case] = {
    "checkpoint": forecast_cases.measure_checkpoint,
    "no_log": partial(forecast_cases.measure_variant, ["--no-log"]),
    "records_47008": partial(forecast_cases.measure_records, 47008),
    "terrain": forecast_cases.measure_terrain,
    "appends": forecast_cases.measure_appends,
    "namespace_one_node": partial(small_cases.measure_namespace, 1),
    "namespace_all_nodes": partial(small_cases.measure_namespace, None),
    "extraction": small_cases.measure_extraction,
    "io_4k": small_cases.measure_small_io,
    "locks_one_node": partial(small_cases.measure_locked_updates, 1),
    "locks_all_nodes": partial(small_cases.measure_locked_updates, None),
}
CASES: dict[str, Case] = PORTABLE_CASES | {
    "first_checkpoint": partial(forecast_cases.measure_variant, []),
    "variants": forecast_cases.measure_variants,
    "one_node": forecast_cases.measure_one_node,
    "eight_ranks": forecast_cases.measure_eight_ranks,
    "cycles": forecast_cases.measure_cycles,
    "full_cycles": forecast_cases.measure_full_cycles,
    "idle_node": forecast_cases.measure_idle_node,
    "slow_server": forecast_cases.measure_slow_server,
    "dead_server": forecast_cases.measure_dead_server,
    "daily_jobs": daily_cases.measure_daily_jobs,
    "cached_metadata": daily_cases.measure_cached_metadata,
    "roofline": lambda cluster: probe_roofline(cluster.directory),
    **{f"records_{size}": partial(forecast_cases.measure_records, size)
       for size in (4000, 16000, 128000, 1000000)},
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__)
    parser.add_argument("mounts", nargs="*", metavar="MOUNT", help="measure these instead of the plan")
    parser.add_argument("--plan", type=Path, default=BENCH_DIRECTORY / "plans" / "targets.toml")
    parser.add_argument("--systems", nargs="+", metavar="NAME", help="systems of the plan; all by default")
    parser.add_argument("--cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--runs", type=int, default=3, help="0 only reports the existing results")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="on the disk under test")
    parser.add_argument("--output", type=Path, default=Path("build/results.csv"),
                        help="CSV file that the samples are added to; the plot is written beside it")
    return parser.parse_args()


def load_systems(arguments: argparse.Namespace) -> list[System]:
    if arguments.mounts:
        return [System("hardware", "mounts", ["roofline"]),
                System("mounts", "mounts", arguments.cases or [], mounts=arguments.mounts)]
    systems = [System(**table) for table in tomllib.loads(arguments.plan.read_text())["system"]]
    for system in systems:
        if system.kind != "mounts":
            system.cases = arguments.cases or system.cases
    return [system for system in systems if not arguments.systems or system.name in arguments.systems]


def run_system(system: System, directory: Path, results: Results) -> bool:
    """Runs each case once on a new cluster. Returns whether all succeeded."""
    is_successful = True
    directory.mkdir()
    with start_cluster(system, directory) as cluster:
        for case in system.cases or PORTABLE_CASES:
            print(f"{system.name}: {case}", file=sys.stderr)
            try:
                results.add_metrics(system.name, case, CASES[case](cluster))
            except (BenchmarkError, OSError) as error:
                print(f"FAILED: {system.name}: {case}: {error}", file=sys.stderr)
                is_successful = False
    return is_successful


def main() -> int:
    arguments = parse_arguments()
    results = Results()
    if arguments.output.exists():
        results.load_csv(arguments.output)
    is_successful = True
    for system in load_systems(arguments) * arguments.runs:
        directory = Path(tempfile.mkdtemp(prefix="suite-", dir=arguments.directory))
        try:
            is_successful &= run_system(system, directory / "cluster", results)
        except BenchmarkError as error:
            print(f"FAILED: {system.name}: {error}", file=sys.stderr)
            is_successful = False
        finally:
            results.store_csv(arguments.output)
            shutil.rmtree(directory, ignore_errors=True)
    print(results.format_summary())
    results.store_plot(arguments.output.with_suffix(".png"))
    return 0 if is_successful else 1


if __name__ == "__main__":
    sys.exit(main())

"""The cases that run daily_jobs.py and cached_metadata.py."""

import json
import sys

from commands import BENCH_DIRECTORY, BenchmarkError, Metrics, run_command
from daily_jobs import JOBS
from systems import Cluster


def measure_daily_jobs(cluster: Cluster) -> Metrics:
    """Omits read_shared_mapping, which needs a setting on GyreFS, and the page cache on CephFS."""
    options = [f"--job={name}" for name in JOBS if name != "read_shared_mapping"]
    report = json.loads(run_command(sys.executable, "-B", BENCH_DIRECTORY / "daily_jobs.py", *options,
                                    cluster.mounts[0], allows_failure=True))
    if not report["verified"]:
        raise BenchmarkError({name: job["error"] for name, job in report["jobs"].items() if "error" in job})
    metrics = {f"{name}_seconds": job["seconds"] for name, job in report["jobs"].items()}
    return metrics | {"total_seconds": report["timed_seconds"]}


def measure_cached_metadata(cluster: Cluster) -> Metrics:
    report = json.loads(
        run_command(sys.executable, "-B", BENCH_DIRECTORY / "cached_metadata.py", *cluster.mounts[:2]))
    return {f"{name}_per_second": 1e6 / result["microseconds"] for name, result in report.items()}

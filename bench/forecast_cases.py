"""The cases that run `gyrefs bench`, which verifies every byte from another mount."""

import json
import os
import random
import shutil
import signal
import statistics
import time
from pathlib import Path
from typing import Any

from commands import GYREFS_BINARY, BenchmarkError, Metrics, run_command
from systems import SERVER_COUNT, Cluster

MIB = 1 << 20
CHECKPOINT_SIZE = 4096 * MIB
# Twice a node's data cache, so that a sequential pass never hits it.
TERRAIN_SIZE = 512 * MIB
# Time for the space of removed files to be freed.
SETTLE_SECONDS = 1
BLKIO_ROOT = Path("/sys/fs/cgroup/blkio")
VARIANT_OPTIONS: dict[str, list[str]] = {"default": [], "file_per_rank": ["--file-per-rank"],
                                         "aligned": ["--alignment=1MiB"], "no_monitor": ["--no-monitor"]}
VARIANT_ROUND_COUNT = 3


def run_benchmark(cluster: Cluster, *arguments: object, mount_count: int | None = None) -> Any:
    """Returns the JSON report. A wrong result is an error for GyreFS; for others, the case records it."""
    report = json.loads(run_command(GYREFS_BINARY, "bench", *arguments, "--json", "--",
                                    *cluster.mounts[:mount_count], allows_failure=True))
    if report["wrong_results"] and cluster.system.kind == "gyrefs":
        raise BenchmarkError(f"wrong result: {report['wrong_results'][0]}")
    return report


def run_checkpoint(cluster: Cluster, *options: object, size: int = CHECKPOINT_SIZE,
                   mount_count: int | None = None) -> Any:
    report = run_benchmark(cluster, "forecast", "--terrain-size=0", "--size",
                           size // cluster.system.size_divisor, *options, mount_count=mount_count)
    time.sleep(SETTLE_SECONDS)
    return report


def count_wrong_results(report: Any) -> Metrics:
    return {"wrong_result_count": len(report["wrong_results"])} if report["wrong_results"] else {}


def get_throughput(report: Any) -> Metrics:
    return {"mb_per_second": report["checkpoint_mb_per_second"]} | count_wrong_results(report)


def make_region_options(size: int) -> list[str]:
    return ["--no-log", f"--min-region-size={size}", f"--max-region-size={size}"]


def measure_checkpoint(cluster: Cluster) -> Metrics:
    report = run_checkpoint(cluster, size=CHECKPOINT_SIZE // cluster.system.monitored_size_divisor)
    latencies = report["latencies"]
    metrics = get_throughput(report) | {"read_mb_per_second": report["verify_mb_per_second"],
                                        "append_p50_ms": latencies["append"]["p50_ms"]}
    if "monitor_stat" in latencies:
        metrics["stat_p99_ms"] = latencies["monitor_stat"]["p99_ms"]
    return metrics


def measure_variant(options: list[str], cluster: Cluster) -> Metrics:
    return get_throughput(run_checkpoint(cluster, *options))


def measure_variants(cluster: Cluster) -> Metrics:
    """The disk's rate drifts by more than the variants differ, so they take turns in random order."""
    rates: dict[str, list[float]] = {name: [] for name in VARIANT_OPTIONS}
    for _ in range(VARIANT_ROUND_COUNT):
        for name in random.sample(list(rates), len(rates)):
            rates[name].append(run_checkpoint(cluster, *VARIANT_OPTIONS[name])["checkpoint_mb_per_second"])
    return {f"{name}_mb_per_second": statistics.median(samples) for name, samples in rates.items()}


def measure_records(record_size: int, cluster: Cluster) -> Metrics:
    """Interleaves records of record_size bytes. The revokes include those of the first step."""
    def count_revokes() -> int:
        return cluster.sum_counter("revoke_count") if cluster.system.kind == "gyrefs" else 0

    seed = f"--seed={random.getrandbits(40)}"
    size = min(CHECKPOINT_SIZE // 2, record_size * 16_000) // cluster.system.size_divisor
    arguments = ["forecast", seed, "--terrain-size=0", f"--size={size}", *make_region_options(record_size)]
    initial_count = count_revokes()
    report = run_benchmark(cluster, *arguments, "--phases=checkpoint")
    revoke_count = count_revokes() - initial_count
    metrics = get_throughput(report)
    metrics |= count_wrong_results(run_benchmark(cluster, *arguments, "--phases=verify,cleanup"))
    time.sleep(SETTLE_SECONDS)
    if cluster.system.kind == "gyrefs":
        metrics["revokes_per_write"] = revoke_count / report["latencies"]["write"]["count"]
        metrics["revokes_per_second"] = revoke_count / report["checkpoint_seconds"]
    return metrics


def measure_terrain(cluster: Cluster) -> Metrics:
    """The first pass finds the servers' caches cold too, where a write does not fill them."""
    arguments = ["forecast", f"--seed={random.getrandbits(40)}", f"--terrain-size={TERRAIN_SIZE}"]
    first_report = run_benchmark(cluster, *arguments, "--phases=prepare,terrain")
    second_report = run_benchmark(cluster, *arguments, "--phases=terrain,cleanup")
    return {"first_mb_per_second": first_report["terrain_mb_per_second"],
            "second_mb_per_second": second_report["terrain_mb_per_second"],
            **count_wrong_results(first_report), **count_wrong_results(second_report)}


def measure_one_node(cluster: Cluster) -> Metrics:
    report = run_checkpoint(cluster, "--no-log", size=CHECKPOINT_SIZE // 2, mount_count=1)
    return get_throughput(report) | {"read_mb_per_second": report["verify_mb_per_second"]}


def measure_eight_ranks(cluster: Cluster) -> Metrics:
    """Runs as many ranks as the other cases, on an eighth of the mounts."""
    mount_count = max(1, len(cluster.mounts) // 8)
    return get_throughput(run_checkpoint(cluster, "--ranks-per-mount=8", mount_count=mount_count))


def measure_appends(cluster: Cluster) -> Metrics:
    report = run_benchmark(cluster, "append", "--duration=1s")
    return {"per_second": report["appends_per_second"]} | count_wrong_results(report)


def measure_cycles(cluster: Cluster) -> Metrics:
    """Each cycle removes the previous checkpoint directly before it writes."""
    arguments = ["forecast", f"--seed={random.getrandbits(40)}", "--terrain-size=0",
                 f"--size={CHECKPOINT_SIZE // cluster.system.size_divisor}"]
    reports = [run_benchmark(cluster, *arguments, "--phases=checkpoint,verify") for _ in range(10)]
    run_benchmark(cluster, *arguments, "--phases=cleanup")
    return {f"{index + 1:02}_mb_per_second": report["checkpoint_mb_per_second"]
            for index, report in enumerate(reports)}


def measure_full_cycles(cluster: Cluster) -> Metrics:
    """Eight checkpoints fill 80% of the capacity. Each of 20 further cycles first removes the oldest."""
    size = shutil.disk_usage(cluster.mounts[0]).total // 10
    seeds = [random.getrandbits(40) for _ in range(28)]

    def run_phases(seed: int, phases: str) -> Any:
        return run_benchmark(cluster, "forecast", f"--seed={seed}", "--terrain-size=0", f"--size={size}",
                             f"--phases={phases}")

    rates = []
    for index, seed in enumerate(seeds):
        if index >= 8:
            run_phases(seeds[index - 8], "cleanup")
        rates.append(run_phases(seed, "checkpoint,verify")["checkpoint_mb_per_second"])
    for seed in seeds[-8:]:
        run_phases(seed, "cleanup")
    return {f"{index + 1:02}_mb_per_second": rate for index, rate in enumerate(rates)}


def measure_idle_node(cluster: Cluster) -> Metrics:
    """Must be the first case."""
    lines = Path(f"/proc/{cluster.get_pid('node-0')}/status").read_text().splitlines()
    fields = {line.split(":")[0]: line.split()[1:] for line in lines}
    return {"resident_mib": int(fields["VmRSS"][0]) / 1024, "thread_count": int(fields["Threads"][0])}


def measure_dead_server(cluster: Cluster) -> Metrics:
    """Must be the last case. The checkpoint starts directly after the kill."""
    os.kill(cluster.get_pid("block-server-0"), signal.SIGKILL)
    return get_throughput(run_checkpoint(cluster))


def measure_slow_server(cluster: Cluster) -> Metrics:
    """Limits one block server to a tenth of its healthy write rate, in a child of its blkio cgroup."""
    if not BLKIO_ROOT.is_dir():
        raise BenchmarkError(f"{BLKIO_ROOT} is missing: the case requires the cgroup v1 blkio controller")
    initial_bytes = cluster.sum_counter("disk_write_bytes")
    healthy_report = run_checkpoint(cluster)
    seconds = healthy_report["checkpoint_seconds"]
    healthy_rate = (cluster.sum_counter("disk_write_bytes") - initial_bytes) / SERVER_COUNT / seconds
    pid = cluster.get_pid("block-server-0")
    parent = BLKIO_ROOT / Path(f"/proc/{pid}/cgroup").read_text().split(":blkio:/")[1].split("\n")[0]
    group = parent / f"gyrefs-slow-{pid}"
    device = cluster.directory.stat().st_dev
    group.mkdir()
    try:
        limit = f"{os.major(device)}:{os.minor(device)} {int(healthy_rate / 10)}"
        (group / "blkio.throttle.write_bps_device").write_text(limit)
        (group / "cgroup.procs").write_text(str(pid))
        return get_throughput(run_checkpoint(cluster)) | {
            "healthy_mb_per_second": healthy_report["checkpoint_mb_per_second"]}
    finally:
        (parent / "cgroup.procs").write_text(str(pid))
        group.rmdir()

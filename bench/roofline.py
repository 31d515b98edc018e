"""Measures the limits of the disk, FUSE and loopback TCP."""

import json
import socket
import subprocess
from pathlib import Path

from commands import BUILD_DIRECTORY, Metrics, run_command, wait_until

DISK_FILE_COUNT = 6


def run_fio(direction: str, *options: str) -> tuple[float, float]:
    """Returns MB/s and operations per second."""
    output = run_command("fio", "--name=probe", "--output-format=json", "--group_reporting",
                         f"--rw={direction}", *options)
    totals = json.loads(output[output.index("{"):])["jobs"][0][direction]
    return totals["bw_bytes"] / 1e6, totals["iops"]


def probe_disk(directory: Path) -> Metrics:
    """Uses one preallocated file for each block server, with O_DIRECT."""
    files = [f"--directory={directory}", f"--numjobs={DISK_FILE_COUNT}", "--size=1G", "--direct=1"]
    bulk = [*files, "--ioengine=io_uring", "--bs=1M", "--iodepth=16"]
    small = [*files, "--fdatasync=1", "--runtime=1", "--time_based"]
    return {
        "disk_write_mb_per_second": run_fio("write", *bulk, "--end_fsync=1")[0],
        "disk_read_mb_per_second": run_fio("read", *bulk)[0],
        "disk_overwrite_mb_per_second": run_fio("write", *bulk, "--end_fsync=1")[0],
        "disk_synced_4k_writes_per_second": run_fio("write", *small, "--bs=4k")[1],
        "disk_serial_synced_4k_writes_per_second": run_fio("write", *small, "--bs=4k", "--numjobs=1")[1],
    }


def probe_fuse(mount: Path) -> Metrics:
    """Uses one process on one mount of null_fuse."""
    mount.mkdir()
    with subprocess.Popen([BUILD_DIRECTORY / "null_fuse", mount]):
        wait_until(mount.is_mount, f"null_fuse on {mount}")
        try:
            options = [f"--filename={mount}/file", "--size=100G", "--runtime=1", "--invalidate=0"]
            return {
                "fuse_write_mb_per_second": run_fio("write", *options, "--bs=4M")[0],
                "fuse_read_mb_per_second": run_fio("read", *options, "--bs=4M")[0],
                "fuse_4k_reads_per_second": run_fio("read", *options, "--bs=4k")[1],
            }
        finally:
            run_command("umount", mount)


def probe_loopback() -> Metrics:
    """Uses one connection."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    server_command = ["iperf3", "--server", "--one-off", "--forceflush", "--bind=127.0.0.1", f"--port={port}"]
    with subprocess.Popen(server_command, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout is not None
            server.stdout.readline()
            output = run_command("iperf3", "--client=127.0.0.1", f"--port={port}", "--time=1", "--json")
        finally:
            server.terminate()
    return {"loopback_mb_per_second": json.loads(output)["end"]["sum_received"]["bits_per_second"] / 8e6}


def probe_roofline(directory: Path) -> Metrics:
    return probe_disk(directory) | probe_fuse(directory / "mount") | probe_loopback()

"""Injects read errors, latency and power losses into a disk file, through programs/faulty_disk.c."""

import contextlib
import ctypes
import mmap
import subprocess
from pathlib import Path

from harness import list_mount_points, wait_until

PROGRAM_SOURCE = Path(__file__).parents[1] / "programs/faulty_disk.c"
SECTOR_SIZE = 4096
MAX_UNREADABLE_SECTOR_COUNT = 64


class Faults(ctypes.Structure):
    """The control file of one disk."""

    _fields_ = [("latency_ms", ctypes.c_int64), ("fails_all_reads", ctypes.c_int64),
                ("failed_read_count", ctypes.c_int64), ("has_volatile_cache", ctypes.c_int64),
                ("has_lost_power", ctypes.c_int64), ("reverted_unit_count", ctypes.c_int64),
                ("unreadable_sectors", ctypes.c_int64 * MAX_UNREADABLE_SECTOR_COUNT)]

    def set_unreadable_sectors(self, sectors):
        self.unreadable_sectors[:] = [*sectors, *[-1] * (MAX_UNREADABLE_SECTOR_COUNT - len(sectors))]

    def list_unreadable_sectors(self):
        """Returns those that have not been written since set_unreadable_sectors."""
        return [sector for sector in self.unreadable_sectors if sector >= 0]

    def clear_faults(self):
        self.latency_ms = self.fails_all_reads = 0
        self.set_unreadable_sectors([])


def compile_faulty_disk(output_directory):
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
    program = output_directory / "faulty_disk"
    subprocess.run(["gcc", "-O2", PROGRAM_SOURCE, "-o", program, *flags], check=True)
    return program


@contextlib.contextmanager
def mount_faulty_disk(disk_path, program):
    """Yields the Faults of the file `disk_path`, which nobody may have open at the end."""
    control_path = disk_path.with_suffix(".faults")
    control_path.write_bytes(bytes(ctypes.sizeof(Faults)))
    with control_path.open("r+b") as file:
        faults = Faults.from_buffer(mmap.mmap(file.fileno(), 0))
    faults.clear_faults()
    with subprocess.Popen([program, disk_path, control_path]) as process:
        try:
            wait_until(lambda: disk_path in list_mount_points(disk_path.parent))
            yield faults
        finally:
            process.terminate()


@contextlib.contextmanager
def attach_faulty_disk(cluster, name, program):
    """Restarts the block server `name` on a faulty disk, and yields its Faults."""
    disk_path = cluster.get_disk_path(name)
    cluster.terminate(name)
    with mount_faulty_disk(disk_path, program) as faults:
        try:
            cluster.start(name)
            yield faults
        finally:
            faults.clear_faults()
            if name in cluster.pids:
                cluster.terminate(name)
    cluster.start(name)

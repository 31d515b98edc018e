"""The workload for snapshots."""

import json
import os
import subprocess
import time
import zlib
from pathlib import Path

from audit_client import OVERWRITTEN_FILES
from audit_content import decode_log, decode_record, get_boundaries
from audit_history import SNAPSHOT_READ, Call
from audit_kernel_client import KernelClient
from audit_system import harness

RETAINED_SNAPSHOT_COUNT = 2
SNAPSHOT_READ_SIZE = 30 << 20


def make_snapshot_read(node: str, file: str, data: bytes, creation: Call) -> Call:
    """Returns the read of the live file that `data` must equal: one with the interval of `creation`."""
    call = Call(node, "read", file, creation.start, creation.end, method=SNAPSHOT_READ,
                verified_size=len(data))
    if file.startswith("log"):
        call.kind, call.values, call.size = "tail", decode_log(file, data), len(data)
    else:
        boundaries = get_boundaries(file)
        call.values = [decode_record(file, index, data[begin:end])
                       for index, (begin, end) in enumerate(zip(boundaries, boundaries[1:]))]
        call.size = len(data)
    return call


class SnapshotClient(KernelClient):
    def remove_files(self) -> None:
        mount = self._directory.parent
        report = json.loads(harness.run_gyrefs("snapshot", "list", mount, "--json").stdout)
        for snapshot in report["snapshots"]:
            harness.run_gyrefs("snapshot", "delete", mount, "--id", snapshot["id"], check=False)
        super().remove_files()

    def read_all_files(self) -> None:
        for path in self._output_directory.glob("*.snapshot"):
            self._verify_snapshot(path)
        super().read_all_files()

    def rotate_snapshots(self) -> None:
        """Creates a snapshot and reads it. Its checksums are stored until its deletion starts."""
        time.sleep(self._random.uniform(0, 3))
        name = f"{self._node_index}-{self._create_id()}"
        with self._record("create_snapshot", name, method="command") as creation:
            creation.value = self._run_snapshot_command("create", name)
        if not creation.value:
            self._run_snapshot_command("delete", name)
            return
        generation = int(self._schedule.get_progress())
        files = [*OVERWRITTEN_FILES, *(f"{kind}-{number}" for kind in ("checkpoint", "log")
                                       for number in range(max(generation - 1, 0), generation + 1))]
        checksums = {}
        for file in files:
            data = self._read_snapshot_file(name, file)
            self._recorder.add_call(make_snapshot_read(creation.node, file, data, creation))
            checksums[file] = zlib.crc32(data)
        (self._output_directory / f"{name}.snapshot").write_text(json.dumps(checksums))
        for path in sorted(self._output_directory.glob(f"{self._node_index}-*.snapshot"))[
                :-RETAINED_SNAPSHOT_COUNT]:
            self._verify_snapshot(path)
            path.unlink()
            self._run_snapshot_command("delete", path.stem)

    def _run_snapshot_command(self, subcommand: str, name: str) -> bool:
        command = harness.make_command("snapshot", subcommand, self._directory.parent, name)
        return subprocess.run(command, capture_output=True).returncode == 0

    def _verify_snapshot(self, checksum_path: Path) -> None:
        for file, checksum in json.loads(checksum_path.read_text()).items():
            data = self._read_snapshot_file(checksum_path.stem, file)
            with self._record("compare_snapshot", f"{checksum_path.stem}/{file}") as call:
                call.value = zlib.crc32(data) == checksum

    def _read_snapshot_file(self, name: str, file: str) -> bytes:
        self._open_file(".")
        path = f"../.snapshots/{name}/{self._directory.name}/{file}"
        with self._open_temporarily(path, os.O_RDONLY) as descriptor, self._record("read_snapshot", path):
            return os.pread(descriptor, SNAPSHOT_READ_SIZE, 0)

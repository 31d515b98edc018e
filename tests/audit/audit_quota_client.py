"""The workload for the hard limit of a project."""

import errno
import json
import os
import subprocess

from audit_content import draw_size
from audit_history import QUOTA_LIMIT
from audit_kernel_client import KernelClient
from audit_system import harness

MAXIMUM_WRITE_SIZE = 2 << 20


class QuotaClient(KernelClient):
    """Each client extends its own file without holes, and truncates it after some of its EDQUOT errors."""

    def create_files(self) -> None:
        super().create_files()
        (self._directory / "quota").mkdir()
        harness.run_gyrefs("project", "create", self._directory / "quota")
        harness.run_gyrefs("quota", "set", self._directory / "quota", "--project", "--bytes", QUOTA_LIMIT)

    def read_all_files(self) -> None:
        if self._read_usage():
            super().read_all_files()

    def change_usage(self) -> None:
        if self._random.random() < 0.02:
            self._read_usage()
        file = f"quota/{os.getpid()}"
        descriptor = self._open_file(file, os.O_CREAT)
        with self._record("get_size", file):
            size = os.fstat(descriptor).st_size
        length = draw_size(self._random, MAXIMUM_WRITE_SIZE)
        try:
            with self._record("grow", file, first=size, size=size + length):
                flags = self._random.choice([0, os.RWF_APPEND])
                assert os.pwritev(descriptor, [bytes(length)], size, flags) == length
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            if self._random.random() < 0.3:
                with self._record("shrink", file, first=size, size=self._random.randint(0, size)) as call:
                    os.ftruncate(descriptor, call.size or 0)

    def _read_usage(self) -> bool:
        command = harness.make_command("usage", self._directory / "quota", "--json")
        with self._record("usage", "quota", method="command") as call:
            result = subprocess.run(command, capture_output=True)
            if result.returncode == 0:
                [call.size] = [account["bytes"]["used"] for account in json.loads(result.stdout)["accounts"]
                               if account["kind"] == "project"]
        return result.returncode == 0

"""Clusters whose daemons see the interfaces of Linux 4.18."""

import os
import subprocess
from pathlib import Path
from unittest import mock

import pytest
from harness import Cluster

LIBRARY_SOURCE = Path(__file__).parents[1] / "programs/old_kernel.c"


def compile_library(output_path):
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", output_path, LIBRARY_SOURCE], check=True)
    return output_path


class OldKernelCluster(Cluster):
    def __init__(self, directory):
        super().__init__(directory)
        self.library_path = compile_library(directory.with_name("old_kernel.so"))

    def restart_without_tracing(self, name):
        with self._preload_library():
            super().restart_without_tracing(name)

    def run_command(self, subcommand, *arguments, check=True):
        with self._preload_library():
            return super().run_command(subcommand, *arguments, check=check)

    def _preload_library(self):
        return mock.patch.dict(os.environ, LD_PRELOAD=str(self.library_path))


# Parameters of the `cluster` fixture.
DEFAULT_KERNEL = pytest.param({}, id="default")
OLD_KERNEL = pytest.param({"cluster_type": OldKernelCluster}, id="linux-4.18")

for_default_and_old_kernel = pytest.mark.parametrize("cluster", [DEFAULT_KERNEL, OLD_KERNEL], indirect=True)

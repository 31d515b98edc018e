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

    def run_command(self, subcommand, *arguments, check=True):
        libraries = f"{self.library_path} {os.environ.get('LD_PRELOAD', '')}"
        with mock.patch.dict(os.environ, LD_PRELOAD=libraries):
            return super().run_command(subcommand, *arguments, check=check)


# Parameters of the `cluster` fixture.
DEFAULT_KERNEL = pytest.param({}, id="default")
OLD_KERNEL = pytest.param({"cluster_type": OldKernelCluster}, id="linux-4.18")

for_default_and_old_kernel = pytest.mark.parametrize("cluster", [DEFAULT_KERNEL, OLD_KERNEL], indirect=True)

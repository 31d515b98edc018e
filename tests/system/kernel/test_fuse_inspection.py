"""The inspection of a caller waits for that caller's locks, and must not make anything else wait."""

import subprocess
from pathlib import Path

import pytest
from harness import KIB, MIB

pytestmark = pytest.mark.sanitizer
PROGRAM_DIRECTORY = Path(__file__).parents[1] / "programs"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=1, disk_size="128MiB")


def compile_test_program(name, output_directory):
    program = output_directory / name
    subprocess.run(["gcc", "-O2", "-Wall", "-Wextra", "-Werror", "-pthread", "-o", program,
                    PROGRAM_DIRECTORY / f"{name}.c"], check=True)
    return program


def test_libaio_writes_proceed_while_the_process_maps_a_file(cluster, tmp_path):
    input_path, output_path = cluster.mounts[0] / "input", cluster.mounts[0] / "output"
    input_path.write_bytes(b"x" * 4 * MIB)
    write_count = 1000
    subprocess.run([compile_test_program("libaio_with_mappings", tmp_path), input_path, output_path,
                    str(write_count)], check=True, timeout=120)
    assert output_path.stat().st_size == write_count * 4 * KIB

"""The inspection of a caller waits for that caller's locks, and must not make anything else wait."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import KIB, MIB, open_descriptor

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


def test_only_a_request_whose_result_depends_on_its_call_is_inspected(cluster):
    if cluster.has_ring_offset_defect():
        pytest.skip("with the offset defect of io_uring, each request is inspected")

    def count_inspections(function, *arguments):
        initial_count = cluster.get_stats(0).get("transfer_inspection_count", 0)
        function(*arguments)
        return cluster.get_stats(0).get("transfer_inspection_count", 0) - initial_count

    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        # At the cached size, the call could have RWF_APPEND.
        assert count_inspections(os.pwrite, descriptor, b"aaaa", 0) == 1
        assert count_inspections(os.pwrite, descriptor, b"b", 1) == 0
        assert count_inspections(os.pwrite, descriptor, b"c", 5) == 0
        assert count_inspections(os.pread, descriptor, 6, 0) == 0
        assert count_inspections(os.pread, descriptor, 6, 6) == 0
        # io_uring would continue a short read.
        assert count_inspections(os.pread, descriptor, 7, 0) == 1
        assert os.pread(descriptor, 7, 0) == b"abaa\0c"

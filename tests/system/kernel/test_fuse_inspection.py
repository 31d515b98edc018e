"""The inspection of a caller waits for that caller's locks, and must not make anything else wait."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness import KIB, MIB, open_descriptor
from system_calls import RWF_NOAPPEND

pytestmark = pytest.mark.sanitizer
PROGRAM_DIRECTORY = Path(__file__).parents[1] / "programs"
APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND
EXECUTE_DURING_APPENDS = f"""
import os, sys, threading, time
def append_records():
    descriptor = os.open(sys.argv[1], {APPEND_FLAGS})
    while True:
        os.write(descriptor, b"record")
for _ in range(4):
    threading.Thread(target=append_records).start()
time.sleep(0.02)
os.execv(sys.argv[2], ["true"])
"""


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


def test_flags_of_a_call_count_between_plain_writes_of_its_thread(make_cluster):
    cluster = make_cluster(nodes=2, disk_size="128MiB")
    if not cluster.has_kernel_feature("has_noappend_flag"):
        pytest.skip("the kernel has no RWF_NOAPPEND")
    local, remote = cluster.get_paths("log")
    round_count = 200
    with open_descriptor(local, APPEND_FLAGS) as descriptor, open_descriptor(remote, APPEND_FLAGS) as other:
        for index in range(round_count):
            os.write(descriptor, b"a")
            os.write(other, b"r")
            # The offset is the kernel's cached size, as it is for an append.
            os.pwritev(descriptor, [b"o"], 2 * index + 1, RWF_NOAPPEND)
    assert remote.read_bytes() == b"ao" * round_count
    assert round_count <= cluster.get_stats(0)["blocking_inspection_count"] < 2 * round_count


def test_execve_beside_appending_threads_does_not_block_the_daemon(cluster):
    """The event loop reads the stacks of those threads. The execve reads and closes files of the mount."""
    log, program = cluster.mounts[0] / "log", cluster.mounts[0] / "program"
    shutil.copy(shutil.which("true"), program)
    for _ in range(20):
        subprocess.run([sys.executable, "-c", EXECUTE_DURING_APPENDS, log, program], check=True, timeout=30)
    contents = log.read_bytes()
    assert contents and contents == b"record" * (len(contents) // len(b"record"))

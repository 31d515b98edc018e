"""MPI-IO, parallel HDF5 and PnetCDF with ranks on different mounts, compared with a local directory."""

import hashlib
import os
import subprocess
from pathlib import Path

import pytest
from harness import MIB

PROGRAM_DIRECTORY = Path(__file__).parents[1] / "programs"
WEATHER_SOURCE = Path(__file__).parents[3] / "examples/weather/weather.c"
# The job gets a network namespace of its own, with only a loopback interface.
MPIRUN = [
    "unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh",
    "mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--timeout", "300",
    "--mca", "plm", "isolated", "--mca", "pml", "ob1", "--mca", "btl", "self,vader",
    "--mca", "mpi_yield_when_idle", "1",
]
parametrize_io_component = pytest.mark.parametrize("io_component", ["ompio", "romio321"])


def compile_program(source, output_directory, *packages):
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "ompi-c", *packages], text=True)
    program = output_directory / source.stem
    subprocess.run(["gcc", "-O2", "-Wall", "-Wextra", "-Werror", "-o", program, source, *flags.split()],
                   check=True)
    return program


def run_job(io_component, directories, *command):
    """Runs one rank in each of `directories`, and returns the CompletedProcess."""
    contexts = [word for directory in directories for word in (":", "-n", "1", "--wdir", directory, *command)]
    return subprocess.run([*MPIRUN, "--mca", "io", io_component, *contexts[1:]], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True)


def get_job_output(*arguments):
    result = run_job(*arguments)
    assert result.returncode == 0, f"{result.args}: {result.stdout}{result.stderr}"
    return result.stdout


def compare_with_local_run(cluster, local_directory, io_component, *command):
    """Runs `command` locally first, so that a fault of the MPI library is not attributed to the mounts."""
    get_job_output(io_component, [local_directory] * len(cluster.mounts), *command)
    expected = (local_directory / "output").read_bytes()
    get_job_output(io_component, cluster.mounts, *command)
    assert all(path.read_bytes() == expected for path in cluster.get_paths("output"))


@parametrize_io_component
@pytest.mark.parametrize("mode", ["independent", "collective", "atomic"])
def test_strided_writes_with_default_hints(cluster, tmp_path, io_component, mode):
    program = compile_program(PROGRAM_DIRECTORY / "mpi_io.c", tmp_path)
    compare_with_local_run(cluster, tmp_path, io_component, program, mode)


def test_collective_writes_with_an_aggregator_on_each_mount(cluster, tmp_path):
    program = compile_program(PROGRAM_DIRECTORY / "mpi_io.c", tmp_path)
    compare_with_local_run(cluster, tmp_path, "romio321", program, "collective", "cb_config_list", "*:*")
    assert all(cluster.get_stats(index)["write_count"] > 0 for index in range(len(cluster.mounts)))


@parametrize_io_component
@pytest.mark.parametrize("mode", ["independent", "collective"])
@pytest.mark.parametrize("name, package", [("parallel_hdf5", "hdf5-openmpi"), ("parallel_netcdf", "pnetcdf")])
def test_parallel_library(cluster, tmp_path, io_component, mode, name, package):
    program = compile_program(PROGRAM_DIRECTORY / f"{name}.c", tmp_path, package)
    compare_with_local_run(cluster, tmp_path, io_component, program, mode)


@parametrize_io_component
def test_weather_example_restarts_with_other_rank_counts(cluster, tmp_path, io_component):
    program = compile_program(WEATHER_SOURCE, tmp_path)
    get_job_output(io_component, [tmp_path], program, "501", "30", "30")
    assert "restarted" not in get_job_output(io_component, cluster.mounts, program, "501", "10", "5")
    assert "step 10: restarted" in get_job_output(io_component, cluster.mounts[1:], program, "501", "20", "5")
    assert "step 20: restarted" in get_job_output(
        io_component, cluster.mounts[:3] * 2, program, "501", "30", "5", "cb_config_list=*:*")
    expected = (tmp_path / "weather.checkpoint").read_bytes()
    assert all(path.read_bytes() == expected for path in cluster.get_paths("weather.checkpoint"))


@parametrize_io_component
def test_weather_example_keeps_its_checkpoint_on_a_full_file_system(make_cluster, tmp_path, io_component):
    cluster = make_cluster(nodes=2, disk_size="64MiB")
    program = compile_program(WEATHER_SOURCE, tmp_path)
    get_job_output(io_component, cluster.mounts, program, "2048", "1", "1")
    path = cluster.mounts[0] / "weather.checkpoint"
    expected = path.read_bytes()
    usage = os.statvfs(cluster.mounts[0])
    with open(cluster.mounts[0] / "filler", "wb", buffering=0) as file:
        for _ in range((usage.f_bavail * usage.f_frsize - len(expected) // 2) // (4 * MIB)):
            file.write(bytes(4 * MIB))
    assert run_job(io_component, cluster.mounts, program, "2048", "2", "1").returncode != 0
    assert hashlib.sha256(path.read_bytes()).digest() == hashlib.sha256(expected).digest()


def test_weather_example_refuses_cells_that_a_read_has_missed(tmp_path):
    """A read that OMPIO reports as successful after EIO leaves zeros."""
    program = compile_program(WEATHER_SOURCE, tmp_path)
    get_job_output("ompio", [tmp_path] * 2, program, "64", "1", "1")
    path = tmp_path / "weather.checkpoint"
    damaged_contents = path.read_bytes()[:-8] + bytes(8)
    path.write_bytes(damaged_contents)
    result = run_job("ompio", [tmp_path] * 2, program, "64", "2", "1")
    assert result.returncode == 1 and "not a complete checkpoint" in result.stderr
    assert path.read_bytes() == damaged_contents


@pytest.mark.parametrize("arguments, message", [
    (["64"], "usage"),
    (["64", "0", "1"], "must be integers"),
    (["64", "1", "1", "hint"], "HINT=VALUE"),
    (["64", "1", "1"], "not a complete checkpoint"),
])
def test_weather_example_refuses_bad_input(tmp_path, arguments, message):
    (tmp_path / "weather.checkpoint").write_bytes(b"truncated")
    result = run_job("ompio", [tmp_path], compile_program(WEATHER_SOURCE, tmp_path), *arguments)
    assert result.returncode == 1
    assert message in result.stderr

"""Commands whose output cannot be written."""

import subprocess

from harness import make_command


def run_with_full_stream(cluster, stream_name, *arguments):
    """Runs a gyrefs command with /dev/full as `stream_name`, which is "stdout" or "stderr"."""
    with open("/dev/full", "wb") as full_device:
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, stream_name: full_device}
        return subprocess.run(make_command(*arguments), text=True, cwd=cluster.directory,
                              timeout=60, **streams)


def test_json_status_reports_a_write_error_of_standard_output(make_cluster):
    # The report must exceed the buffer of stdout.
    cluster = make_cluster(nodes=1, block_servers=6, managers=3, disk_size="64MiB")
    result = run_with_full_stream(cluster, "stdout", "status", cluster.config_path, "--json")
    assert result.returncode == 1, result.stderr
    assert "cannot write" in result.stderr


def test_inspect_reports_a_write_error_of_standard_output(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    path = cluster.mounts[0] / "file"
    with path.open("wb", buffering=0) as file:
        # Each write adds a line to the layout, so that it exceeds the buffer of stdout.
        for index in range(200):
            file.seek(index * 8192)
            file.write(b"data")
    for options in ([], ["--json"]):
        result = run_with_full_stream(cluster, "stdout", "inspect", path, *options)
        assert result.returncode == 1 and "cannot write to stdout" in result.stderr, result.stderr


def test_commands_succeed_if_their_progress_cannot_be_written(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    for arguments in (("scrub", cluster.config_path), ("node", "expel", cluster.config_path, "node-0")):
        assert run_with_full_stream(cluster, "stderr", *arguments).returncode == 0

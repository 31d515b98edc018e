"""ETXTBSY: a file is never executed and open for writing at the same time, on any pair of nodes."""

import contextlib
import errno
import os
import shutil
import signal
import subprocess

import pytest
from fault_support import SHORT_LEASE
from harness import open_descriptor, run_gyrefs, wait_until
from node_id_modes import for_one_and_two_node_ids, look_up_changed_file
from system_calls import expect_error

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3)


@contextlib.contextmanager
def run_cat(path):
    with subprocess.Popen(["cat"], executable=path, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          bufsize=0) as process:
        yield process
        assert process.communicate(b"line\n") == (b"line\n", None)
    assert process.returncode == 0


def expect_refused_changes(path):
    size = path.stat().st_size
    for flags in (os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, os.O_RDONLY | os.O_TRUNC):
        with expect_error(errno.ETXTBSY):
            os.open(path, flags)
    with expect_error(errno.ETXTBSY):
        os.truncate(path, 0)
    assert len(path.read_bytes()) == size


@for_one_and_two_node_ids
def test_execution_and_writing_exclude_each_other(cluster, adds_node_id):
    local, remote = cluster.get_paths("program")
    shutil.copy(shutil.which("cat"), remote)
    with run_cat(local):
        expect_refused_changes(remote)
        remote.chmod(0o750)
        look_up_changed_file(cluster, 0, "program", adds_node_id)
        expect_refused_changes(local)
    with open_descriptor(local, os.O_WRONLY):
        remote.chmod(0o700)
        look_up_changed_file(cluster, 0, "program", adds_node_id)
        for path in (remote, local):
            with expect_error(errno.ETXTBSY):
                subprocess.run([path], stdin=subprocess.DEVNULL)


def test_closed_file_and_ended_program_are_no_conflict(cluster):
    paths = cluster.get_paths("program")
    for index in range(20):
        shutil.copy(shutil.which(["true", "false"][index % 2]), paths[index // 2 % 2])
        assert subprocess.run(["program"], executable=paths[1 - index // 2 % 2]).returncode == index % 2


def test_running_script_can_be_written(cluster):
    local, remote = cluster.get_paths("script")
    remote.write_text("#!/bin/sh\nexec cat\n")
    remote.chmod(0o755)
    with run_cat(local) as process:
        process.stdin.write(b"started\n")
        assert process.stdout.readline() == b"started\n"
        remote.write_text("#!/bin/sh\n")


def test_running_program_is_protected_again_after_an_expulsion(cluster):
    local, remote = cluster.get_paths("program")
    shutil.copy(shutil.which("cat"), remote)
    with run_cat(local):
        # Neither call changes the contents.
        os.utime(remote, (1, 1))
        os.utime(remote)
        run_gyrefs("node", "expel", cluster.config_path, "node-0")
        wait_until(lambda: cluster.get_stats(0).get("reopened_file_count"))
        expect_refused_changes(remote)


@pytest.mark.parametrize("restores_time", [False, True])
def test_program_that_was_overwritten_during_an_expulsion_gets_sigbus(make_cluster, restores_time):
    cluster = make_cluster(nodes=2, managers=1, block_servers=3, lease_duration=SHORT_LEASE)
    local, remote = cluster.get_paths("program")
    shutil.copy(shutil.which("cat"), remote)
    status = remote.stat()
    contents = remote.read_bytes().replace(b"Usage", b"USAGE")
    with subprocess.Popen(["cat"], executable=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          bufsize=0) as process:
        process.stdin.write(b"started\n")
        assert process.stdout.readline() == b"started\n"
        cluster.pause("node-0")
        try:
            with open_descriptor(remote, os.O_WRONLY) as descriptor:
                os.write(descriptor, contents)
            if restores_time:
                os.utime(remote, ns=(status.st_atime_ns, status.st_mtime_ns))
        finally:
            cluster.resume("node-0")
        wait_until(lambda: cluster.get_stats(0).get("overwritten_program_count"))
        # This process must not fill the pages that the first one maps.
        assert b"USAGE" in subprocess.check_output(["cat", "--help"], executable=local, env={})
        assert process.communicate(b"line\n") == (b"", None)
    assert process.returncode == -signal.SIGBUS

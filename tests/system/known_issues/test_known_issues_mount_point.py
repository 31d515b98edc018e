"""Open bugs of the mount point. Each test asserts the promise."""

import contextlib
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from detached_mounts_support import (CONTAINER_PREFIX, check_sendfile_after_truncation,
                                     detach_mount_of_containers, detach_mount_of_program)


@pytest.mark.xfail(reason="the local directory shows while no daemon runs", raises=AssertionError,
                   strict=False)
def test_write_below_the_mount_point_of_a_stopped_node_fails_or_is_shared(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    local, remote = cluster.get_paths("file")
    cluster.terminate("node-0")
    with contextlib.suppress(OSError):
        local.write_bytes(b"record")
        assert remote.exists()


@pytest.mark.xfail(reason="no path leads into a detached mount that only descriptors hold",
                   raises=AssertionError, strict=False)
def test_sendfile_follows_a_remote_truncation_after_a_lazy_unmount(make_cluster):
    check_sendfile_after_truncation(make_cluster(nodes=2, block_servers=3, managers=1), "pass")


@pytest.mark.xfail(reason="the agent cannot enter the bind mount of a file", raises=AssertionError,
                   strict=False)
def test_sendfile_from_a_file_volume_follows_a_remote_truncation_after_an_unmount(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    remote = cluster.mounts[1] / "file"
    remote.write_bytes(b"x" * 10000)
    with detach_mount_of_containers(cluster, ["file"]) as (program,):
        program.run_statements("descriptor = os.open(volume, os.O_RDONLY)")
        os.truncate(remote, 100)
        error = program.get_error("assert os.sendfile(os.memfd_create('copy'), descriptor, 0, 20000) == 100")
    assert error == 0


@pytest.mark.xfail(reason="the agent uses the container's mount during each command", raises=AssertionError,
                   strict=False)
def test_unused_bind_mount_of_a_container_is_not_busy_during_remote_renames(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    directories = [cluster.mounts[1] / name for name in ("old", "new")]
    volumes = [cluster.directory / name for name in ("first", "second")]
    for directory in (directories[0], *volumes):
        directory.mkdir()
    is_finished = threading.Event()

    def rename_directory():
        while not is_finished.is_set():
            directories[0].rename(directories[1])
            directories.reverse()

    command = f"mount --bind {{root}} {volumes[0]} && umount --lazy {{root}}"
    statement = ("import ctypes; libc = ctypes.CDLL(None, use_errno=True); "
                 f"descriptor = os.open(f'{{root}}/old', os.O_RDONLY); assert os.system(f'{command}') == 0")
    with detach_mount_of_program(cluster, statement, CONTAINER_PREFIX) as program, \
            ThreadPoolExecutor() as pool:
        renames = pool.submit(rename_directory)
        try:
            for _ in range(200):
                program.run_statements(f"assert os.system('mount --bind {volumes[0]} {volumes[1]}') == 0")
                error = program.get_error(f"if libc.umount(b'{volumes[0]}'): "
                                          "raise OSError(ctypes.get_errno(), 'umount')")
                if error != 0:
                    break
                volumes.reverse()
        finally:
            is_finished.set()
        renames.result()
    assert error == 0


@pytest.mark.xfail(reason="a skipped search could miss a new working directory", raises=AssertionError,
                   strict=False)
def test_appends_do_not_each_repeat_a_failed_search_for_the_mount(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    append_count = 100
    local, remote = cluster.get_paths("log")
    remote.write_bytes(b"x" * 100000)
    with open(local, "rb") as reader, open(local, "ab", buffering=0) as writer:
        subprocess.run(["umount", "--lazy", cluster.mounts[0]], check=True)
        os.truncate(remote, 100)
        for _ in range(append_count):
            writer.write(b"a")
        statistics = json.loads(os.getxattr(reader.fileno(), "system.gyrefs.statistics"))
    cluster.wait_for_exit("node-0")
    assert remote.read_bytes() == b"x" * 100 + b"a" * append_count
    # A search succeeds if the mount namespace of a concurrent test has a copy of the mount.
    assert 0 < statistics["agent_process_search_count"] < append_count / 2

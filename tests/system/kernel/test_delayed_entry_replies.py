"""Remote changes of a directory between the reply to a local call and its effect on the kernel's entry."""

import contextlib
import json
import os
import signal

import pytest
from delayed_processes import occupy_processor, run_delayed_process

ROUND_COUNT = 8


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, managers=1, block_servers=3)


def get_working_directory(process):
    return os.readlink(f"/proc/{process.pid}/cwd")


def wait_for_stop(process):
    assert os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_code == os.CLD_STOPPED


def enter_directory(parent, paths):
    os.chdir(parent)
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            os.chdir(path)
            break
    signal.raise_signal(signal.SIGSTOP)


def test_delayed_lookup_does_not_undo_a_remote_rename(cluster):
    local, remote = cluster.mounts

    def get_node_count():
        return json.loads(os.getxattr(local, "system.gyrefs.statistics"))["kernel_node_count"]

    (local / "source").mkdir()
    with occupy_processor() as processor:
        for index in range(ROUND_COUNT):
            source, target = f"source/{index}", f"target-{index}"
            (remote / source).mkdir()
            node_count = get_node_count()
            with run_delayed_process(processor, enter_directory, local / "source",
                                     [str(index), local / target]) as process:
                while (get_node_count() == node_count
                       and get_working_directory(process) != str(local / source)):
                    assert process.is_alive()
                (remote / source).rename(remote / target)
                wait_for_stop(process)
                assert get_working_directory(process) == str(local / target)


def rename_working_directory(source, target):
    os.chdir(source)
    os.rename(source, target)
    signal.raise_signal(signal.SIGSTOP)


def test_delayed_rename_does_not_undo_a_remote_rmdir(cluster):
    local, remote = cluster.mounts
    with occupy_processor() as processor:
        for _ in range(ROUND_COUNT):
            (local / "source").mkdir()
            with run_delayed_process(processor, rename_working_directory, local / "source",
                                     local / "target") as process:
                while not (remote / "target").exists():
                    assert process.is_alive()
                (remote / "target").rmdir()
                wait_for_stop(process)
                assert get_working_directory(process).endswith(" (deleted)")

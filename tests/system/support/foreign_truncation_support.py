"""Helpers that test_foreign_truncation.py shares with other test modules."""

import ctypes
import os

import pytest
from delayed_processes import occupy_processor, run_process
from harness import mount_in_pid_namespace, open_descriptor
from system_calls import submit_libaio


@pytest.fixture
def paths(make_cluster):
    """One file through a node in another PID namespace, and through an ordinary node."""
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, fuse_request_size="128KiB")
    with mount_in_pid_namespace(cluster, cluster.directory / "container") as mount:
        yield mount / "file", cluster.mounts[0] / "file"


def check_asynchronous_reads_during_attribute_changes(paths):
    """The kernel applies the size in the reply to futimens, even after a later raise."""
    local, remote = paths
    record = b"0123456789"
    buffer = ctypes.create_string_buffer(len(record))
    with (open_descriptor(remote, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as appender,
          open_descriptor(local, os.O_RDONLY) as reader, occupy_processor() as processor):

        def set_times_repeatedly():
            # With this policy, the woken thread does not preempt the busy loop.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            while True:
                os.utime(reader)

        with run_process(processor, set_times_repeatedly):
            for index in range(400):
                os.write(appender, record)
                assert submit_libaio(False, reader, buffer, len(record), index * len(record)) == len(record)

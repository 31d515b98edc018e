"""Open bugs of the kernel's cached size, and of the page READs that wait for it."""

import contextlib
import os
import time

import pytest
from delayed_processes import occupy_processor, run_delayed_process
from harness import mount_in_pid_namespace, open_descriptor, run_concurrently, wait_until
from known_issue_cache_support import SMALL_CLUSTER, is_successful
from page_readers import PageReader
from splice_barrier_support import run_spinner, splice_page

RACE_DURATION = 10


@pytest.mark.xfail(reason="a READ behind a splice barrier fails at operation_timeout", strict=False)
def test_mapping_outlasts_a_remote_append_beside_a_starved_process(make_cluster):
    cluster = make_cluster(nodes=2, operation_timeout="2s", **SMALL_CLUSTER)
    cluster.restart_without_tracing("node-0")
    local_path, remote_path = cluster.get_paths("file")
    remote_path.write_bytes(b"old")
    with (open_descriptor(local_path, os.O_RDONLY) as descriptor, PageReader(local_path) as reader,
          open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer):
        with (run_spinner(descriptor, "inherited") as pid,
              occupy_processor() as processor, occupy_processor(), occupy_processor()):
            os.sched_setaffinity(pid, {processor})
            os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
            assert reader.run("mapping", 0) == "old"
            is_successful(os.write, writer, b"x")
            reader.start("mapping", 0)
            reader.has_result(timeout=3)
        result = reader.get_result()
        # The calls that directly follow a timeout can inherit it.
        wait_until(lambda: is_successful(os.fstat, writer) and is_successful(os.fstat, descriptor))
    assert result == "old"


@pytest.mark.xfail(reason="the reply to a thread without an id can undo a raise", strict=False)
def test_splice_returns_no_zeros_during_attribute_changes_outside_the_pid_namespace(make_cluster):
    cluster = make_cluster(nodes=1, **SMALL_CLUSTER)
    remote_path = cluster.mounts[0] / "file"
    remote_path.write_bytes(b"x")
    zero_counts = []

    def set_times_repeatedly():
        while True:
            os.utime(reader)

    def append_bytes():
        deadline = time.monotonic() + RACE_DURATION
        while time.monotonic() < deadline and not zero_counts:
            os.write(appender, b"x")

    def count_zeros():
        with contextlib.suppress(OSError):
            if zero_count := splice_page(reader).count(0):
                zero_counts.append(zero_count)

    with (mount_in_pid_namespace(cluster, cluster.directory / "container") as mount,
          open_descriptor(mount / "file", os.O_RDONLY) as reader,
          open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as appender,
          occupy_processor() as processor, run_delayed_process(processor, set_times_repeatedly)):
        run_concurrently([append_bytes], background=[count_zeros])
    assert zero_counts == []

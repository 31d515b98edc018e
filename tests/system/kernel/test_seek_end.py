"""lseek(SEEK_END) returns the kernel's cached size, which the supervisor raises to its size marker."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

from harness import open_descriptor, wait_until
from process_control import run_to_device_call, stop_event_loop
from system_calls import get_cached_size


def test_daemon_stopped_before_its_reply_to_a_seek_exposes_no_size_marker(make_cluster):
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, lease_duration="3s")
    pid = cluster.pids["node-0"]
    with open_descriptor(cluster.mounts[0] / "file", os.O_RDONLY | os.O_CREAT) as descriptor:
        with ThreadPoolExecutor(1) as executor, stop_event_loop(pid):
            position = executor.submit(os.lseek, descriptor, 0, os.SEEK_END)
            run_to_device_call(pid, "writev")
            wait_until(lambda: get_cached_size(descriptor) > 0)
        if error := position.exception():
            assert error.errno == errno.EIO
        else:
            assert position.result() == 0
        assert os.lseek(descriptor, 0, os.SEEK_END) == 0

"""lseek(SEEK_END) returns the kernel's cached size, which the supervisor raises to its size marker."""

import errno
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import open_descriptor, wait_until
from process_control import run_to_device_call, start_blocked_call, stop_event_loop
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


def test_seek_that_waits_for_a_later_request_survives_a_pause(make_cluster):
    cluster = make_cluster(nodes=3, managers=1, block_servers=3, lease_duration="12s",
                           expulsion_timeout="60s")
    for name in ("first", "second"):
        (cluster.mounts[1] / name).write_bytes(bytes(1000))
    with (open_descriptor(cluster.mounts[0], os.O_RDONLY) as root,
          open_descriptor(cluster.mounts[0] / "first", os.O_RDONLY) as first,
          open_descriptor(cluster.mounts[0] / "second", os.O_RDONLY) as second,
          ThreadPoolExecutor(2) as executor):
        # This makes node-1 and node-2 the metanodes, and revokes the attributes that node-0 has cached.
        (cluster.mounts[1] / "first").chmod(0o600)
        (cluster.mounts[2] / "second").chmod(0o600)
        try:
            cluster.pause("node-1")
            position = start_blocked_call(executor, os.lseek, first, 0, os.SEEK_END)
            # The seek waits for a request only if that starts over a grace period of 2 s later.
            time.sleep(3)
            cluster.pause("node-2")
            start_blocked_call(executor, os.fstat, second)
            cluster.resume("node-1")
            wait_until(lambda: position.done() or "probe_wait_for_later_lock_holder" in json.loads(
                os.getxattr(root, "system.gyrefs.statistics")))
            cluster.pause("node-0")
            cluster.resume("node-2")
            wait_until(lambda: get_cached_size(first) > 1000)
        finally:
            cluster.resume("node-0", "node-1", "node-2")
        assert position.result() == 1000

"""Helpers that test_timeouts.py shares with other test modules."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import run_concurrently
from system_calls import open_on_failing_node

# CallTimer counts a wait of 1 s as a stall.
STALL_DURATION = 1.3
# A node that is paused until a call has timed out must not be expelled.
PAUSED_NODE_SETTINGS = {"nodes": 3, "operation_timeout": "2s", "lease_duration": "10s"}


def run_with_alternating_stalls(cluster, function):
    """Calls `function` while node-1 and node-2 are paused in turn, each for less than the timeout."""
    paused_names = ["node-1", "node-2"]

    def pause_other_metanode():
        time.sleep(STALL_DURATION)
        cluster.pause(paused_names[1])
        cluster.resume(paused_names[0])
        paused_names.reverse()

    def call_function():
        try:
            return function()
        except OSError as error:
            return error

    cluster.pause(paused_names[0])
    try:
        result, = run_concurrently([call_function], background=[pause_other_metanode])
    finally:
        cluster.resume(*paused_names)
    if isinstance(result, OSError):
        raise result


def check_timeout_of_splices_from_one_pipe(make_cluster):
    timeout_seconds, thread_count = 3, 4
    cluster = make_cluster(nodes=1, managers=1, block_servers=3, operation_timeout=f"{timeout_seconds}s",
                           lease_duration="60s")
    block_servers = [name for name in cluster.pids if name.startswith("block-server")]
    reader, writer = os.pipe()
    os.write(writer, bytes(thread_count))
    os.close(writer)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, reader)
        descriptors = [stack.enter_context(open_on_failing_node(cluster.mounts[0] / str(index)))
                       for index in range(thread_count)]
        executor = stack.enter_context(ThreadPoolExecutor(thread_count))
        cluster.pause(*block_servers)
        stack.callback(cluster.resume, *block_servers)
        calls = [executor.submit(os.splice, reader, descriptor, 1) for descriptor in descriptors]
        assert not wait(calls, (thread_count - 1) * timeout_seconds).not_done

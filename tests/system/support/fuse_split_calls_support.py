"""Helpers that test_fuse_split_calls.py shares with other test modules."""

import signal

from process_control import run_to_device_call, run_to_next_stop, stop_event_loop, use_realtime_priority


def pause_node_during_split_call(cluster, executor, transfer_data):
    """Pauses node-0 after its third reply to `transfer_data`, and returns the future of that call."""
    pid = cluster.pids["node-0"]
    with stop_event_loop(pid):
        call = executor.submit(transfer_data)
        # The first reply may be that to the check of security.capability.
        with use_realtime_priority(pid), use_realtime_priority(0):
            for _ in range(3):
                run_to_device_call(pid, "writev")
                run_to_next_stop(pid)
        assert not call.done()
        cluster.send_signal(signal.SIGSTOP, "node-0")
    return call


def stop_node_during_split_call(cluster, executor, transfer_data, signal_number):
    """Like pause_node_during_split_call, and then ends the node with `signal_number`."""
    call = pause_node_during_split_call(cluster, executor, transfer_data)
    if signal_number == signal.SIGTERM:
        cluster.send_signal(signal.SIGTERM, "node-0")
        cluster.resume("node-0")
        cluster.wait_for_exit("node-0")
    else:
        cluster.kill("node-0")
    return call

"""Helpers that test_aborted_calls.py shares with other test modules."""

import contextlib
import errno
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from fuse_split_calls_support import stop_node_during_split_call
from harness import MIB, open_descriptor
from system_calls import open_on_failing_node


def kill_with_supervisor(cluster, name):
    supervisor = cluster.find_supervisor(name)
    # The daemon must not start another supervisor.
    cluster.pause(name)
    os.kill(supervisor, signal.SIGKILL)
    cluster.kill(name)


def abort_change(cluster, change, abort):
    """Calls `change` on node-1 while its metanode node-0 is paused, and fails the call with `abort`.

    Returns False if the call has succeeded, because a slow node-0 had passed the role on.
    """
    with ThreadPoolExecutor(1) as executor:
        cluster.pause("node-0")
        try:
            result = executor.submit(change)
            time.sleep(1)
            abort()
            error = result.exception()
            assert error is None or error.errno in (errno.ECONNABORTED, errno.ENOTCONN)
            return error is not None
        finally:
            cluster.resume("node-0")


@contextlib.contextmanager
def abort_extension(cluster):
    """Kills node-1 while it extends "file" from 2 to 5 bytes, and yields a descriptor of node-2."""
    paths = cluster.get_paths("file")
    with (open_descriptor(paths[0]) as metanode_file, open_on_failing_node(paths[1]) as writer,
          open_descriptor(paths[2], os.O_RDONLY) as watcher):
        # Makes node-0 the metanode.
        os.fchmod(metanode_file, 0o600)
        os.write(writer, b"ab")
        # Without its delegation, the writer reports no size before the metanode has answered.
        os.fstat(watcher)
        abort_change(cluster, lambda: os.write(writer, b"cde"),
                     lambda: kill_with_supervisor(cluster, "node-1"))
        yield watcher


def kill_node_during_split_call(cluster, is_write):
    """Returns the data of a call of node-0 on "file", and the future of the bytes that it has transferred."""
    local, remote = cluster.get_paths("file")
    data = random.Random(1).randbytes(8 * MIB)
    remote.write_bytes(b"x" if is_write else data)
    with open_on_failing_node(local) as descriptor, ThreadPoolExecutor(1) as executor:
        os.pread(descriptor, 1, 0)
        os.pwrite(descriptor, data[:1], 0)

        def transfer_data():
            if is_write:
                return data[:os.pwrite(descriptor, data, 0)]
            return os.pread(descriptor, len(data), 0)

        call = stop_node_during_split_call(cluster, executor, transfer_data, signal.SIGKILL)
        wait([call])
    return data, call

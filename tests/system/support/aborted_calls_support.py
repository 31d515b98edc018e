"""Helpers that test_aborted_calls.py shares with other test modules."""

import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor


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

"""Helpers that test_directory_moves.py shares with other test modules."""

import errno
import functools
import os
import random
import time

from harness import run_concurrently


def get_cached_path(descriptor):
    """Like getcwd, this sends no request."""
    return os.readlink(f"/proc/self/fd/{descriptor}")


def verify_equal_renames_are_exclusive(local, remote):
    """Renames the entry "0" to "1" and back for 20 s, each time by three concurrent calls."""
    def rename_entry(root, source, target):
        time.sleep(random.uniform(0, 0.003) if root == local else 0)
        try:
            os.rename(root / source, root / target)
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.ESTALE)
            return error.errno
        return 0

    def rename_until_deadline():
        names = ["0", "1"]
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            calls = [functools.partial(rename_entry, root, *names) for root in (local, local, remote)]
            results = run_concurrently(calls)
            assert results.count(0) == 1 or (0 not in results and errno.ESTALE in results)
            if 0 in results:
                names.reverse()

    run_concurrently([rename_until_deadline],
                     background=[functools.partial(os.path.exists, local / name) for name in "01"])

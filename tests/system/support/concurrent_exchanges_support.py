"""Helpers that test_concurrent_exchanges.py shares with other test modules."""

import contextlib
import errno
import functools
import os
import random
import subprocess
import time

from harness import list_mount_points, open_descriptor, run_concurrently
from nested_mounts_support import mount_tmpfs
from system_calls import RENAME_EXCHANGE, rename_with_flags


def verify_mount_follows_exchanges(local, remote, names):
    """Both nodes exchange random pairs of the new directories `names`. "a" contains a mount on `local`."""
    paths = [local / name for name in names]

    def exchange_directories(root):
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline and len(list_mount_points(local)) == 2:
            try:
                rename_with_flags(*(root / name for name in random.sample(names, 2)), RENAME_EXCHANGE)
            except OSError as error:
                assert error.errno in (errno.ENOMEM, errno.ESTALE)

    with contextlib.ExitStack() as stack:
        for path in paths:
            path.mkdir(parents=True)
            stack.enter_context(open_descriptor(path, os.O_PATH))
        stack.enter_context(mount_tmpfs(local / "a/scratch"))
        stack.callback(subprocess.run, ["umount", *(path / "scratch" for path in paths)],
                       stderr=subprocess.DEVNULL)
        run_concurrently([functools.partial(exchange_directories, root) for root in (local, remote)],
                         background=[functools.partial(os.path.exists, path) for path in paths])
        assert len(list_mount_points(local)) == 2

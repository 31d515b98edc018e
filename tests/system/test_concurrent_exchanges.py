"""A nested mount stays attached while two nodes exchange its directory."""

import contextlib
import errno
import functools
import os
import random
import subprocess
import time

import pytest
from harness import list_mount_points, open_descriptor, run_concurrently
from system_calls import RENAME_EXCHANGE, rename_with_flags
from test_nested_mounts import mount_tmpfs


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


@pytest.mark.parametrize("names", [["a", "b", "c"], ["a", "b", "parent/c"]],
                         ids=["one_parent", "two_parents"])
def test_mount_follows_concurrent_local_and_remote_exchanges(make_cluster, names):
    verify_mount_follows_exchanges(*make_cluster(nodes=2).mounts, names)

"""Helpers that test_known_issues_cache.py shares with other test modules."""

import contextlib

SMALL_CLUSTER = {"managers": 1, "block_servers": 3}


def is_successful(function, *arguments):
    with contextlib.suppress(OSError):
        function(*arguments)
        return True
    return False

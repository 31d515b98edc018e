"""Helpers that test_known_issues_locks.py shares with other test modules."""

import contextlib

import pytest


def mark_known_issue(reason, strict=False):
    """`strict` is for a failure that depends on neither a race nor the version of the kernel."""
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=strict)


def is_successful(function, *arguments):
    with contextlib.suppress(OSError):
        function(*arguments)
        return True
    return False

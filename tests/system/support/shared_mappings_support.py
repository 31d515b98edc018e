"""Helpers for the tests of shared mappings."""

import pytest


def require_writable_mappings(cluster):
    """Returns `cluster`, or skips the test if the running kernel permits only read-only shared mappings."""
    if not cluster.has_kernel_feature("has_writable_mappings"):
        pytest.skip("the kernel has no writable shared mappings")
    return cluster

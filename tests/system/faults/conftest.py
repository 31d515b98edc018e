"""Runs each fault test with an expulsion at the end of a lease, and with the default expulsion_timeout."""

import pytest
from harness import INITIAL_SETTINGS


def pytest_generate_tests(metafunc):
    has_fixed_timeout = metafunc.definition.get_closest_marker("fixed_expulsion_timeout")
    if "make_cluster" in metafunc.fixturenames and not has_fixed_timeout:
        metafunc.parametrize("uses_default_timeout", [False, True], ids=["expulsion", "lapse"], indirect=True)


@pytest.fixture(autouse=True)
def uses_default_timeout(request, monkeypatch):
    if getattr(request, "param", False):
        monkeypatch.delitem(INITIAL_SETTINGS, "expulsion_timeout")

"""Helpers that test_command_input.py shares with other test modules."""

import pytest


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    cluster.down()
    return cluster

"""Helpers that test_wire_corruption.py shares with other test modules."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from corrupting_proxy import CorruptingProxy

REDIRECT_SOURCE = Path(__file__).parents[1] / "programs/redirect_connections.c"


@pytest.fixture
def proxy():
    with contextlib.closing(CorruptingProxy()) as proxy:
        yield proxy


@pytest.fixture
def cluster(proxy, make_cluster, tmp_path):
    """All connections of the daemons pass through `proxy`. Appends use a relay as soon as they can."""
    library_path = tmp_path / "redirect_connections.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, REDIRECT_SOURCE], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library_path))
        patch.setenv("PROXY_PORT", str(proxy.port))
        return make_cluster(nodes=3, block_servers=4, managers=2, disk_size="128MiB", data_cache_size=0,
                            append_relay_threshold=1, append_group_size=2)


def count_log_lines(cluster, text):
    return sum(log.count(text) for log in cluster.read_logs().values())

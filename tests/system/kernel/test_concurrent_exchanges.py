"""A nested mount stays attached while two nodes exchange its directory."""

import pytest
from concurrent_exchanges_support import verify_mount_follows_exchanges


@pytest.mark.parametrize("names", [["a", "b", "c"], ["a", "b", "parent/c"]],
                         ids=["one_parent", "two_parents"])
def test_mount_follows_concurrent_local_and_remote_exchanges(make_cluster, names):
    verify_mount_follows_exchanges(*make_cluster(nodes=2).mounts, names)

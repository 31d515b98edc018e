"""Calls for cached inodes whose metanode has left the cluster."""


def test_removals_do_not_each_call_a_departed_metanode(make_cluster):
    """Each such call fails only after a retry delay."""
    cluster = make_cluster(nodes=2, block_servers=3, managers=1)
    names = [str(index) for index in range(40)]
    for name in names:
        (cluster.mounts[1] / name).write_bytes(b"data")
    for name in names:
        assert (cluster.mounts[0] / name).read_bytes() == b"data"
    cluster.terminate("node-1")
    for name in names:
        (cluster.mounts[0] / name).unlink()
    # The first removals may precede the view that shows the departure.
    assert cluster.get_stats(0).get("probe_metanode_call_in_doubt", 0) < len(names)

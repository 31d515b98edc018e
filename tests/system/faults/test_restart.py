"""Unmounts and crashes in the middle of a checkpoint."""

import pytest
from harness import wait_until
from restart_support import CheckpointWriters

pytestmark = pytest.mark.sanitizer


@pytest.mark.parametrize("method", ["umount", "SIGTERM"])
def test_unmounting_the_metanode_causes_no_error(cluster, method):
    def get_batch_count(index):
        return cluster.get_stats(index)["metanode_batch_count"]

    (cluster.mounts[0] / "log").touch()
    (cluster.mounts[0] / "checkpoint").write_bytes(b"x")
    wait_until(lambda: any(map(get_batch_count, range(4))))
    metanode = max(range(4), key=get_batch_count)
    # The roles would leave a node that has never opened the files.
    for name in "log", "checkpoint":
        (cluster.mounts[metanode] / name).open("ab").close()
    writers = CheckpointWriters([mount for mount in cluster.mounts if mount != cluster.mounts[metanode]])

    def stop_metanode():
        wait_until(lambda: get_batch_count(metanode) > 1)
        if method == "umount":
            cluster.unmount(metanode)
        else:
            cluster.terminate(f"node-{metanode}")
        writers.wait_for_steps(30)

    assert writers.run_during(stop_metanode) == [None] * 3
    cluster.start(f"node-{metanode}")
    writers.verify_steps(cluster.mounts[metanode])


def test_acknowledged_writes_survive_the_death_of_every_process(make_cluster):
    cluster = make_cluster(lease_duration="4s")
    finished_runs = []
    for run_index in range(2):
        directories = cluster.get_paths(f"run-{run_index}")
        directories[0].mkdir()
        writers = CheckpointWriters(directories)
        assert all(isinstance(error, OSError) for error in writers.run_during(cluster.kill_all))
        cluster.up()
        finished_runs.append(writers)
        for finished_run in finished_runs:
            finished_run.verify_steps(finished_run.mounts[run_index])

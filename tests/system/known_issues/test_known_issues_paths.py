"""Open bugs of the timeouts of paths. kernel/test_call_boundaries.py has the parts that are fixed."""

import contextlib
import time

import timeouts_support
from known_issue_support import mark_known_issue
from timeouts_support import PAUSED_NODE_SETTINGS, run_with_alternating_stalls


@mark_known_issue("the call fails, but later than twice an operation_timeout of 2 s")
def test_short_stalls_of_a_path_with_parent_components_share_its_timeout(make_cluster, monkeypatch):
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    monkeypatch.setattr(timeouts_support, "STALL_DURATION", 0.6)
    path = root = cluster.mounts[0]
    for index in range(12):
        (root / str(index)).mkdir()
        (cluster.mounts[1 + index % 2] / str(index)).chmod(0o750)
        path = path / str(index) / ".."
    start_time = time.monotonic()
    with contextlib.suppress(OSError):
        run_with_alternating_stalls(cluster, path.stat)
    # The timeout is 2 s.
    assert time.monotonic() - start_time < 4


@mark_known_issue("in some runs, a call of the loop still fails")
def test_each_stalled_call_of_a_loop_has_its_own_timeout(make_cluster):
    cluster = make_cluster(**PAUSED_NODE_SETTINGS)
    names = [str(index) for index in range(8)]
    for index, name in enumerate(names):
        (cluster.mounts[0] / name).mkdir()
        (cluster.mounts[1 + index % 2] / name).chmod(0o750)
    found_names = []

    def stat_directories():
        for name in names:
            with contextlib.suppress(OSError):
                (cluster.mounts[0] / name).stat()
                found_names.append(name)

    run_with_alternating_stalls(cluster, stat_directories)
    assert found_names == names

# A refused repair gets a lapsed node expelled

An independent operator test, model-labelled, found it.

## How it showed

One of three mount daemons is paused for 12 s. After 10 s, `gyrefs fsck --repair` is started, although the nodes are mounted. It refuses after 24 s. Meanwhile the node cannot resume, so it is
expelled 30 s after its last renewal, and its open file gives EIO. Beside a plain `gyrefs fsck`, it resumes at once.

## Cause

The repair joins under its reserved name before it looks for mounted nodes, and `Checker::wait_until_quiet` then waits three base periods for them to leave. While that member is active, the leader
delays the join of every node, including one that would end a lapse. The lapse clock continues.

## Fix

The leader admits a node beside a repair if the view still has an active or lapsed member of its session. The repair changes nothing until no such member is left, and none can appear afterwards.
The commit checks that again, because the lapse may end while the join is queued. To refuse before the join would have left the same delay for a node that lapses later.

It costs nothing. `LapseTest.NodeResumesBesideARepairThatWaitsForTheNodes` fails without the guard `resumption_beside_repair`, and `test_lapsed_node_resumes_beside_a_refused_repair` was the expected failure.

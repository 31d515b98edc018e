# A refused repair gets a lapsed node expelled (open)

An independent operator test, model-labelled, found it.

## How it showed

One of three mount daemons is paused for 12 s. After 10 s, `gyrefs fsck --repair` is started, although the nodes are mounted. It refuses after 24 s. Meanwhile the node cannot resume, so it is
expelled 30 s after its last renewal, and its open file gives EIO. Beside a plain `gyrefs fsck`, it resumes at once.

## Cause, from reading

The repair joins under its reserved name before it looks for mounted nodes, and `Checker::wait_until_quiet` then waits three base periods for them to leave. While that member is active, the leader
delays the join of every node, including one that would end a lapse. The lapse clock continues.

## Suggested fix

Unless the repair has found a loss, let it wait for the nodes, and refuse, before it joins. Alternatively, admit resumptions until the repair has seen no other node.

Test: `test_lapsed_node_resumes_beside_a_refused_repair`, an expected failure.

# The background raise of the cached size blocks disjoint writes

Found by an independent test of the fix, model-labelled.

An overwrite from outside the daemon's PID namespace waited for a token of a node that was paused for 2.5 s. A third node extended the file.
A local overwrite of a disjoint range then waited for 2.2 to 2.8 s, in 5 of 5 attempts. Without the extension, it took at most 0.02 s. No data was wrong.

**Cause:** `run_deferred_raises` made the agent wait for the exclusive inode lock, which the stalled WRITE holds shared. Later writes queued behind the agent.

**Regression:** of `dc3c844`, the fix of [refused overwrites](untraceable-overwrite-refused.md). Before it, the overwrite took at most 0.07 s. No released binary was run.

**Fix:** the agent takes the lock only to prove that no append is in progress. A pending WRITE below the locked size proves the same: it is no append, and an append would exclude it.
So the daemon then raises the locked size at once, without the agent. After a refresh has lowered the cached size it still uses the agent, because a failed write may then truncate under the shared lock.

The first idea was to defer the agent while a WRITE is stalled. It was not built: it needs a timer, and more calls would precede the agent and get EINTR.

**Cost:** none. An overwrite that gets the lock just before the agent, and then stalls, still delays later writes, as any `fsync` or extending write would.

`test_disjoint_overwrite_does_not_wait_for_a_paused_node_after_a_remote_extension` fails without the fix. It asserts that the overwrite returns while the other node is still paused.
Its first version opened the file with `O_RDWR` on every node, and the extension itself then waited for the paused node.

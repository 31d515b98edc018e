# The background raise of the cached size blocks disjoint writes

Found by an independent test of the fix, model-labelled. The bug is open.

An overwrite from outside the daemon's PID namespace waited for a token of a node that was paused for 2.5 s. A third node extended the file.
A local overwrite of a disjoint range then waited for 2.2 to 2.8 s, in 5 of 5 attempts. Without the extension, it took at most 0.02 s. No data was wrong.

**Cause, by reading:** `run_deferred_raises` makes the agent wait for the exclusive inode lock, which the stalled WRITE holds shared. Later writes queue behind the agent.

**Regression:** of `dc3c844`, the fix of [refused overwrites](bug-untraceable-overwrite-refused.md). Before it, the overwrite took at most 0.07 s. No released binary was run.

No fix was attempted, for lack of time. **Left to try:** defer the agent's command while a WRITE of the inode is stalled. More calls could then precede the agent and get EINTR.

`test_disjoint_overwrite_does_not_wait_for_a_paused_node_after_a_remote_extension` is the expected failure. It asserts that the overwrite returns while the other node is still paused.
Its first version opened the file with `O_RDWR` on every node, and the extension itself then waited for the paused node.

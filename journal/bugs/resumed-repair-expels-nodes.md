# A suspended repair expels the nodes of a repaired cluster (open)

Found by an independent operator test, model-labelled. After a loss beyond the fault tolerance, `fsck --repair` was stopped with SIGSTOP. A second repair finished, a node mounted, and `status` was healthy.

After SIGCONT, a write through an open descriptor of that node gave EIO. If the first repair was killed, the write succeeded.

## Cause

This is from reading the code. `watch_replica_sets` never clears `has_found_loss`, so it expels each node that it sees until the command ends.

## Suggested fix

No fix was tried. End the repair once its own member has lapsed, or expel nodes only while the survey shows a loss.

## Test

`test_resumed_repair_expels_no_node_of_a_repaired_cluster` is an expected failure.

# A repair waits for an unmount without naming the node

Found by an independent test of the operator's tools, model-labelled. Every replica of some metadata was damaged, the leader ran, and a node was still mounted.
`gyrefs fsck --repair` had not ended after 70 s and 90 s in two runs, and printed only "no answer from a cluster manager". caab361 does the same.
That message suggests a restart of the manager, which triggers [a merge while the node is mounted](repair-merges-beside-mounted-node.md).

Cause, by reading: `watch_replica_sets` skips the merge without a message if `is_any_node_mounted` is true. The checker's EBUSY follows a join, which cannot commit.

`watch_replica_sets` now fails with the checker's error, after the checker's timeout of three base periods. An immediate error was rejected, because the lease of a dead node may be about to end.

Test: `test_repair_of_damaged_replicas_names_the_mounted_node`, which timed out after 90 s without the fix.

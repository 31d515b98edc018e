# A start with zeroed disks in place of the region table's replicas frees all data

Found by an independent operations test of 2e09b61, model-labelled. `caab361` has it too. Partly fixed.

## Symptom

With six disks and `fault_tolerance = 1`, three block servers ran on zeroed disks for 10 s, without a mount. After the original disks were put back, 9 of 10 files gave EIO.

## Cause

The leader found no region table, and created an empty one. Its reconciliation trimmed every shard on the other disks.

## Fix

If the table is absent and its replica set has a loss count, the leader logs an error, and waits until a node joins. Meanwhile `status` shows no usage, and commands that need the table wait.
Test: `SwappedDiskTest.FileDataSurvivesAStartWithoutTheReplicasOfTheRegionTable`, which fails without the fix.

## Open

[A later fix](bug-lost-region-table-trims-intact-shards.md) addresses the cases `mounted` and `other_disks`. Before it, these were the cases of the expected failure `test_files_survive_a_start_with_swapped_disks`.

- With the fix, all files were intact in 52 of 54 runs of the case `no_logs`. In the other two, the table survived, but its regions had rows that could not be recovered after the
  disks were back, and the repair made that final. The cause is not known, for lack of time.
- A mount, or a command that joins as a node, during the swap still frees the data (case `mounted`). A wait for `fsck --repair` was tried. It failed two seeds of `RandomDamageTest`, which
  uses the file system before the repair. Left to try: defer the trims until a repair, and recover the records from the shards.
- If a node was not yet recovered, and its log is on the swapped disks, its open regions are lost (case `node_log`). By reading, the log is sealed as empty during the swap, and
  looks intact afterwards. A first version of the test did not wait for that recovery after the unmount, and lost all files in 15 of 42 runs. Left to try: store the damage in the seal.
- With the disks 1, 2 and 3, the recovery of a manager does not end after the disks are back, and nothing mounts (case `other_disks`). They hold the cluster record. The original one
  returns without a loss count, and the other block servers refuse its incarnations, which the restored record had fenced. The wait does not change that.
  No other fix was tried, for lack of time. Left to try: restore the record whenever a block server reports a fence epoch above that of the view.

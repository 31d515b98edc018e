# A lost or outdated region table frees the shards on intact disks

Found by an independent operations test, model-labelled. `caab361` has it too. This continues [the first fix](bug-swapped-disks-trim-all-data.md).

## Symptom

1. After the three disks of the table's root block were destroyed, 24 of 24 files on the other three gave EIO.
2. After the disks of the cluster record were swapped for zeroed ones and put back, recovery or `fsck --repair` stalled.

## Cause

1. An absent root block meant a new file system. No record was recovered, and the reconciliation trimmed every shard.
2. The other disks had stored the fence table of the restored record. The original record returned with a lower epoch, and its incarnations were fenced.

## Fix

1. An absent root block of the table counts as malformed if its replica set has a loss count, so the salvage recovers the records. A new cluster has no loss count.
   While the damage report names the table, a log or the record, the reconciliation waits for a repair. While it names the table, background rebalancing waits too.
2. A block server that has caught up reports its stored fence epoch. If that exceeds the view's epoch, the leader ends its term and restores the record.

Tests: `SwappedDiskTest`. Three of its four new tests were seen to fail without the fix. The fourth checks that a repair frees the space. No test covers the wait of rebalancing.

## Cost

One field in `RenewDiskLeaseRequest`. Until the repair, unknown shards occupy space that `df` counts as free, so writes that need it stall or fail.

## Failed attempts

Deferring compaction failed `WideRecordRecoveryTest`, because the compactor restores the parity of recovered regions. That part was reverted.

The first version deferred the reconciliation only for a damaged table. With the record's disks swapped, 4 of 10 files were still lost, probably because the table lacked the changes
in the leader's lost log. With the wider condition, all files were intact in 4 of 4 runs. The first version ran only once, so chance is not ruled out.

## Open

In `test_files_survive_a_start_with_swapped_disks`:

- `node_log` still fails in 4 of 4 runs with the deferred reconciliation. By reading, recovery replays and retires the logs of a dead node during the swap, while those logs or their objects are absent.
  Left to try: store the damage in the seal, and keep such logs until a repair.
- The other three cases passed in 4 of 4 runs each. They stay expected failures, because the earlier loss in 2 of 54 runs of `no_logs` is not explained.

By reading, and not reproduced: a rebuild, a drain, or a compaction still trims its source shards before a repair.
An outdated table that causes no damage report is still reconciled at once. A record that a salvage could not recover is not recovered again when its disks return.

# A lost or outdated region table frees the shards on intact disks

Found by an independent operations test, model-labelled. `caab361` has it too. This continues [the first fix](swapped-disks-trim-all-data.md).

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

## An outdated table without a damage report

This was suspected from reading, and then reproduced in the simulator. The three disks of the table started on older snapshots. Their replica set was consistent,
so nothing was reported, and the reconciliation trimmed the newer shards on the other disks. The files were lost although the current disks were put back.

A shard is allocated only after its record is durable. So a shard of an earlier leader with an id from `next_region` on proves that the table is outdated. The reconciler
now lists that range first, and records damage, which defers the trims until a repair. The salvage raises `next_region` to the leader's first id, so the
remaining shards do not cause a second report after the repair. Cost: at most one more listing for each reconciliation.

A table that lacks only moves, and no new region, was not detected by that. In the simulator, three `data_only` disks were removed after the snapshots. After the swap and its reversal, the repair reported shards
with a wrong checksum or identity on their new disks. With snapshots from after the removal, it reported nothing. No file was lost, also with six removed disks.
[Disk stamps](../disk-stamps.md) now keep those disks from starting. Test: `ShardsSurviveAStartWithARegionTableThatLacksOnlyMoves`.

Test: `FilesSurviveAStartWithAnOutdatedRegionTable`, which fails without the fix.

## Open

Both were reproduced in the simulator, and pass without their trigger.

- A compaction before the repair trims the shards that the original table refers to. Deferring compaction has failed, see above. Deferring only its trims was not tried:
  the ledger counts trimmed sectors as free, so each copy would take space that `df` still shows. Test: `FilesSurviveACompactionDuringTheSwap`.
- A salvage while more than `f` failure groups are down leaves records lost, and the repair then frees their shards although the disks are back.
  No fix was tried. A salvage that waits for the disks would stall the cluster if they are destroyed. Left to try: recover the records of unknown shards again before
  the repair reconciles the disks. Test: `RecordsAreRecoveredWhenTheDisksOfTheirShardsReturn`.

The loss of a dead node's changes is in [the first journal file](swapped-disks-trim-all-data.md#open).

`61b0a29e` closed both: a blank disk [counts as down](../disk-admission.md), and the salvage waits for the disks unless a repair gives them up.

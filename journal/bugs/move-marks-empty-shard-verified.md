# A move stored an empty shard as verified

Found by an independent storage test, model-labelled.

## Symptom

Seven disks with `fault_tolerance = 1`. One disk came back empty, and `disk remove` drained it while a second block server was stopped. After that server's
return `status` was healthy, but the moved shards had no valid sector. The next single failure lost 10 or 11 of 15 synced files, in 3 of 3 runs.

## Cause

A move retains the rows that it cannot reconstruct only if its source is unreachable. With a source that answers, it reasoned that the target has all that
the source had. That is true, but the source was unverified, and the target got the current boot id of its disk. The stopped disk's shards were confirmed,
so its return verified nothing. Drains, rebuilds of a disk that is up, and rebalancing share this code.

We then read every path that stores a shard as verified:

| Path | Finding |
|---|---|
| A move from an unreachable source | A failed repair of *another* shard in the same step skipped the retention, but did not fail the move. The source was trimmed, and the row lost. A concurrent free of a row is enough to fail that write. Reproduced in the simulator. |
| Verification of a restarted disk | It skips lost and retained rows, because their end requests another verification. A request during the job was overwritten by the job's result. From reading; not reproduced. |
| Scrub | It marks nothing as verified. But a row that needed a stopped disk was forgotten, so `status` was healthy after that disk's return. Reproduced in the simulator. |
| Widening, compaction, narrowing | Correct: they decode every live byte, or fail. |
| `ShardConfirmer` | Correct: it changes only a shard that has the current boot id. |

## Fix

A move with an unrecovered row that it does not retain stores its new shard as unverified, in the same transaction. Only a failure of the moved shard
skips the retention. A verification is discarded if another one was requested meanwhile. A scrub makes the shards of a region with such a row unverified.

Failing the move was the other option. It was not built, because one lost row would then keep a disk from being removed.

## Cost

A moved shard with a lost row is read once more. While the needed disk stays down, each pass of the scheduler verifies the region again.

## Existing damage

The rows of the empty shards are allocated, so `gyrefs scrub` rebuilds them if all block servers run. On disks that `caab361` had damaged in this way, one scrub
repaired 1,419 sectors, a second one none, and the next failure lost nothing.

## Tests

`UnreadableRowTest`: `IncompleteMovedShardStaysInTheBacklogUntilItIsRebuilt`, `RowIsRetainedAlthoughTheRepairOfAnotherShardFails` and
`RowThatAScrubCannotRepairIsRebuiltWhenTheDiskReturns` fail without the fix. `ScrubRebuildsAVerifiedShardWithoutValidSectors` covers the repair.

# A rollback is not reported after the only current replica has moved

Found by an independent storage test, model-labelled. A restored disk and an outdated one served old files. A disk was added, and took the replica of the absent current disk.
When that disk returned, `status` reported nothing.

Only the returning replica has the boot record that proves the rollback. It dropped that record when it got the new disk table, which raced with its first comparison.
The first version of the test won that race in 2 of 2 runs, so the test now stops the restored disk until the table has arrived.

## Fix

A replica keeps its peer records through every change of its role. A dropped one sends them to the members until each has answered or has been moved away, and then clears them.
We had expected to need a new request, but the ordinary comparison carries the records. The cluster id stays with them, so a disk of another cluster proves nothing.

The first version did not split a dropped replica. It missed the rollback in 9 of 40 simulated runs: the set split after the return, and the restored disk gave away the only part that had the records.

Cost: one comparison with each peer after a move, repeated every 2 s while that peer is down. The disk format is unchanged.

Tests: `test_rollback_is_reported_after_the_current_replica_has_moved` and `MovedRollbackTest`.

## Moves of the restored disk

If all replicas of the *restored* disk moved before the records arrived, as in `gyrefs disk remove`, its boot history was gone, and a record proves nothing without it.
We first thought that a successor cannot inherit that history, because each further move would add another one to a state that is stored without a reservation of space. A later review found a bound.

| Part | Fix |
|---|---|
| State | A successor stores one history: that of the earlier replica of its slot with the highest `last_timeout_time`, and none if that is 0. Only such a history can prove a loss. |
| Transfer | The learner compares with the source beside its copy, because the copy and the catch-up can both end without the source. |
| Delivery | A dropped replica also sends the records of earlier terms. A member keeps such a record until the successor has reported the loss. |
| False reports | The copy can be older than a record. But a report needs a record with a lower `last_timeout_time`, which never falls in the life of a disk, so that record is older than the copy, and the ordinary check applies. A rebuild can reset the time, so the record must be of the same rebuild, and the copy from a complete source. A restore after the move resets it too, and [causes a false report](false-loss-report-after-restore-of-moved-disk.md). |

1,400 simulator seeds, 353 of them with a catch-up by the timeout and 1,017 with moves, reported no loss.

Cost: one more comparison for each move, and up to 16 more records in the state of a replica. A dropped replica now also calls the successors of its peers until they answer.

Tests: `RollbackOfARemovedDiskIsReported`, which was the expected failure, `RollbackIsReportedAfterTwoMoves`, `MovesAfterAStartWithoutOneDiskReportNoLoss` and `PredecessorHistoryTest`.

## What remains

A restored disk that fails before its move takes its history with it. The expected failure is `RollbackOfADiskThatFailsBeforeItsMoveIsReported`.
A rollback is also missed if a later start of the successor without a peer replaces the history in a further move.

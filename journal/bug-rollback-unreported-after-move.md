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

## What remains

If all replicas of the *restored* disk move before the records arrive, as in `gyrefs disk remove`, its boot history is gone, and a record proves nothing without it.
The successor cannot simply inherit that history: it is a different disk with its own boots, and each further move would add another history to a state that is stored without a reservation of space.
That was not built. The expected failure is `RollbackOfARemovedDiskIsReported`.

## A design that was not tried

A later review found a bound for that state, so a fix seems possible. It was neither built nor tested, for lack of time.

| Part | Design |
|---|---|
| State | A successor stores one history: that of the earlier replica of its slot with the highest `last_timeout_time`, and none if that is 0. Only such a history can prove a loss. |
| Transfer | The learner compares with the source beside its copy. Today the copy and the catch-up can both end without the source. |
| Delivery | A dropped replica also sends the records of earlier terms. A member keeps such a record until the successor has reported the loss. |
| False reports | The copy can be older than a record. It must come from a complete source, and ignore the records of a later rebuild. |

A restored disk that fails before its move would still take its history with it.

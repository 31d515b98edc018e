# A rollback is not reported after the only current replica has moved (open)

Found by an independent storage test, model-labelled. A restored disk and an outdated one served old files. A disk was added, and took the replica of the absent current disk.
When that disk returned, `status` reported nothing.

Only the returning replica has the boot record that proves the rollback. It drops that record when it gets the new disk table, which races with its first comparison.
The first version of the test won that race in 2 of 2 runs, so the test now stops the restored disk until the table has arrived.

No fix was tried, for lack of time. A dropped replica would have to keep its peer records and send them to the members of every set that has split from its own, which needs a new request.

Test: `test_rollback_is_reported_after_the_current_replica_has_moved`.

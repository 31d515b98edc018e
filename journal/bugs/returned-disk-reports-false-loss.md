# One rolled-back disk caused a false report of lost metadata

Found by an independent storage test, model-labelled, as a regression of the [boot records](rollback-with-late-start.md). A disk had once ended a catch-up by
the timeout. Later it was replaced by a zeroed one, and then used again. All files were intact, but `status` reported `metadata may be lost`.

A rolled-back replica reports a loss if its `last_timeout_time` exceeds the one in a peer's record. The zeroed disk started from 0, and the peers stored that.
So a timeout from before the replacement counted as one after the rollback.

Now a peer never lowers the stored time, and an incomplete replica adopts it, so that it also reaches peers that are replaced later. Giving an incomplete replica
the current time was rejected without a trial: a returning peer that alone knew the last boot of the previous disk would cause another false report.

Cost: none.

Test: `RollbackTest.RollbackToAStateBeforeAZeroedDiskIsNoFork`.

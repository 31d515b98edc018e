# One user at the inode limit makes each snapshot stall all writers

Found in release 0.5.0 by an independent test of the features, model-labelled.

A job at its inode limit kept trying to create files, and appended to its log on three nodes. `snapshot create` took 10 to 13 s for five attempts, and stalled another user's writes for 8.6 s in total. Three of seven concurrent commands failed.

## Cause

A write takes quota credit and then a pass of the snapshot gate. A creation takes them in the opposite order. So the gate waits for the creation, the creation for a poll, the poll for the write's credit, and the write for the gate. Only `kSettlementTimeout` ends the cycle.

## Fix

A poll stops waiting for the calls that use credit once the member's gate is closed. It still flushes, and reports their credit as held, as it does after its timeout. That removes the only edge of the cycle that no result needs.

One order for all callers was rejected unbuilt. A write that takes its pass first holds it during its payload. A creation gets its credit at the metanode, so releasing its pass takes a refusal, a second request that waits for the credit,
and a third: two more round trips for each refill of a share.

A `chown` takes inode credit before its pass. If the gate stops it while a creation needs that same last inode, the attempt still times out, and the next one runs.

## Test

`QuotaTest.UserAtTheInodeLimitFailsNoAttemptOfASnapshot`

# ENOSPC if the leader dies while a replacement catches up

An independent storage test, model-labelled, found this regression in 6 of 6 runs: with 85% of `df` free, 17 or 18 of 40 small writes got ENOSPC.

## Cause

Without a leader nobody grants page quota, and since aff70bc a replacement then keeps its log at 47 to 50 units, which is nearly full.
Calls fail after a grace period of 2 s, and a failover with a second disk down takes 6 s.

## Fix

`PageArea` records whether the leader has refused its last request. Until then, a nearly full log that needs quota keeps reporting `free_page_bytes`,
and clients treat it as congested, so they wait. The protocol needs no new field.

Rejected without a trial: a longer grace period breaks the 3 s for a real ENOSPC, and a larger quota without a grant takes [the sectors of the shards](full-upgraded-disk-never-rebuilt.md).

Cost: those calls stall until the new leader serves. `df` still shows no free space meanwhile.

Test: `WriteWaitsForThePageQuotaOfAReplacement`, which gets ENOSPC without the fix.

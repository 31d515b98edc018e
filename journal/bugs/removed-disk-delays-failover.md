# A removed disk delays every later failover by 4.3 s

Found by an independent test of 2e09b61, model-labelled. `caab361` has it too.

Each term assumed a fresh lease for every entry of the disk table. A removed block server never acknowledges a fence, so the fencing of the previous leader waited for that lease.

A term now assumes no lease for a removed disk that the record shows as down, in a long outage. Failovers still wait until one term has lasted for 23 s after the removal, because the lease may be recent.

Test: `DiskTableTest.RemovedDiskDoesNotDelayTheFencingOfALeader`, which fails without the fix.

## Open

The remaining wait is the expected failure `DiskTableTest.RecentlyRemovedDiskDoesNotDelayTheFencingOfALeader`. A fix was not attempted, because it changes when a fence counts as complete.
Left to try: the record stores that the lease of a removed disk has ended.

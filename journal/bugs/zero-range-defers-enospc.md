# A loop of `FALLOC_FL_ZERO_RANGE` deferred every ENOSPC

Known from a model-labelled review of that call. While another process kept calling it, a `fallocate` of 100 times the free space got its ENOSPC after 32 s.

## Cause

Such a call reserves the space of the data that it erases, and frees as much afterwards. The leader repeated each reclamation during which it had granted such a reservation, whatever its size.

## Fix

It repeats the reclamation only if the final balance and the reservations of that time together cover the request. That costs nothing.

Test: `ContinuousReplacementTest.SizeAboveTheFreeSpaceIsRefusedAtOnce`, which fails without the guard `replacement_bound`.

## Open

The sum includes the reservations whose space is free again, so a request that exceeds the free space by less than that sum still waits. The leader sees the frees of the erased extents, but not to which reservation they belong.
An exact bound needs each member to report the bytes that it has yet to free. Expected failure: `SizeSlightlyAboveTheFreeSpaceIsRefusedAtOnce`.

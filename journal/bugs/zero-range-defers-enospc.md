# A loop of `FALLOC_FL_ZERO_RANGE` defers every ENOSPC (open)

Known from a model-labelled review of that call. While another process kept calling it, a `fallocate` of 100 times the free space got its ENOSPC after 32 s.

## Cause

Such a call reserves the space of the data that it erases, and frees as much afterwards. The leader repeated each reclamation during which it had granted such a reservation, whatever its size.

## A fix that was undone

`5c25d543` repeated the reclamation only if the final balance and the reservations of that time together covered the request ([patch](../patches/bounded-replacements.patch), on `becc8b62`). That gave false ENOSPC:
`test_repeated_zero_ranges_cause_no_enospc_on_another_node` failed in one of three full runs, and then in 9 of 48 runs by itself, against 0 of 64 without the change. Probably the sum misses the reservations from before the reclamation.
An exact bound needs each member to report the bytes that it has yet to free.

Expected failure: `ContinuousReplacementTest.SizeAboveTheFreeSpaceIsRefusedAtOnce`.

# A large ZERO_RANGE was two changes

The known remainder of [two](zero-range-reserves-beyond-truncation.md) [fixes](sigbus-during-hole-punch.md), found by model-labelled reviews. A hole punch during
`FALLOC_FL_ZERO_RANGE` of 2 MiB left its hole reserved, and a mapping of the first page got SIGBUS. By reading, the call could also fail with ENOSPC after it had erased the data.

## Cause

The call erased the data under one pin, and reserved its space under a second one, because the space may exist only after the erasure.

## Fix

The ledger now grants the space of the data in advance, as an overdraft. The call counts under a pin, reserves without one, and then counts again, erases and assigns under one pin.
If the range needs more by then, it starts again. Holes still need the balance.

[Reserving first](fallocate-steps.md#a-regression) had once given other nodes a false ENOSPC. Now a node answers a reclamation only after such calls, and the leader already
retries for a late member. Preallocated holes keep their reservation, so they are not counted twice.

| Option, rejected by reasoning | Why not |
|---|---|
| Turn the extents into a reservation in the metanode's transaction | The ledger is on the leader, so that needs a commit on two nodes. |
| Leave the new reservation out of the balance until the erasure | Another writer could take the freed extents before it counts. |
| Limit the overdraft to one call | Two calls share a reclamation, so the second would get ENOSPC. |

## Two regressions

An independent test of this fix, model-labelled, got ENOSPC in 12 of 292 calls of `fallocate` beside three nodes that kept zeroing. A node can answer a
reclamation just before it gets its second reservation. The leader now counts those grants, and does not declare the file system full if one fell within its rounds.
Counting every recent free was rejected, since a `fallocate` that cannot fit would then wait beside any overwriter.

The zeroing call itself got ENOSPC once in CI. By reading, it asked for its overdraft only in the last attempt, which met another call's committed reservation before
that call's old data was freed. Now every attempt may overdraw, and a refusal starts a reclamation. That failure was not reproduced.

Test: `test_repeated_zero_ranges_cause_no_enospc_on_another_node`.

A further independent test, model-labelled, showed the cost: beside continuous zeroing, a true ENOSPC took up to 32 s, even for 1 TiB on 100 MiB. One attempt waited only
if the final balance and the bytes of those grants covered the request. That refused 1 TiB at once, but one of three runs of the two races in `test_zero_range_without_space.py`
then failed, and its output was not kept. So it was undone. An exact count of the bytes that are reserved twice is left to try. The regression stays, because the false
ENOSPC was worse. Its expected failure is in `ContinuousReplacementTest`.

## Cost

`df` is lower by the erased data during the call, where it was higher. While the balance is negative, other writers wait, and no disk gets a larger page quota.
Each attempt reads the allocation of its range. We did not measure the time.

## Tests

`test_hole_punch_after_the_erasure_of_a_large_zero_range_leaves_no_reservation` and the `large_zero_range` case of `test_mapped_file_changes.py` fail without the fix.
The two races in `test_zero_range_without_space.py` guard the overdraft. They passed before too, so the ENOSPC was never reproduced.

# A large ZERO_RANGE reserved space beyond a truncation

A known limit of [the steps of `fallocate`](fallocate-steps.md), found by a model-labelled review. If another node truncated the file to 0 during
`FALLOC_FL_ZERO_RANGE` of 2 MiB, the file had the size 0 and 4,096 blocks.

## Cause

The call erases the data and raises the size under one pin, and reserves the holes of the whole range under a later one. A truncation between the two
made the whole range a hole.

## Fix

Unless the call has `FALLOC_FL_KEEP_SIZE`, the last step reads the size under its pin, and reserves nothing beyond it. With that flag, the reservation is also the result of a call after the truncation.
It costs one request to the metanode for each attempt of that step.

| Option, rejected by reasoning | Why not |
|---|---|
| Keep the pin while the space is reserved | A revoke would wait for space (I6). |
| Reserve the space of the data before the erasure | Takes it twice, which gave other calls a false ENOSPC. |
| Skip the last step if the generation has changed | `utimes` changes it too, and a partial truncation must keep the rest reserved. |

## What remains

A hole punch between the two steps, or a truncation and an extension, leaves reserved space in a hole below the size. Only `st_blocks` and `df` show it. A plain race did not reach that
window in 40 rounds, so `test_hole_punch_after_the_erasure_of_a_large_zero_range_leaves_no_reservation` pauses a watcher. An exact fix would turn the erased extents into a
reservation within the transaction of the metanode. That would also end the ENOSPC after the erasure. It needs a new operation of the space ledger, and was not built. [An overdraft](large-zero-range-not-atomic.md) fixed both later.

**Test:** `test_truncation_during_a_large_zero_range_leaves_no_reservation`.

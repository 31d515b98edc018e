# ZERO_RANGE erased data and then failed on a full file system

Found by an independent test of the space ledger, model-labelled. After writes had filled the file system, `FALLOC_FL_ZERO_RANGE` of a preallocated file with
100 bytes of data erased them and returned ENOSPC, without any competing call. The erased part lost its reservation. It was a regression of the ledger (e1089a4).

## Cause

The call reserves the space of the data after it has erased the data, and the ledger admitted that only from the balance. Writes may overdraw the balance,
so the freed bytes did not suffice. A part of them is also dead until a compaction.

## Fix

The last attempt of that reservation is admitted from the final balance plus the margin. The call obtains up to 256 KiB of it before the erasure, so it fails
without an effect on the data if the margin is used up, as after a loss of capacity.

Two options were rejected by reasoning, and not built:

- To admit the reservation always would promise the same space twice if another call has taken it after the erasure.
- To reserve all of it before the erasure would take twice the space, and bring back the false ENOSPC of other calls (bugs/fallocate-steps.md).

## Cost and limits

A range above 1 MiB takes one more reservation of 256 KiB. On a full file system each reservation first waits for a reclamation. If the margin is used up, the call also
fails for an allocated range without data. ENOSPC can still follow the erasure if another writer takes the freed space, which remains a known issue.

## Test

`test_zero_range_keeps_its_reservation_on_a_full_file_system`

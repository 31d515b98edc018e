# `fallocate` was several changes

Found by an independent test of the protocols, model-labelled.

## Symptoms

| Calls | Result at `caab361` |
|---|---|
| A hole punch of more than 256 mappings, and another node's write of the range | A permanent mixture of zeros and written bytes, in 10 of 10 rounds |
| `FALLOC_FL_ZERO_RANGE` beyond the end, and another node's append | The record inside the zeroed range, in 50 of 50 rounds |
| Mode 0 or `FALLOC_FL_ZERO_RANGE`, and another node's truncation | The full size without its reservation |
| `FALLOC_FL_ZERO_RANGE` without enough space | ENOSPC, after the data had been erased |

The last two were inferred from the first two, and then reproduced. By reading, a crash between two steps left a part of a hole, and the last step of a
punch could remove the reservation of a later `fallocate`.

## Cause

The hole was logged in steps of one reply of the metanode, to bound its transactions. The end of the preallocation, the new preallocation and the size
were three further changes. Each took and released its own token pin.

## Fix

| Option | Verdict |
|---|---|
| One pin for all steps | A step waits for log and metadata space, which I6 forbids under a pin. A crash still leaves a part. |
| A range in the inode that the metanode finishes, like a truncation | Needs a new disk format. |
| **One log record, which the metanode applies in [bounded steps](unbounded-overwrite.md)** | Chosen. The write log already makes a record atomic and durable. |

A punch is one record with the hole, the end of the preallocation and the size. Mode 0 counts the holes under a pin on the whole range, and logs the last 32
reservations together with the size under that same pin. Earlier reservations are invisible except in `st_blocks`, and the final count repeats those that a truncation has removed.

`FALLOC_FL_ZERO_RANGE` reserves the whole range first, and logs the hole and then the reservation under one pin. Reserving first would refuse a call on a nearly full file system that
worked before. So after ENOSPC it reserves only the holes, which fails without an effect, punches, and reserves the space that the punch has freed. Only there can another writer take the space
in between, and the call then fails with the range zeroed. A crash between the two records leaves the zeros and the size without the reservation, for a call that never returned.

`copy_file_range` stays a sequence of atomic reads and writes of 8 MiB. A local copy through the page cache is not atomic either.

## Cost

Other nodes wait for the whole call, as they would for a local inode lock. A reservation of more than 32 holes reads the range's block map once more.

## Tests

`tests/system/test_sparse_files.py`, `InterruptedPunchTest` and `FragmentedFileTest`.

## A regression

A review of the fix on the real system, model-labelled, found that reserving first was wrong for large ranges. Zeroing a preallocated file of 45% of the capacity took 90% for a moment, so another node's
`fallocate` of 22% failed in about 20 of 800 calls. At 70%, the fallback released the whole reservation, and another node took it, as it could at `caab361`.

Now only ranges of up to 1 MiB are reserved first. The others take the three steps, and their record has a hole for each mapping, so that the reservations in between remain. With more than 256 mappings it is still one hole,
which ends them. A flag in the record would keep them all, and was not built. The contents and the size stay atomic, but a truncation before the last step leaves a reservation beyond the size.
`test_zero_range_neither_doubles_nor_releases_its_reservation` shows both cases.

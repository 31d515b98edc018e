# An overwrite of a preallocated range gets ENOSPC

Open. Known since `fallocate` reserves space, and listed again by a model-labelled review of the promises.

## Symptom

A range is preallocated and written once. Other files then fill the file system. The second write of the range fails with ENOSPC, and changes nothing.

## Cause

A row is written once, so every write takes fresh sectors, and the old ones are free only after its flush. The first write ends the preallocation.

## Options

None was built. The [ledger](../space-ledger.md) fixed the first write only.

| Option | Consequence |
|---|---|
| Keep the promise after the first write | A preallocated file would take twice its size for ever. |
| Let an overwrite borrow the margin until its old extents are free | It needs a query of the block map, a flush after each such write, and a compaction for each partial row. The margin is 1/64 of the disks, so larger and concurrent overwrites must be divided and queued, although a write is atomic. This is the fix that is left to try. |

## Test

`test_preallocated_range_is_overwritten_on_a_full_file_system` in `test_known_issues_space.py`, which is expected to fail.

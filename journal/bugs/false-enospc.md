# ENOSPC with free space, and lost preallocations

Found by independent tests of the capacity, model-labelled: eight scripts, a ninth for `disk remove`, and simulator seed 336 with `--delays`.

## Symptoms

- Writes got ENOSPC at 67% full after a short outage, for good after overwrites at 85%, after the deletion of small files, and after `disk add`.
- A preallocation was lost to a restart of a block server, a drain, a new leader, or a write to another file.
- `disk remove` started although the data could not fit, and filled all other disks.
- In seed 336, writers waited without a bound for moves on a slow disk.

## Cause and fix

Each kind of admission had its own arithmetic, and the data mover had no space of its own. [One ledger](../space-ledger.md) replaces them. That entry has each cause, the
options and the failed attempts. An ordinary write now waits for the data mover for at most four base periods. Later commits change the random stream, so seed 336 itself proves nothing.

## Cost

`df` shows 4.6% less with 4 + 2, and 8.8% less with 16 + 3. The disk format is 4, and the protocol version 5.

## Tests

`SpaceLedgerTest`, `AdvertisedCapacityTest` and `RandomSpaceTest` in `fs_test`, and `test_file_system_that_format_2_has_filled_is_intact_and_can_be_emptied`.
Two file systems that `caab361` had filled, one of them also with metadata, opened whole. Their preallocated ranges were writable, and their files removable.

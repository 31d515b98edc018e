# A truncation of a few bytes gave ENOSPC

**Found by** a review of the growth rule, model-labelled. Without a snapshot, a truncation that freed under 4 KiB failed from 52 units on. Deletions alone could take an area there.

## Cause

Such a truncation frees no sector, and adds about 15 bytes (by computation): the first values of two counters, a time that differs more from the access time, and a range of the region table.
So it was refused together with the changes that only add metadata, although the six units up to the overfull level were unused.

## Fix

It is now an ordinary transaction, which only an overfull area refuses. Every other call stops at 52 units or below, so those six units are for removals and truncations alone.
On disks of 64 MiB they hold the growth of about 35,000 files, and from 128 GiB on that of 100 million (both by computation).

**Test:** `FullFileSystemTest.TruncationOfAFewBytesSucceedsAtTheLastLevel`, with the guard `small_truncation`. It replaces the test that asserted the refusal.

## Open

The growth is bounded for each file, but the number of files is not bounded by the log. So enough such truncations still make an area overfull, and then get ENOSPC.
Admitting them regardless would bring back the deadlock. A complete fix has to keep about a fifth of the size of the metadata pages free in the ledger, for no other use.
That lowers the capacity, and a file system that is full already does not have that space. `TruncationOfAFewBytesSucceedsInAnOverfullArea` is the expected failure.

# `disk confirm` counted an added disk that had never started

Found by an independent test of that command, model-labelled. With `f` = 1, one missing disk and one that was added with `--no-wait` and never started, it refused with "2 failure groups", and advised a repair (2 of 2 runs).

## Cause

`check_confirmation` counted every silent entry of the disk table.

## Fix

Without a leader, nothing shows whether an added disk holds data. But one that has no replica in the table is in no majority, so the start does not depend on it. The command now omits such a disk.
It still sets only the flag that waives the wait for the disks that were up; the managers' other rules apply as before.

**Cost:** the command no longer refuses if the groups beyond `f` have only added or data-only disks without replicas. Reads of their data then wait, as in any such outage.

**Test:** `DiskStampTest.ConfirmationIgnoresAnAddedDiskThatHasNeverStarted` gives EHOSTDOWN without the guard `confirmation_without_replicas`.

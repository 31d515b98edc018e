# Closing `O_TMPFILE` files under a snapshot deadlocks a full cluster

Found by an independent operator test, model-labelled. 1,500 unnamed files with ACLs of 500 entries were open during `snapshot create`, on disks of 64 MiB. They were closed after data and metadata had reached ENOSPC.

Within 10 s the metadata areas were overfull. Later, `rm` of a file that no snapshot contains and `snapshot delete` both failed, and after a restart no node mounted.
With files that were created after the snapshot, both commands succeeded. They also did with 19,000 files without ACLs.

## Cause

Every snapshot [covers a linkable inode](snapshot-keeps-space-of-unnamed-file.md), and no unlink has stored its header version.
`Cleaner::delete_inode` uses `ChangeKind::kCommitted`, so it stores that version and its registration as an overdraft, without a reservation.

## Fix

No snapshot covers a linkable inode, so its deletion stores nothing. The reproduction then removed a file and the snapshot at once. A file that was open and unnamed in 0.5.0 and already has versions keeps its coverage.

## Test

`SnapshotTest.UnnamedFileIsOnlyInTheSnapshotsAfterItsFirstLink` asserts that the deletion stores no version.

# Closing `O_TMPFILE` files under a snapshot deadlocks a full cluster (open)

Found by an independent operator test, model-labelled. 1,500 unnamed files with ACLs of 500 entries were open during `snapshot create`, on disks of 64 MiB. They were closed after data and metadata had reached ENOSPC.

Within 10 s the metadata areas were overfull. Later, `rm` of a file that no snapshot contains and `snapshot delete` both failed, and after a restart no node mounted.
With files that were created after the snapshot, both commands succeeded. They also did with 19,000 files without ACLs.

## Cause

This is from reading the code. Every snapshot [covers a linkable inode](snapshot-keeps-space-of-unnamed-file.md), and no unlink has stored its header version.
`Cleaner::delete_inode` uses `ChangeKind::kCommitted`, so it stores that version and its registration as an overdraft, without a reservation.

## Suggested fix

No fix was tried. Cover a linkable inode by no snapshot, or store no header version in the deletion of an inode without links.

## Test

`test_file_is_removable_after_the_close_of_unnamed_files_under_a_snapshot` is an expected failure.

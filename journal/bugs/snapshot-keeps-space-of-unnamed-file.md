# A snapshot keeps the space of an `O_TMPFILE` file (open)

Found in release 0.5.0 by an independent test of the features, model-labelled.

An unnamed file of 100 MiB was open during `snapshot create`, and was then closed. Its space stayed in use until the deletion of the snapshot, which was empty.

## Cause

This is from reading the code. `SnapshotCoverage::select_for_inode` treats an inode with `is_linkable` as covered by all snapshots.

## Suggested fix

No fix was tried. Cover a linkable inode by no snapshot, and store the epoch of its first link as a lower bound of the covering ids.

## Test

`test_snapshot_keeps_no_space_of_an_unnamed_file` is an expected failure.

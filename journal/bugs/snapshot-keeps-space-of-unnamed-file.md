# A snapshot keeps the space of an `O_TMPFILE` file

Found in release 0.5.0 by an independent test of the features, model-labelled.

An unnamed file of 100 MiB was open during `snapshot create`, and was then closed. Its space stayed in use until the deletion of the snapshot, which was empty.

## Cause

`SnapshotCoverage::select_for_inode` treats an inode with `is_linkable` as covered by all snapshots.

## Fix

No snapshot covers such an inode, and its first link stores `first_link_epoch`, up to which none covers it later. Without that bound, an overwrite after the link would store a version without a header version, and no purge would find it.
A file of which 0.5.0 has stored versions keeps its coverage, because fsck would report those versions otherwise.

The same coverage [deadlocked a full cluster](closing-unnamed-files-fills-disk-logs.md).

## Test

`SnapshotTest.UnnamedFileIsOnlyInTheSnapshotsAfterItsFirstLink`

# The times of `.snapshots` miss a deletion, or go back (open)

Found in release 0.5.0 by an independent field test, model-labelled.

The deletion of an older snapshot left `st_mtime` and `st_ctime` of `.snapshots` unchanged. That of the newest set both back. The listing was right.

## Cause

This is from reading the code. `SnapshotBrowser::make_directory_record` takes all times from the creation of the newest snapshot.

## Suggested fix

No fix was tried. Store the time of the last change in `cluster::SnapshotList`, beside its epoch.

## Test

`test_deletion_of_a_snapshot_advances_the_times_of_the_snapshot_directory` is an expected failure.

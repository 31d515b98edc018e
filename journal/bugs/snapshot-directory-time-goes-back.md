# The times of `.snapshots` miss a deletion, or go back

Found in release 0.5.0 by an independent field test, model-labelled.

The deletion of an older snapshot left `st_mtime` and `st_ctime` of `.snapshots` unchanged. That of the newest set both back. The listing was right.

## Cause

`SnapshotBrowser::make_directory_record` takes all times from the creation of the newest snapshot.

## Fix

A deletion stores its time in the remaining snapshots of that directory, and `.snapshots` shows the latest of those times and of the creations. One time for the whole list would have changed the directories of other projects too.

## Test

`test_deletion_of_a_snapshot_advances_the_times_of_the_snapshot_directory`

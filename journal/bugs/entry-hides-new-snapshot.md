# An entry that is added during a creation hides the snapshot (open)

An independent operator test, model-labelled, found it.

## How it showed

While `gyrefs snapshot create DIRECTORY backup` waits for the lapse of an idle node, a user on another node runs `mkdir -p DIRECTORY/.snapshots/backup`. Both succeed. The snapshot is `ready`, but its path names
the user's empty directory, which a backup would copy. It happens in the root and in a project, if the directory has no snapshot yet.

## Cause, from reading

`SnapshotAdmin::create_snapshot` looks for a stored `.snapshots` only before it calls the leader, and `hides_snapshots` refuses that name only once the view has the snapshot. Up to 30 s can lie between the two.

## Suggested fix

Let the leader look the name up in the new snapshot before it commits `ready`, as `verify_directory` checks the project, and fail with ENOTEMPTY. The root needs that check too.

Test: `test_entry_that_is_added_during_a_creation_hides_no_snapshot`, an expected failure.

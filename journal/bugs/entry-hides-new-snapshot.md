# An entry that is added during a creation hides the snapshot

An independent operator test, model-labelled, found it.

## How it showed

While `gyrefs snapshot create DIRECTORY backup` waits for the lapse of an idle node, a user on another node runs `mkdir -p DIRECTORY/.snapshots/backup`. Both succeed. The snapshot is `ready`, but its path names
the user's empty directory, which a backup would copy. It happens in the root and in a project, if the directory has no snapshot yet.

## Cause, from reading

`SnapshotAdmin::create_snapshot` looks for a stored `.snapshots` only before it calls the leader, and `hides_snapshots` refuses that name only once the view has the snapshot. Up to 30 s can lie between the two.

## Fix

Once every member has the view with the snapshot, the leader looks the name up again, and fails with ENOTEMPTY before it commits `ready`. That costs one request to the directory's metanode.

Tests: `test_entry_that_is_added_during_a_creation_hides_no_snapshot`, which was an expected failure, and `LeaderCommandTest.EntryThatIsAddedDuringACreationHidesNoSnapshot`.

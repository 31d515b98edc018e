# The creation of a project's snapshot gave ENOTDIR after a concurrent deletion

Seed 71005914 with `--snapshots --lapses --timeouts`, on `0a29ac74`. The leader checks in the new snapshot that its directory is still a project, and took any failure of that read for "it is not".
A client had deleted the unfinished snapshot while the read waited for an isolated metanode.

Our first guess was a transient error, to be retried. The seed still failed, and the status was "the snapshot is deleted". A retry would also have been wrong: the snapshot would exist after its deletion had succeeded.
The creation now succeeds, as it does for the root directory, and the deletion counts as the later call. The seed is a test, and 100 new seeds of that mode pass.

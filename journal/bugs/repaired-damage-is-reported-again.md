# The deletion of a snapshot reported repaired damage again

Found by `RandomDamageTest.ReadsOfSnapshotsAreRightOrFailAndRepairEndsClean/5`, after other changes had altered that seed's schedule. The repair ended clean, the snapshots were deleted, and fsck then asked for another repair.

The repair clears `is_salvaged` only for inodes with a name. A deleted inode that a snapshot retains kept the flag, and the metanode reports such an inode once its last version is gone.
The checker now lists it, and the repair clears the flag when it requests the purge of its block map. Reporting no deleted inode would hide the extents that a salvage has leaked before any repair.

There is no cost. That seed fails without the fix, and 150 seeds pass with it.

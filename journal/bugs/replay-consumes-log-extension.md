# The replay of a deadlocked cluster consumed the extension of its logs

An independent test of the fixes, model-labelled, found it.

## How it showed

Version 0.5.0 was deadlocked by [unflushed writes under a snapshot](unflushed-versions-fill-disk-log.md), and the current version started on its disks.
Within 8 s, the replay of the write logs took the disk logs from 5.66 MB to 6.05 MB, where they refuse all writes. The recoveries stayed at `metadata_replayed`, and the mounts did not answer.
Neither `snapshot delete` nor `rm` succeeded.

## Cause

A replay may overdraw, because the reservation of its call bounds it. Version 0.5.0 reserved no space for the versions of a write. In the test image, 1,930 writes need 8 MB of header versions, and 0.4 MB are left.
The replay precedes any removal, so it took the whole extension. A flush had the same flaw if other calls had taken the free sectors that its call counted on.

## Options

| Option | Result |
|---|---|
| Store a header version as a difference | Rejected by reading. It changes the format, a purge or a change of the ACL breaks the chain, and the versions of mappings stay unbounded. |
| Park the batch in its inode, and finish the recovery | Rejected by reading. It changes the format, and fsck, the salvage and later snapshots would all have to know of parked extents. |
| Let the replay wait | Not enough. A new token server grants no open or data token before all members are recovered, so no file can be read or freed. The only way out would be to give up the snapshot. |
| Let the replay wait, and limit that barrier to the inodes that remain | Chosen. It stores nothing new. |

## Fix

A write batch with versions is no reclamation. An overfull area refuses it, and its sender repeats it. The replay releases the slot of such an inode, so the others go on.
The token servers poll the leader for the remaining inodes. The set must shrink with the replay: a fixed set of all inodes in the log could contain the large file that has filled the disks, whose applied records are not yet trimmed.
The leader adopts the cleanup sets when the wait begins, because the user may have unlinked that file already.

The first version let every batch without versions overdraw. After `snapshot delete`, their replay reached the refusal of all writes in 1 of 2 runs, and only the concurrent purge saved it.
The likely cause is that a header of 4 KiB which grows by a few bytes no longer fits into the sectors of its page, and stays in the log. A batch that adds mappings now stops at 63 units, which leaves half of the extension to removals.

**Cost:** the files with waiting batches give EIO after the timeout until a file or the snapshot is deleted, and so do file locks during such a replay. Managers have one new request, which is sent only during a write replay that takes over 1 s.

## Tests

`test_cluster_with_unflushed_writes_under_a_snapshot_starts_and_frees_space` starts `version-5-unflushed-versions.tar.xz`. It reads other files, deletes a file or the snapshot, and finds every write.
Before the fix, the block servers of that image logged "it refuses all metadata writes", and the test failed.
`FullFileSystemTest.FlushWhoseVersionsDoNotFitWaitsForTheDeletionOfTheSnapshot` fails without the guard `version_overdraft`, and `ReplayWhoseVersionsDoNotFitWaitsForTheDeletionOfAnotherFile` without `unreplayed_inode_poll`.
`MetadataLevelTest.FlushLeavesTheExtensionToRemovals` covers the second limit.

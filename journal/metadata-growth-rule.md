# One rule for the growth of metadata

## Problem

Seven independent tests, model-labelled, filled the metadata areas of 0.5.0 beyond recovery, each through another caller of `InodeOwner::apply`: [attribute changes and scans](bugs/unreserved-metadata-growth.md),
[truncations and purges](bugs/removal-ahead-of-its-frees.md), and [deletions under a snapshot](bugs/block-map-versions-fill-metadata.md). The exact growth of a change is known only under its locks,
where it must not wait for space (I6).

## Options

Only the chosen ones were built. The others were rejected by reading.

| For headers | Result |
|---|---|
| Each caller reserves an upper bound beforehand | The bound is 8 KiB for each inode, against a typical growth of 10 bytes. A forgotten caller still stops the cluster. |
| A creation reserves the largest header | It halves the number of inodes, and does not help existing ones. |
| `apply` waits for a reservation | The holders of other reservations may wait for that lock. |
| `apply` refuses, and the call reserves the exact size and repeats | Chosen. It applies only in a congested area. Otherwise the logs and reservations are far below the limit for calls, and the transaction's own reservation covers the growth. |

| For the versions of a block map | Result |
|---|---|
| Reserve all of them in the disk log | A large file's versions exceed any log, also on an empty file system. |
| Reserve for each step, and fail in the middle | A failed truncation would have shortened the file. |
| Leave the mappings beyond the size in place | Chosen for a deleted file. For a live one, a later extension would collide with their keys, and its flush cannot wait. |
| Let a flush wait for space | Its replay would wait too, and no node could mount to delete the snapshot. |
| Estimate beforehand, and reserve what the free sectors do not cover | Chosen. A version is less than twice its mapping, so no estimate is needed while the free sectors exceed twice the metadata. |

## Result

In 40 seeds of `simulate --fill-and-delete`, the permanent bytes reached at most 47 units. 0.5.0 fails its seeds 5, 6 and 7.

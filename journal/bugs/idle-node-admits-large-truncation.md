# A removal under a snapshot counted on sectors that were not free

**Found by** an independent operator test, model-labelled, in two ways. Each call was admitted, and gave EIO after 55 s, where ENOSPC was due.

| Call | Cause |
|---|---|
| `ftruncate` of a million extents, on a node that was idle while another filled the file system | The estimate used the last replies of the block servers to that node, of any age. |
| A hole punch of 900,000 extents, after `fallocate` had taken all space | A block server reports its unallocated sectors. Preallocations exist only in the leader's ledger, which then refuses them. |

## Fix

`reserve_for_removal` first asks the metanode. If the range has over 1,024 entries, it asks the replicas of the inode, and limits the free sectors by the free space of `df`.
Doing that for every call was rejected: each `O_TRUNC` under a snapshot would ask the leader. Writes are unchanged, because their reservation has just reached the disks, and their range is short.

**Cost:** with a snapshot, each truncation and hole punch makes one more request to the metanode.

**Tests:** `FullFileSystemTest.HolePunchDoesNotCountOnPreallocatedSectors` fails without the guard `current_page_space`. `IdleNodeRefusesATruncationWhoseVersionsDoNotFit` passes without it too,
so only the finder's script has shown that case. They replace two expected failures with a million writes each.

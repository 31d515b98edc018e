# Reserving space for fallocate

## Problem

`fallocate` only compared its length with the free space. Three calls for 70% of the capacity each succeeded, and the writes then failed.
Every write goes to fresh space in a region of its writer, so the sectors cannot be chosen in advance.

## Options

None was measured; they were compared by their behaviour in crashes and races.

| Option | Consequence |
|---|---|
| Real regions, filled in place | Any node may write any byte, but a row has one writer and is written once. |
| A byte count for each inode at the leader | Increases and decreases from changing metanodes must be ordered, and a crash between the leader's commit and the inode's leaks or breaks the promise. |
| The inode's ranges at the leader | A delayed free of an earlier truncation would cancel a later `fallocate` of the same range. |
| A region without shards | Its ids are never reused, so frees commute. The write log, the release of a dead owner's regions, pending frees and fsck cover it unchanged. |

The last was chosen. Its extents are in a map of their own, because `FALLOC_FL_KEEP_SIZE` puts them beyond the size, and readers need not know them.

## Padding breaks a byte count

A write takes whole rows: 17,000 bytes take 32,640 with 4 + 2. A margin that covers every size would be 92%, and 20% if compaction did the
rest, which would refuse a `fallocate` of 85% of an empty file system. Instead the margin is 1/32, and a write in withheld space logs its last
partial row if that would waste more than 1/64.

The first version applied that to direct writes only. The test with 12,000-byte writes then got ENOSPC at 93% of its range, because each flush
packed one or two writes and padded the result. Flushes now follow the same rule. The remainder stays inline, and keeps its preallocation until
the compactor has moved it: if the flush ended it, another writer could take that space first.

## Cost

A write asks the metanode only after the leader has refused ordinary space, or while the node has only withheld space. A file system that is not
full sends no further message. Each `fallocate` takes the write token of its range twice, to count the holes and to assign the space, because no
token may be held while space is reclaimed.

## The mappings need space too

The preallocation case of `bench/space_efficiency.py` got ENOSPC in 1 of 15 runs. With a print at each source of the error, it failed in 2 of 10, on a machine
with a load of 50 to 90. Each time a log was above 47 units. The mappings and the inline data of preallocated writes had only the five units above the nearly full level, 457 KB on those
disks, because pages got no quota from the withheld space. In the simulator, scattered writes of 4 KiB into 85% of 24 MiB disks failed in both seeds, after 9 to 39% of a file.

| Source of ENOSPC | Finding |
|---|---|
| A log at 47 units | The cause |
| A block server that raises its quota by itself | Only above 61 units, which reservations prevent. Read, not tested. |
| Narrow stripes around a slow disk | The space for their widening is held. No narrowed region existed in the traced failure, and 7 seeds with slow disks passed. |
| Stripes that a full disk narrows | The available space is computed with them. |
| Partial rows | At most 1/64, as above |
| The deadline for reclamation, which all writes of a node share | After it has expired for an ordinary write, a refused preallocated write gets no reclamation. Read, never seen, and unchanged. |

| Attempt | Result |
|---|---|
| Grant withheld space once a log reaches 45 units | It paged out metadata for inline data that would have left within a second. Pages return nothing, so a 4 MiB range lacked data sectors at 91%. |
| Grant it once the log has been full for the grace period | Chosen. The scattered writes passed 5 of 5 seeds. The real case still failed in 2 of 7 runs, without a trace of the grants. |
| Also a margin of at least 1 MiB, since 256 KiB is less than one grant for each of six disks | 1 of 9 runs failed. Four disks had no available sector for the 7 s that the trace covers, with 1.9 MB still preallocated. |
| Also a wait of three lease periods instead of one | 8 of 8 runs passed, which is too few to show that the failure is gone. |

In another trace 698 rows returned to all six disks at once. They were the unused rows of an open region, or the target of a compaction; the trace does not say which.
A node returns unused rows after 10 s, which was exactly the wait of the write. The leader should ask for them when it cannot grant an urgent quota, as it does for file
data. That is not done. Nor does anything keep an ordinary grant or a region from taking the last sectors of a disk whose log is about to fill.

Log space that an urgent quota has freed must not go to other calls, or each peak would move more withheld space to them. So the log counts as nearly full while
the leader has a deficit. Hole punches have the level of preallocated writes, and can still cause such grants.

Each of these writes also used to wait for a checkpoint before it asked whether its range was preallocated. It now asks at the first refusal.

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

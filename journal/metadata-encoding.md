# The bytes of small writes and small files

## Problem

Writes of 1,500 bytes or more should store 80% of what `df` first shows. After [packing](small-run-packing.md), such writes with gaps stored 72%, and such files
13%. Both ended at a full metadata area. [Metadata pages](../docs/internals/metadata-pages.md) let the area grow, but then every byte of metadata takes
`2f + 1` bytes from the data.

## The budget

`df` counts the payload of full stripes. So 1,500 bytes of data take 1,500 x 4,096 / 4,080 x (k + f) / k bytes of the disks: 2,259 with 4 + 2, and 1,882 with 4 + 1.
With `m` bytes of metadata in each of `r` replicas, a large disk stores `data / (data + r m)`. For 80%, `m` may be 113 with 5 replicas, and 157 with 3.

## Where the bytes were

`status` gave 37.9 bytes for each write and 214.5 for each file. The parts after the change come from a parse of one disk log, after 60,000 writes
and after 10,000 files named `file-N`. The parts before it are computed from the format.

| Bytes in each replica | Before | After |
|---|---|---|
| **A write:** its mapping | 29 | 9.9, with the interior nodes |
| The record headers of the pages | About 9 in a congested area | 0.7 in one that is not |
| **A file:** its attributes | About 45 | 29 |
| Its mapping | 29 | 20 |
| The sender state, which makes its write exactly-once | 18 | 10 |
| The other fields of the root block | 11 | 6 |
| Its two directory entries | About 68 | 19 |
| The header of its block | 42 | 42 in the disk log, about 10 in a page |
| Region table, shard table | Under 0.2 | The same |

Unfilled rows cost nothing that could be measured: once metadata no longer ended the run, the writes stored 99.1%.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Compress each page with zstd | Probably smaller for long names. It is a new dependency of the packages, and gains nothing on a root block of 100 bytes. |
| Share the prefix of each key | It misses the values, which are half of a mapping. Their varints have the changing byte first. |
| A mask of the bytes that differ from the previous entry, for keys and values alike | Chosen. One rule covers mappings, directories, interior nodes and the region table, and it drops the zeros of a first key. The tree in memory is unchanged. |
| Pack the ten fields that every inode has, and XOR the times | Chosen |
| Drop the sender state of a closed file | 10 bytes, for a second write of each inode. |
| Merge leaves that compaction has emptied | The earlier suspect. A congested area stores most writes inline first, so its leaves end with 5 to 10 entries. That explains most of the 20 to 30 bytes for each write in a full file system, but not a miss of the target. |

## Results

`bench/space_efficiency.py`, two nodes and six disks of 64 MiB, one run each, on a machine with a load of 80 to 100. Each row adds one change.

| Change | Writes | Files | Metadata of a file |
|---|---|---|---|
| Before | 72.2% | 12.8% | 214.5 |
| [Partitions](object-partitions.md) | 78.2% | 12.8% | 214.3 |
| Delta encoding and packed inodes | 99.1% | 22.3% | 129.4 |
| Metadata pages | 95.1% | 76.3% | 134.5 |
| The same with 4 + 1 and 3 replicas | | 82.2% | 122.2 |
| The same with 4 + 2 on disks of 256 MiB, four nodes | | 77.8% | 125.1 |

So the target is still missed for files with 5 replicas. A file's entries have 94 bytes in pages, but took 125 to 135. I first blamed costs for each disk, which disks of
four times the size should have quartered; they gained 1.5 points. Two suspects remain, neither verified. Pages of at most a few sectors leave half of the last one
empty. And about 7% of the data area was in neither data nor pages, which fits the spare quota for pages, up to twice the log's resident bytes.

| Computed, without those two | 4 + 2, 5 replicas | 4 + 1, 3 replicas |
|---|---|---|
| Writes, 10.6 bytes | 97.7% | 98.3% |
| Files, 94 bytes | 82.8% | 87.0% |

Each byte of a name that differs from its neighbour's costs two. So with 5 replicas, names with more than about ten random bytes miss 80%, and 8 + 2 just reaches it.
The next step would be the same delta between the root blocks in a metadata page, which are nearly equal.

The encoding costs the metanode some CPU: 3.50, 3.37 and 3.86 s for 3 million extents, against 3.19, 3.67 and 3.30 s, in alternating runs that include the partitions.

## Preallocated ranges

The benchmark also showed that a write to a preallocated range failed once metadata had filled the disks, because it reserved its mapping like any call. `fallocate`
cannot reserve the mappings, whose number depends on the sizes of the writes. Such a write now falls back to the level of hole punches, which gives it 5/64 of the disk
log. Compaction had that level too, so inline data could have filled it and then never have left. It got a level above.

With metadata pages, the case then ran 15 times, and one run still got ENOSPC. It printed no diagnostics, and the 14 with diagnostics passed. They include one with
only 1,500-byte writes, which has the most mappings, and one with stalled daemons; a second such run hit its timeout. The cause was that
5/64 of the log is too little; see [preallocation.md](preallocation.md#the-mappings-need-space-too).

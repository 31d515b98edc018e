# Spreading the pages of a large object

## Problem

All blocks of an object had one owner, and so one placement group. A file's block map, a directory and the region table were each limited to the
metadata area of one disk, and `2f + 1` disks served all their reads and checkpoints. A file of 3 million extents on 12 disks with `f = 1` put 88.9 MiB
on three disks, and nothing on the other nine. At 31 bytes for each extent, a 1 PiB file of 1 MB writes needs 35 GB in one area of 10.5 GiB.

## The address of a page

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Hash the page id into the group | A range tombstone no longer covers an object or its garbage, and the block servers' splits would need the index of each key. |
| Partition by key, such as the file offset | A writer could reserve in the right group by itself. But pages must not straddle a boundary, and each kind of object needs its own rule. |
| Derive an owner by hashing the object id and a partition number | Object ids use all 64 bits, so two objects can collide, and fsck cannot invert the hash. Hashed owners also cover the groups unevenly. |
| A new key space with the owner `id + partition`, and the partition in the high bits of the index | Chosen. It is injective and invertible. The rule that gives consecutive logs consecutive groups does the same for partitions. The block servers needed one line. |

The page number lost 8 bits. An object now survives 2^23 replays instead of 2^31, and a lost root block chooses among 2^14 ranges of numbers instead of 2^20.

## The first design could still deadlock

The first design, on paper, let the metanode put all changed pages into one partition with space, and fall back to the home group, "where the writers'
reservations guarantee the space". They do not. A writer reserves about 300 bytes for its entry, but copy-on-write moves the whole page of 16 KiB. On a
full file system, a truncation would move every page that it touches into the home group, which is far smaller than the object.

| Fallback when no group accepts pages | Verdict |
|---|---|
| Move the page home | Overflows, as above. |
| Keep the page in its partition, and split off exactly its growth into a new page at home | It is the only one with no unreserved byte. It needs a size limit for each page, and leaves a tiny page for each insertion, which is never merged. Not built. |
| Count every page as full, so that only a split needs space | It wastes the delta encoding, and a split has the same problem. |
| Keep the page in its partition, growth included | Chosen. A removal then frees what it takes in each group. The growth is bounded, because this happens only while the home refuses pages too, and then it also refuses new calls. |

Other things came out simpler than planned:

- **No new kind of reservation.** The plan was to reserve in the target at the level of calls. But those fail as soon as *any* known disk is nearly full, which would
  have sent every large object to the fallback while writers that had not heard of that disk went on. The metanode now takes an ordinary transaction reservation,
  and then looks at the usage in the reply. Its credit is part of that usage, so the check is as good as one at the server.
- **No search inside a transaction.** A change whose target refuses is deferred to a checkpoint in steps, which existed for large changes and for replay. The steps
  search, with one request for each candidate and no wait. Deferral is sticky within one `apply`, or returned credit could make a refusing group look free again for ever.
- **No list of partitions.** `last_partition` is raised between a snapshot and its root block, and pages that use it belong to the next snapshot. That is the required
  order, at no extra write.
- **No read in the replay of a removal.** The first idea was to read the root block for `last_partition`, and to delete it last. The log record carries the number instead.
- **The target is a hash, not the emptiest group.** It needs no usage of groups that the node has never called, and it stays the same when a directory changes
  its owner at every create, so the owners do not ask for credit all over the cluster. The cost is the unevenness below.

## Results

Three million extents of 1 MB from 100 writers, 12 disks, `f = 1`, three alternating runs on a machine with a load of 60 to 95. The later version also has the
[delta encoding](metadata-encoding.md), which accounts for the smaller sum.

| | Disks with pages | MiB on a disk | Sum | CPU seconds of the metanode |
|---|---|---|---|---|
| Before | 3 | 88.9 | 267 | 3.19, 3.67, 3.30 |
| After | 12 | 4.7 to 11.7 | 101 | 3.50, 3.37, 3.86 |

That file has only about 40 checkpoints, so the hash spreads it unevenly; an earlier run left one disk empty. A file of 1 PiB, in 37.8 million extents of 32 MB
and 4.2 million real regions, left 320 to 367 MiB on each of the 12 disks, with the region table and the shard tables. It took 16 minutes to map, 98 MiB in its
metanode, and 317 s to delete, after which no disk had more than 0.05 MiB. That run preceded the metadata pages.

A first attempt with 5 replicas was killed for lack of memory: a circular log on a sparse file in memory keeps every byte that was ever written, and a second
benchmark had preallocated 48 GB beside it. In the second attempt a script punched holes behind the tails of the logs.

## Checking the tests

Each of the three guards fails its own test. Without `partition_window` or `partition_removal`, `ObjectCrashTest` also finds a leaked block. In 60 seeds of
`simulate --fill-metadata`, 92% of the page writes went to another partition than the home, 43 seeds had a step with a target, and 23 a step without one.

Before the metadata pages, 1,000 ordinary seeds passed, 400 with `--fill-metadata`, 200 with `--fill-metadata --delays --change-disks`, `--fill-nodes 100`, and 500
seeds of `RandomDamageTest`.

A wrong guess: a test that planted a leaked page with the number 2^30 found fsck clean, which looked like a gap in fsck. The node had shut down with the file open, so its
log was replayed, and the replay had deleted the page with its window of 2^32 numbers.

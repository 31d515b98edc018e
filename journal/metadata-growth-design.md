# Metadata that grows into the data area

The other half of the problem, large objects in many placement groups, is in [object-partitions.md](object-partitions.md).

## Problem

A block server kept all versioned blocks in one circular log of at most 16 GiB, with every key in memory and a scan of the whole log at each start.
Small files gave ENOSPC on an empty data area. A billion files on 40 disks are 125 million entries on each, which would have been about 19 GB of index.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A log in segments from the data area | It solves the space, but neither memory nor restart time. The shard table is in that log, and says which sectors are free. |
| Sorted runs in levels, as first planned | Replication needs exact digests and counts, so each write must know the version that it replaces, and each range tombstone the entries that it covers. That is a read of every level before each write, which is what such a tree is meant to avoid. Deleted space returns only after a merge, which needs free space. |
| One level of pages, with the log as a buffer of differences | One read for a lookup. But recovery must know which page entry each record hides, and so reads pages or stores both versions. |
| One level of pages that never overlap the log | Chosen. A change first moves its whole page into the log. Every sum is then the log's plus the pages', deletion frees sectors at once, and the write path after that step is the old one. |

The price is a random change of an old file, which writes 64 KiB twice. Creation and `rm -r` do not pay it: inode numbers are consecutive for each incarnation, and
pages are in that order. Hash order would have spread each eviction over all pages.

## Decisions

- **The levels cover only the log.** The plan was a capacity that grows. But 22 of 64 units are a reserve, which would have cost a third of all
  metadata space. Pages simply leave the sums instead, and the clients' reservation code did not change.
- **The leader grants a quota.** It reserves regions before the block servers allocate them, and withholds preallocated space without any allocation. Pages
  that took sectors by themselves would break both promises. Lease renewals could have carried the numbers, but a small log fills within one of them.
- **A bucket is the set that a key would have among 128.** `hash % 2n` follows from `hash % n` and one low bit, so a split relabels whole buckets: 0.4 ms
  with a million pages. The cost is that groups stop doubling at a multiple of 128.
- **Digests of key ranges.** With 256 fixed buckets, one missed write in each would have listed the whole disk.
- **Tombstones go into pages too.** They are not purged while a replica is down, and a disk can now hold more of them than its log.
- **Page records stay in the log.** Pages of page records would bound the restart for any size, but the allocator would then need its own durable map.
  Pages grow beyond 32 GiB instead. That growth has not been run.

## What went wrong

- Steps of a fixed size fell behind a writer, and the log was nearly full at a third of the disk. A step now takes the whole excess.
- Deleting everything on a full disk filled the log, twice. First, promoted pages always went before other evictions, so tombstones never left. Then a retry
  left out entries by log position, which the compactor changes as well; a smaller spare quota exposed that. The log now peaks at 43 of 64 units, where it reached 63.
- Each key of a fetch decoded its page again. A wiped disk copied 29,000 entries per second. With that fixed and eight buckets at a time, it copied 149,000.
  The two gains were not measured separately.
- Event loop turns reached 104 ms during creation, and once 1,179 ms at a load of 132, which was not explained. With smaller steps of relocation and eviction, and the
  fix above, the longest was 45 ms.
- The discard of a replica took 52 ms with 130,000 pages on the disk, and 192 ms with a million. It now ends in the background.

## Measurements

[performance.md](capacity-measurements.md#many-files) has the runs with real files. The store alone, on a simulated disk with generated page records (each logged
four times) and 180,000 resident entries, in CPU time at a load of about 60:

| Pages | Corresponds to | Log | Recovery | Memory |
|---|---|---|---|---|
| 130,000 | 8.5 GB, one of 40 disks with a billion empty files | 52 MB | 1.2 s | 33 MiB |
| 1,000,000 | 65 GB or more | 292 MB | 4.7 s | 263 MiB |

The cost to the checkpoint workload was not measured. Its entries are logs, which are never evicted; each gets one more map lookup.

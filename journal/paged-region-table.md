# A region table that no leader loads

## Problem

The leader derived the free sectors of every disk from the whole [region table](region-table.md), so it had to load and hold all of
it. A table that was filled through the real requests, without payloads, showed the cost: the first write after the leader's death took
12 s at 24 TB and 34 s at 96 TB. At 170 TB the load blocked the event loop for longer than the leader's lease, and there were 8 elections
in 240 s without a write. Each unaligned write left a gap in its last row, and so a range of its own: 1.8 TB of 47 KB writes cost as much
as 96 TB of large ones.

## Where the free space is known

Only the chosen option was built. The others were compared by the cases that they must handle.

| Option | Consequence |
|---|---|
| Space shards on all managers, each with its own segments of every disk | Divides the load time by the number of managers, which is 3. Segments need owners and a durable handover, and free space is stranded between shards. |
| Block servers allocate, and report their usage | Nothing is loaded. But `df` and ENOSPC then follow reports that lag behind frees and reservations, and the rules for a full file system would have to allow for each lag. |
| Block servers allocate, and the table counts the live rows of each disk | One more entry for each disk in a transaction. `df` is exact when a free returns. A disk may briefly have fewer free sectors than the table says. |

The last was chosen. Its lag is handled in one place: an allocation that gets ENOSPC sends the disk's pending trims and is repeated. The
counters are kept for each boot id too, which gives `status` the repair backlog without a scan.

One leader suffices. It reserved and released 22,000 regions a second while the machine had a load of 70, which is 5.8 TB/s of file data.
The lab's 40 GB/s needs 160.

## A reservation waits for no disk

The first design had the leader allocate a region on its six disks before it replied. A stalled disk would then block the reservation,
which is the very request by which a node [escapes from a slow disk](slow-block-server.md). With a timeout, the leader would need its own
rules for slow and failed disks, and one attempt could drop a region that a later attempt had already granted. Allocating at the first write
was rejected too: the block server could not tell a new shard from a deleted one without a tombstone for each.

So the leader replies and allocates at the same time, and the block server delays a write that arrives first. Slow disks are still
detected by the writer alone.

## Moves without a state of their own

A move needs "delete the target if the leader dies". That is a pending trim, which the table has anyway. It is stored when the move begins
and suspended in memory, so an abort and a failover need no code. Reading the design once more found a race in it: a flush scans the stored
trims, the move finishes and erases its trim in the write buffer, and the flush then trims a shard that is in use. The first two versions of
the test for it passed without the guard, because the scan and the finish never interleaved. The third fixes the order of their wakeups.

## Padding

| Option | Consequence |
|---|---|
| Round live ranges up to rows in the table | A free cannot tell padding from another file's bytes in a packed row. |
| Every extent carries its padding | Compaction copies live bytes, so a lone 4 KiB write would keep 16 KiB for ever. |
| Only padding of up to 1/8 of the extent | Chosen. A write below 128 KiB may still add a range, and that is where compaction gains. |

100 TB of 47,008-byte writes are 2.1 billion writes in 388,224 ranges, one for each region.

## Deletion

A checkpoint interleaves 700 ranks, so 4,096 successive mappings belong to 700 regions. Freeing them batch by batch would change each region
about 46 times, with a trim for each of its six shards every time. The metanode instead collects up to 128 batches, in which the extents
merge. 3 million extents took 3.7 s at 1 PB. The variant without collection was not measured.

## Results

| Stored | First write after `SIGKILL` | Largest manager | Longest turn, CPU |
|---|---|---|---|
| 100 TB | 3.5 s | 140 MiB | 13 ms |
| 1 PB | 3.6 s | 144 MiB | 14 ms |
| 100 TB of 47 KB writes | 3.7 s | 139 MiB | under 10 ms |

The versions before and after the whole change ran side by side, three times, with 8 nodes and disks in memory, on a machine with a load
of 60 to 90. A first comparison showed 7 to 13% more CPU time, but its two binaries also differed by unrelated commits.

| Workload | Before, MB/s | After, MB/s | CPU of the block servers before; after, s |
|---|---|---|---|
| Forecast cycle, 2 GiB | 1,045, 1,194, 1,271 | 996, 1,172, 1,306 | 7.8, 8.8, 8.4; 7.9, 10.0, 8.7 |
| 47,008-byte records | 37, 63, 60 | 38, 65, 62 | 9.5, 9.8, 10.1; 9.5, 9.9, 10.1 |
| 4 KiB records | 4, 8, 4 | 4, 8, 5 | 8.2, 8.6, 9.2; 8.8, 8.9, 9.3 |

The case `full_cycles` ran twice on that machine. The first cycle of the empty file system had 769 and 724 MB/s, and the median of the eight
that fill it 986 and 977. The twenty cycles at 80% had medians of 891 and 1,023 MB/s, and the slowest had 705 and 804. The load varied by
more than these differences. After the changes of placement, one run with 4 nodes and eight disks of 1 GiB in memory, at a load of 45, had 717 MB/s
in the first cycle, a median of 891 in the first eight, and 845 in the twenty, whose slowest had 674. The last five had 674 to 742, and one run cannot tell whether that was the load.

The first version paused its long loops with a yield. The runtime runs 16 rounds of ready coroutines before it polls, so a yield does not end a
turn; a sleep of 1 µs does. That was found by reading, before any measurement.

## Format 1

The records of format 1 are still valid records, so the migration only derives the indexes, with a cursor in the header. The salvage of a
damaged table erases the indexes and runs the same code. Three clusters of 6 to 8 disks were filled to 89% by the released version, with
widened regions, and killed with open files. The new version was killed three times during its start. Every byte was then verified, also
without two disks, the freed space was filled again, and fsck was clean.

## Salvage

The first salvage only erased what it could not use. In 8 of 600 seeds of the damage test, `fsck --repair` then asked for it 16 times in
vain: the leader had survived the loss of the disks, and read the lost pages from its cache. Closing the object changed nothing, because
cached pages outlive that. The salvage now writes every entry again, which also saves the regions that only the cache still had.

## Not done

- 10 PB was not filled. Its table would have 37 million regions.
- A salvage first dropped the regions whose records were lost. [record-recovery.md](record-recovery.md) recovers those that were never compacted.

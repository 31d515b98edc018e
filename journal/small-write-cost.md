# The cost of small durable writes

## Problem

47,008-byte records from 16 nodes ran at about 100 MB/s, with 75% of the CPU time idle. `/proc/diskstats` showed
109,000 write requests and 14,000 flushes for 6,384 records: 40,000 requests per second, and 17 for each record,
of which 6 are shards. The disk files are preallocated, so each first write to a block changes ext4's extent tree,
and the next sync must write that too.

## Options

Three alternating runs on new clusters: median (worst). Each row after the second adds one change to the second.

| Variant | Records, MB/s | Locked updates per second, one node | Kept |
|---|---|---|---|
| Before | 101 (92) | 780 (700) | |
| Fill the hole ahead of small writes with zeros | 119 (114) | 903 (827) | Yes |
| Log batch as one `RWF_DSYNC` write | 124 (113) | 961 (957) | Yes |
| One sync queue for the data area and the log | 110 (102) | 916 (867) | No |
| Reno instead of BBR | 119 (113) | 900 (779) | No |
| Event loop polls for 1 ms instead of 200 us | 109 (108) | 853 (813) | No |

Filling holes writes each block twice on its first use, and only near writes of at most 64 KiB. It is inside
`LinuxDisk` and changes no byte that a read returns, so neither the protocol nor the simulator knows of it.
Zeroing the files at format time would take 12 s for a default local cluster. A raw device needs neither.

## Wrong guesses

Single runs unless stated.

| Guess | Result |
|---|---|
| Filling only the log suffices | Records 94 to 90 MB/s; locked updates 706 to 811 |
| `RWF_DSYNC` for shards too | Records 94 to 81 MB/s |
| Log writes queue behind bulk writes, so a smaller write budget helps | With 2 MiB instead of 16 MiB, the checkpoint fell from 1,119 to 993 MB/s, and the append p50 rose from 5 to 18 ms |
| BBR's pacing slows the bulk lane | One run gained 13% on the checkpoint; three gave 1,088 against 1,065 MB/s |
| Pieces of 512 KiB pipeline a lone write better | 418 MB/s, against 428 to 543 |
| Terrain reads wait for page faults or miss the CPU cache | Huge pages gave 6,761 and a 32 MiB data cache 7,108, against 7,486 MB/s. An 8 MiB read-ahead gave 7,557 against 7,534 in three runs. |

## Shards in the metadata log

After those changes, an acknowledgement from memory reached 318 MB/s, where the shard writes alone are 40,000
requests per second. Fewer requests need larger ones, so a block server now appends a shard of up to 32 KiB to its
metadata log, in the same batch as the shards and log records of other nodes, and
[writes it back later](../docs/internals/block-servers.md#logged-sectors). Such shards also take the control lane.

**Every figure below is from a machine that other work kept busy to a varying degree**, and whose disk wrote 1,400 instead of
2,000 MB/s. The unchanged binary, 154 MB/s on the idle machine, gave 55 to 114. Only neighboring runs compare.

Three alternating rounds of 16,000 records, twice on each new cluster with disks of 1.5 GiB. The second run is past
the first lap of the log, which fills holes with zeros.

| Variant | First run, MB/s | Second run, MB/s | Write requests | MiB written: first, second |
|---|---|---|---|---|
| Before | 66, 112, 55 | 61, 114, 79 | 202,000 to 237,000 | 2,659, 2,646 |
| Control lane only (`logged_shard_limit = 0`) | 60, 74, 89 | 61, 97, 94 | 206,000 to 219,000 | 2,649, 2,629 |
| Control lane and log | **82, 130, 91** | **79, 115, 123** | 96,000 to 120,000 | 4,117, 2,733 |

The log won all twelve comparisons, by a median of 30%, and halves the requests. The p99 of a write rose from 15 to
30 ms in the quietest round, because the six servers write back at the same time.

Large writes bypass the log. With and without it, a 2 GiB checkpoint gave 635, 594 and 442 against 598, 608 and 592 MB/s
(system tests ran beside the 442), and one node 246 and 274 against 223 and 270. The bytes written were equal within 2%.

### On idle machines

`6f252e7` with and without `logged_shard_limit = 0`, in three alternating runs on each of two machines whose hosts were
shared. The first machine wrote two checkpoints before the other cases. Its first run with the log was slow in every
measure after the first checkpoint, reads included, so the host probably disturbed it.

| Measure | Machine | Without the log | With the log | Ratio of the medians |
|---|---|---|---|---|
| 47,008-byte records, MB/s | 1 | 121, 128, 113 | 71, 168, 135 | 1.12 |
| | 2 | 120, 116, 101 | 131, 136, 122 | 1.13 |
| First checkpoint, MB/s | 1 | 807, 922, 875 | 872, 968, 1,055 | 1.11 |
| Second checkpoint, MB/s | 1 | 983, 1,164, 879 | 579, 1,370, 1,286 | 1.31 |
| One node writes, MB/s | 1 | 415, 399, 427 | 172, 493, 421 | 1.01 |
| | 2 | 442, 424, 373 | 384, 459, 402 | 0.95 |
| 4 KiB sequential writes per second | 1 | 1,161, 1,087, 1,309 | 500, 1,171, 1,138 | 0.98 |
| | 2 | 1,168, 1,230, 1,177 | 1,146, 1,317, 1,133 | 0.97 |
| 4 KiB random writes per second | 1 | 1,179, 1,093, 1,363 | 612, 1,208, 1,181 | 1.00 |
| | 2 | 1,231, 1,383, 1,205 | 1,150, 1,263, 1,177 | 0.96 |

Records gain about 12%, less than under load, and won five of the six comparisons. The losses of up to 5% are within the
variation between runs. The checkpoints bypass the log, so their gain may come from the order: the run with the log
was always second on that machine.

### Design choices

| Choice | Rejected | Reason |
|---|---|---|
| The replay position is in the anchors | A record in the log | A full log could not take it, and a corrupt batch could lose it, after which a replay would overwrite newer data |
| The existing log | A ring of its own | It would need capacity and a second stream of syncs |
| Recovery loads the records into the buffer | A separate replay | One path, and nothing to write before the server starts |

### Variants

Two runs each, of 6,000 or 8,000 records unless stated, in MB/s. None was committed, because each is a constant or one line.

| Variant | Result | Neighboring run without it |
|---|---|---|
| Bulk lane, 16,000 records | 134, 156 | 151, 125: undecided |
| Bulk lane, disks in memory, 16,000 records | 113, 115 | 175, 150 |
| Each commit waits 300 us for more records | 93, 100, with 20% fewer requests | 96, 101 |
| No zeros ahead of log batches | 122, 141 | 159, 162 |
| Zeros ahead of batches above 64 KiB too | 140, 153 | 159, 162 |
| One run of a write-back in flight instead of four (kept, as 256 KiB) | 141, 141; p99 21, 20 ms | 115, 127; p99 27 ms |
| Write-back at 16 MiB | 141, 138; p99 69, 43 ms | 115, 127 |
| Write-back at 512 KiB, one run in flight | 115, 124 | 115, 127 |
| Disks of 512 MiB, whose log finishes its first lap early | 118, 137 | 96, 101 |

Running the cluster with real-time priority to escape the other load gave 41 to 97 MB/s, and no usable comparison.

## What remains

The target of 315 MB/s is missed. With the disks in memory and the machine otherwise idle, one run gave 316 MB/s:
the system calls and wake-ups of 22 messages for each record use the whole budget before any disk time. On the
device, a block trace showed 8,544 small writes, 6,461 flushes and 2,951 writes of ext4's metadata in 1.4 s, and each
byte is now written twice, or three times in the log's first lap. Zeroing the log at format time would remove the
third. Beyond that, the log record would have to be written concurrently with the shards, and replay would have to
verify the extent.

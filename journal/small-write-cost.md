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

## What remains

An acknowledgement from memory reaches 318 MB/s, where the shard writes alone are 40,000 requests per second. That
bounds any change to the syncs on this device. Fewer requests need larger ones: a block server would have to place
the small shards of different nodes next to each other, which regions rule out.

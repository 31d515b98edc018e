# One metanode update for each write, or logged batches

## Problem

Each write changes the size and the block map, which belong to one metanode.

## Options

The synchronous variant flushes before each write returns, with the token pinned. Commit `996d1f8` has it, and
`1763c52` removes it. It still writes the node's log, which a design made for it would omit, so it pays for one
more commit than it must.

16 nodes, MB/s, median (worst) of three alternating runs:

| Updates | 1 MB records | 47,008 bytes | 4,000 bytes |
|---|---|---|---|
| Logged, and sent every 100 ms | 659 (656) | 119 (114) | 21 (20) |
| Synchronous | 590 (547) | 89 (87) | 6.5 (5.3) |

The synchronous variant stays below 1,900 updates per second at every size. Batches send at most 160 messages per
second from 16 nodes, whatever the write rate. 16 writers show the added commits, and not a saturated metanode.

## 700 writers

The same variant on the current metanode, with `bench/many_nodes.py extend` shortened to 50 writes from each of 700 mounts,
and disks in memory. Three alternating runs on a machine with other load:

| | Logged batches | Synchronous |
|---|---|---|
| Writes/s | 17,916, 10,341, 14,495 | 12,922, 7,873, 11,314 |
| Write p50, ms | 30, 55, 39 | 43, 71, 54 |
| Write p99, ms | 78, 139, 85 | 119, 237, 128 |
| Metanode messages for each write | 0.28, 0.40, 0.33 | 1.00 |
| CPU of the metanode's event loop | 27%, 24%, 26% | 38%, 34%, 40% |
| The same for each write, µs | 15, 23, 18 | 29, 43, 35 |

Synchronous updates cost a quarter of the rate and double the metanode's work for each write. They do not saturate it,
because 700 mounts exhaust this machine first ([many nodes](many-nodes.md)). Batches stay below 7,000 messages per
second at any write rate.

The overload appears at protocol level, where 700 writers have no other work:

```sh
sudo python3 bench/many_nodes.py metanode --nodes 3 --block-servers 3 --directory /dev/shm --disk-size 2GiB \
  --batch-size 1 --set flush_interval=1ms --extents 140000
```

| | Batches of 200 | One message for each update |
|---|---|---|
| Updates/s | 535,000, 516,000, 563,000 | 40,700, 69,100, 55,200 (the last two on a quiet machine) |
| Messages/s | about 2,700 | the same as updates |
| CPU of the metanode for each update, µs: event loop; all threads | 1.6; 2.0 (first run) | 17, 13, 17; 33, 27, 32 |

So one update for each write limits a file to about 55,000 writes per second, even with group commit, and each write
then waits about 13 ms for the metanode (700 writers divided by that rate). Batches raise that limit tenfold, and no write
waits for them.

## Choice

Batches. They are faster at every size, so there is no switch.

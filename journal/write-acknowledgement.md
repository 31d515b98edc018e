# When a write returns

## Problem

A write waits for its shards and then for its log record, both on disk. How much would an earlier return gain?

## Options

Commit `996d1f8` has both alternatives and a plan that measures them, and `1763c52` removes them. They are upper
bounds: the first omits the sync that `fsync` would need, and the second does not show a node its own pending writes.

MB/s, median (worst) of three alternating runs:

| Acknowledgement | 16 nodes, 1 MB | 47,008 bytes | 4,000 bytes | One node, 1-8 MiB |
|---|---|---|---|---|
| Durable | 659 (656) | 119 (114) | 21 (20) | 443 (376) |
| From the memory of the block servers | 927 (869) | 318 (305) | 55 (45) | 752 (718) |
| Write-back on the node, up to 64 MiB | 843 (815) | 255 (249) | 35 (34) | 783 (750) |

We expected write-back to be the fastest. It only raises the concurrency, and the device's request rate is the
limit. The main job has little to gain from either: durable writes of 1-8 MiB from 16 nodes are at the disk's bandwidth.

## Choice

Durable. Write-back loses returned writes when the writer dies, which breaks P2. The memory mode loses them when
the block servers lose power together, and a log record can then survive its extent, which breaks P3. A safe
version would need replay to verify every extent and `fsync` to reach every server. Neither has a switch, because
neither keeps the promises as built.

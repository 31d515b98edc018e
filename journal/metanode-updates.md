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

## Choice

Batches. They are faster at every size, so there is no switch.

# Deleting a large file

## Problem

Freeing the 3 TB checkpoint took three to four minutes on 703 machines. The first guess was the free requests, which go to
the leader one at a time. But 3 million extents are only 732 such requests. A local deletion of as many showed two other
costs:

- The block map's 10,000 pages were read one after another.
- Every mapping was first moved to a pending free, through the log and checkpoints. That wrote 470 MB to three replicas
  together, and no extent was freed before all had been moved.

## Changes

1. "Free a deleted file straight from its block map". Once the deletion is durable nothing reads the map, so it need not
   change. No progress is stored: after a crash the next metanode starts again, and freeing an extent twice is harmless.
2. "Read the leaves of a long scan concurrently", up to 32 at a time. Truncation and listings use the same scan.

Three million extents from `metanode_benchmark`, a cold page cache, three block servers in memory, alternating runs on a
machine with a load of 30 to 65:

| | Seconds | Metanode's CPU, s | Metadata written, MB |
|---|---|---|---|
| Before | 16.2, 6.0, 6.1 | 6.4, 4.7, 4.1 | 471, 467, 473 |
| Both changes | 5.0, 2.4, 3.5 | 2.2, 1.4, 1.7 | 0, 0, 9 |

The first change alone took 6.7 s against 10.6 s, in one pair of runs. Loopback hides the round trips, so the simulator
deleted 60,000 extents with 4 to 6 ms in each direction. It does not count CPU time.

| | Simulated seconds |
|---|---|
| Before | 3.71 |
| The first change | 3.54 |
| Both | 1.09 |

## Not measured

[A later benchmark](paged-region-table.md#deletion) includes the region table.

The regions of these extents did not exist, so the leader's work on the region table is missing from all figures. The run on
separate machines was not repeated. Concurrent free requests were not tried. A truncation still goes through pending frees,
because the file stays in use.

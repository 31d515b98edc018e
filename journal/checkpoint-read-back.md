# Reading a checkpoint back through a new metanode

## Problem

At 703 machines, after the metanode was killed, 1 TB was read back at 4.9 GB/s, against 20.9 GB/s without a fault. The
successor had one core and a cold cache. It served 213,877 requests, one for each read, with a median latency of 604 ms,
and read 2,952 pages of the block map.

Two causes fit:

- Each reply has 256 mappings, and a rank that reads every 703rd region uses those of one.
- Pages are read one or two at a time, under the inode's lock, from block servers that bulk reads keep busy. 2,952 pages in
  204 s are 69 ms each. At 128 machines, the metanode's p50 was under 3 ms and its p90 84 to 92 ms, which looks like such waits.

## Options

Reads per second in three alternating runs. The 128 machines read regions of 60 to 120 KiB, so their block servers were
lightly loaded and each full reply served two reads. Their metanode was new, and had one core.

| Variant | 700 mounts on one loaded machine | 128 machines | Metanode's p90 there |
|---|---|---|---|
| Unchanged | 13,294, 12,965, 12,392 | 4,831, 5,182, 5,155 | 46 ms |
| Only the mappings that are read, if a full reply would serve under four reads (`e6f034c`) | 16,302, 16,708, 15,963 | 4,310, 4,434, 4,092 | 10 to 13 ms |
| The same, and 32 leaves are read ahead (`5b3a8f8`) | | 3,986, 4,753, 3,784 | 0.01 ms |

We first blamed the size of the replies, and expected a request to cost as much as 60 mappings. On one core it costs more than
128: twice the requests lost 16%. So single mappings are fetched only if a full reply would serve one read (`1ff33fc`).

Read-ahead removed the waits, but not the limit of that test, which was the number of requests.

## Result

With both, the checkpoint of 1 to 8 MiB regions at 128 machines was read back at 4.8 GB/s after the kill, and the metanode's p90
was 13 ms. Two earlier runs, on other machines, gave 3.4 and 4.0 GB/s. These are single runs. The gain at 703 machines is unmeasured.

Not built: reading pages without the inode's lock, which needs a snapshot of the tree; and one request for the mappings of
a rank's next regions, whose offsets are irregular.

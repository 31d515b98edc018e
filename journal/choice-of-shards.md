# The choice of shards in a large cluster

## Problem

A read of whole rows requests the 16 of 19 shards that it expects to be fastest. On [253 machines](slow-machines.md#what-is-left), 93% of the terrain's reads reconstructed, and on [700](first-run-on-700-machines.md) about all
of them, and 78% of the read-back's. A reader has about four samples of each disk, and none before its first read of a region. So its estimates are noise: it does not avoid the slow machines, and connects to all 19 disks of each region.

## Options

| Option | Verdict |
|---|---|
| The leader's weights as the first estimate | Not built: their latency term exists only during writes, and a terrain file was written long ago. |
| Each block server reports its load in its replies | Not built: the reader needs it before its first request, and a server does not see a slow link. |
| The leader pools the latency ratios of all readers | Chosen |
| A disk without a connection counts 50% slower | Chosen, because each new peer of the 700 machines cost three TCP connections, and the tunnel's CPU time for each byte was 2.4 times that on 24 machines. |
| Connect when the layouts are fetched ahead | Not built: it would open the connections that the previous option saves, all at once. |

## Results

**Neither change has a measured gain on real mounts.** Both are for clusters in which a reader has far more disks than samples, which the shaped network does not reach. In the simulator, a node's first read avoids a
disk of 20 ms that six other readers have met once each. One run of each, with 4 ranks, in MB/s for each machine on a busy host:

| Shaped network | Terrain: before; after | Read-back: before; after |
|---|---|---|
| Pooled ratios and the [shared fetches](shared-mapping-fetches.md): 40 machines at 20 MB/s, 4 of them with 0.08 cores, whose own reads set the rate | 3.5; 3.7 | 5.1; 5.2 |
| Open connections, and a new placement: 36 machines at 20 MB/s | 11.7; 11.6 | 13.4; 13.6 |

In the second row the nodes opened more connections, 725 instead of 492, probably because that placement had left them fewer from their writes.

## What is left

Hedges are too frequent at the start of a saturated read. On 700 machines a quarter of the terrain's reads hedged, and the disks read 11% more than the ranks. The shaped network has about as many hedges as
reads. The probable cause: the mean latency starts at 0, so the first reads hedge after 30 ms. Each overtaken disk is then avoided, and a hedge around an avoided disk is exempt from the budget.
[The cold terrain read](cold-terrain-read.md#wasted-bytes) has the fix.

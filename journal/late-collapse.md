# The late collapse of a checkpoint on 700 machines

## Problem

A second run on 700 two-core machines, of `66134a06` with four ranks each, wrote 3 TB at 24.1 GB/s. [The changes after the first](writers-on-700-machines.md) had gained nothing. All measurements here are from that one run.

| Seconds | GB/s | Limit |
|---|---|---|
| 0 to 8 | Under 7 | The opens |
| 10 to 76 | 28 to 40 | Appends: 82 ms each, in turn on a mount |
| 76 to 112 | 8 to 31 | Regions and their allocation. About 19 s were lost against the rate before. |
| 112 to 125 | Under 7 | The tail, whose last machine lost 52% of its CPU time |

## The cause

Three mechanisms formed a loop.

| Step | Evidence |
|---|---|
| The weights oscillated. | The write rate of a slower machine's disk swung between 0 and 100 MB/s, with a period of 12 to 16 s and a rising amplitude. A weight acts through regions that are reserved 3.5 s ahead, and a share is the weight times the free space, so the gain of the loop rose as the other disks filled. |
| Each swing retired regions. | 5,159 for a low weight, and 6,293 disks marked as slow, against 17,464 reservations. Each retirement costs the leader a release, 19 trims, a reservation and 19 allocations. |
| The leader's machine was saturated. | Busy and stolen time added up to 1.7 of 2 cores. Its cores had 0.4 of the median speed. It needed a whole core while nothing was written, and sent 1.16 GB, of which half was not metadata: mostly, by our calculation, write counters in the views. |
| A late allocation looked like a slow disk. | From 88 to 96 s, the fullest tenth of the block servers got about 11 MB/s on machines that were 78% idle, yet had 5 to 7 writes in progress. Writers cancelled 2,041 shard writes, and retired those regions too. |

## The controller

`patches/weight-model.patch`, on `f0c47607`, is a fluid model with the measured CPU cost of each machine, latencies, reservations ahead of need, retirements and the serial appends of four ranks. It has no leader, so it cannot show the last two steps.
With the old gains it gave 36 GB/s, falling to 29 at 84 s, 8,398 retirements, and 6,254 MB on the fullest disk. The run had 6,286 MB there. [The earlier model](writers-on-700-machines.md#placement) had no latencies, and missed the oscillation.

| Proportional; integral gain | Retirements | 90% have finished after, s | The same with appends of 50 ms in place of 85 |
|---|---|---|---|
| 2; 0.8 (before) | 8,398 | 91.9 | 82.6 |
| No weights | 22,751 | 134.0 | 117.2 |
| 2; 0.8, and free space above the mean does not count | 6,099 | 88.9 | 79.5 |
| 2; 0.8, and a weight rises by at most 0.05 a second | 6,203 | 89.0 | 81.0 |
| 2; 0.8, and errors up to 0.1 are ignored | 8,167 | 91.2 | 82.2 |
| 2; 0.8, and weights of at most 1.5 | 7,839 | 91.5 | 83.1 |
| 0.86; 0.34 | 7,259 | 89.8 | 79.1 |
| 0.5; 0.1 | 3,909 | 86.9 | 76.0 |
| 0.5; 0.1, and free space above the mean does not count | 4,161 | 86.7 | 75.8 |
| **0.4; 0.16** | 4,048 | 86.6 | |
| 0.3; 0.05 | 3,161 | 89.4 | |

Two further seeds gave 8,116 to 8,187 retirements before, and 4,217 to 4,334 with the chosen gains. Those are a fifth of the old ones, so one factor suffices. It applies only above 64 disks, because the small clusters on which the gains were tuned
have shorter regions and a tight limit of the imbalance. The price: with 0.5 and 0.1, the first 8 s were 8% slower, because the slow machines shed their load later. A machine that suddenly became four times slower still had almost no shards 4 s later.

## The leader and the metanode

| Change | Effect at this size, by calculation |
|---|---|
| The pieces that start before a region's first one has ended report no latency, and may stall for 1 s more | A late allocation or a new connection retires nothing. A block server that has just died delays such a piece by 1 s more. |
| A view carries a changed write counter without the rest of the disk's state | Under 10 bytes for each disk, in place of about 38 |
| Trims are paced | About 110 calls a second, in place of up to 700 |
| The interval of the progress reports grows with the members | 200 calls a second, in place of 700 |
| The limits of a streaming writer's flushes grow with the members | About 110 batches a second at the metanode, in place of 370. They had shared the four slots of its log with the appends. |

| Not built | Reason |
|---|---|
| Fewer lease renewals | They are 2,600 of the leader's 4,800 calls a second, but their interval is part of the proof that a node outlasts an election. |
| A longer pacing of allocations | It saves a third of 750 calls a second, and delays the write after each retirement. |
| A longer interval between the batches of a relay | At 110 s the metanode's machine was as busy as before, while the others were nearly idle, and an append took 33 ms. So most of the latency arises elsewhere. |
| A watcher answers once its kernel has the announced size, not the latest | On 64 machines a local announcement took only 2 to 3 ms. |

The second checkpoint of that run showed one more problem, which is open. The role of its log went to the machine of the checkpoint's token server, because only a metanode that has served the checkpoint knows of that load.
Appends took 124 to 141 ms there, until the role left after about 9 s.

## What stands in the way of 40 GB/s

3,011 GB at that rate take 75 s.

| Obstacle | Measurement | What could remove it |
|---|---|---|
| The kernel runs a mount's appends in turn, and each has four round trips between saturated machines. | 912 appends of 82 ms are 75 s by themselves. The sender and its relay took 19 ms, the relay and the metanode 14, the queue 5, the commit 22 and the announcement 22. The idle round trip is under 2 ms. | An announcement during the commit, which needs a tentative size in the watcher's kernel; a monitor on the metanode's machine; or [a node id for each writer](queued-appends.md) |
| The start and the tail | 8 s and 13 s | Faster opens. Ranks cannot leave a slow machine. |
| The CPU of the data machines | 64 machines reached 87 MB/s each with 0.3 idle cores, which would be 61 GB/s. The model needs 76 s for 90% of the machines even with appends of 50 ms. | A network without a tunnel in user space, which took three quarters of the busy time together with the kernel's threads |
| The token server gets a request for each write. | 7,500 a second saturated its machine, and at 40 GB/s the ranks waited 6 to 10% of their time for it. | Several servers for the ranges of one file, or more cores |

From these figures we expected 29 GB/s, and 32 with faster appends. [The next run](where-the-time-goes.md) had 37.4, without a collapse: its ranks waited 1.3% of their time for regions instead of 6.5%.

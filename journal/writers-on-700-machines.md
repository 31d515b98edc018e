# Placement and the leader's work for 700 writers

## Problem

700 two-core virtual machines with 4 ranks each wrote a 3 TB checkpoint at 24.9 GB/s, where the probe reached 63 (one run, before the changes of this entry).
The rate was about 40 GB/s from 24 to 56 s, and 24 to 34 afterwards.

| Finding in that run | Value |
|---|---|
| New RPC connections of the mean node | 418. Above 256 machines, the first packet to a peer can take seconds in that network. |
| Bytes stored on the slowest machines, which had the minimum weight | 0.9 of the median |
| Disks that a writer marked as slow, which retires its regions | 6,014 times, for 20,012 reservations |
| The ranks' time in waits for a region | 11%, nearly all from 60 s on, in bursts about 8 s apart |
| The leader | 63 s of CPU time in 123 s; 1.67 GB of metadata writes, 37,789 pages in 48 checkpoints; 440,447 confirmed shards |
| The rebalancer | 613 moves, during the checkpoint |

The probe keeps 48 peers, and takes the fastest for each call. GyreFS chose 19 of all disks for each region.

**The changes below gained nothing in [a later run on those machines](late-collapse.md).** Their evidence was a model, the simulator and the shaped network.

## Placement

`patches/placement-model.patch` is a fluid model of the scores, the controller and the limit of the imbalance: 700 writers fill the disks to 72%, and one machine in nine is slow, for 60 s on average.
It has no latencies, and does not retire regions. Each row adds one change.

| Change | New peers for each region | Peers of a writer | Stripes with a slow machine | With two or more |
|---|---|---|---|---|
| None | 13.9 | 372 | 49% | 26% |
| The limit of the imbalance follows from the stripe width alone | 13.7 | 366 | 17% | 4% |
| The minimum weight is 1/64, not 0.05 | 13.7 | 366 | 13% | 2% |
| Connected disks are preferred | 0.8 | 42 | 14% | 2% |

**The limit.** A disk could have at most 1.5 times the mean free space. A slow machine reached that when a third of the file system was full, and then got 1.5 times the mean share.
Full stripes only need that no failure group has more than a nineteenth of all free space, so the constant is gone. The mean now counts each disk with its mean weight, because
the empty slow disks would otherwise make all others look too full. The price: a file system that fills beyond an estimated 85% then writes mostly to its slow machines, and the unintended part of the
imbalance doubles (a standard deviation of 5 points in place of 2.3), which is work for the rebalancer.

**The peers.**

| Option | Verdict |
|---|---|
| A fixed subset of the disks for each writer | Not built. It needs a fallback for full, slow and dead disks, and ignores the connections that reads have opened. |
| Keep the disks of the previous region | Not built. Each replaced disk would be a new peer, and 19 candidates leave no choice for the balance. |
| A factor on the score of connected disks | Rejected. A single writer would stay on one stripe until it was much fuller than the others. |
| Count the open regions of connected disks less | In the model, factors of 0.8, 0.67, 0.5 and 0.33 gave 2.3, 1.4, 0.7 and 0.5 new peers. With 0.5, four writers on 40 disks kept their stripes too, which leaves a rebuild few sources. |
| **Count the open regions beyond the fourth 2.5 times on the other disks** | Chosen. It changes nothing for a few writers, or where all disks are connected. The model has the equivalent discount. |

**Regions on a disk that becomes slow** are retired by the reply to the next progress report. That is limited to 50 regions a second, because each replacement costs the leader 19 urgent calls.
The first version replied with the weights of the first report of a burst, and so retired the regions of only some slow disks. The faster writers then queued on the remaining one, which `SaturatedDiskTest` showed.
The reply now waits 100 ms for one update that includes all reports. The threshold was raised from a weight of 1/8 to 1/4 during that search, which did not fix the test.

Shaped network, 24 machines of which one has a third of the link rate, 144 MiB each, one run of each on a loaded host:

| | End of the median machine, s | MB on the slow machine's disk, of about 190 | Share of the roofline from 20% to 80% |
|---|---|---|---|
| Before | 13.8 | 64 | 0.77 |
| After | 11.2 | 26 | 0.83 |

With 36 healthy machines, one run each gave 0.72 of the roofline with one rank and 0.75 with eight, together with other changes. **The targets of 0.75 and 0.80 are missed.**

The rebalancer now also yields to reads, and for 20 s after heavy traffic.

## The leader

The cluster record takes the write counters of all disks at once, every 4.9 s with 700 members. Each disk's task then changed the record of each of its regions, so one burst had about 19,000 changes.
They filled the table's write buffer and its log, for which reservations and allocations wait. And each checkpoint rewrote one leaf of the disk index for each disk, once the table was large enough to have them.
That these two caused the waits is inferred from the counters and the period. The simulator has no cost for CPU time or bytes, and shows no wait.

`patches/leader-load-test.patch` makes 350 simulated nodes reserve and close 30 GiB a second on 700 disks, for 90 s. Each row adds one change. Both patches apply to `8c58be53`.

| Change | The leader's metadata writes, MB | Pages | Confirmed shards | Allocation calls |
|---|---|---|---|---|
| None, regions of 150 MiB | 508 | 10,006 | 326,686 | 104,745 |
| One change of a record for all its confirmations, in steps of 256 regions; unchanged counters are not written | 450 | 10,008 | 326,686 | 104,732 |
| A busy store with over 4 MiB of dirty pages waits for the limit of its log | 385 | 6,116 | 326,686 | 104,732 |
| Regions of 400 MiB, as 700 writers now request | 175 | 2,823 | 119,149 | 90,320 |

The longer reservations also start 3.5 s ahead of need, in place of 1.5 s. A new leader may have to replay up to 4 MiB of log, where it had about 2; that was not timed.

The same profile showed that each block server compared every disk's name with every other after a lease renewal, which was half of the simulation's CPU time. It now compares them by index.

## Options that were not adopted

`patches/write-path-experiments.patch`, on `8c58be53`, selects each but the first with `GYREFS_EXPERIMENTS`.

| Option | Result |
|---|---|
| At most 2 MiB of shards in flight, so that messages do not queue behind them in a host without priorities | `shaped_network.py --host-fifo` with 22 machines, 4 ranks and 15 ms: 0.64 of the roofline, against 0.73 without the bound and 0.78 with priorities. The median append fell from 235 to 94 ms. One run each. |
| Return after 18 of 19 shards (`late`; the patch is an unsafe upper bound) | With the slow link above, 12.2 s and 0.84: no gain beside the new placement. A safe version needs only the open region as its durable note, and a verification after the writer's crash. It would keep the tolerance of `f` groups, but not that of a third disk, which the fault tests require. |
| The log record beside the payload | Not built. The log took 3% of the ranks' time on 700 machines, and a prefetched payload has nothing to overlap. |
| Scheduler slices of 100 µs for the event loops (`slice`) | On 24 machines the loops waited for a core a quarter of the time. In a test program beside busy processes of other sessions, the mean wake-up took 150 to 170 µs in place of 330 to 500. Not measured in a checkpoint. |
| All transfers, or all FUSE reads, on the event loop; other jobs before transfers; no spinning | Not measured |

## The cost on one machine

`8ff06373` alternated with `51a34ac6`, which has all changes after the run on 700 machines, snapshots and buffered files. Each run made four checkpoints of 4 GiB on a new cluster with 16 mounts and 6 disks in memory,
on 32 idle cores, after one warm-up of each version.

| Run | `8ff06373`, MB/s | `51a34ac6` |
|---|---|---|
| 1 | 3,702; 3,697; 3,496; 3,111 | 3,658; 2,194; 2,423; 2,937 |
| 2 | 3,517; 3,510; 3,527; 3,449 | 3,433; 2,641; 2,532; 3,217 |
| 3 | 3,580; 3,272; 3,455; 3,436 | 3,455; 3,690; 3,484; 3,518 |

The first checkpoints are equal. **In two runs of three, the second and third lost a quarter to two fifths.** [The probable cause](repeated-checkpoints.md) is a short stall of a block server, whose effect lasted 10 s.

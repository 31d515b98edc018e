# Placement by load

## Problem

A checkpoint ends with its slowest rank. Where every machine has a writer and a block server, a slow machine also serves an equal share of all shards.
A prototype that weighted the disks by CPU load gained 1.24 on 96 one-core machines. But it turned the rebalancer off, filled fast disks up to three
times sooner, and saw no saturated disk or link. [Shard placement](../docs/internals/shard-placement.md) describes the result.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| Path of the CPU load | In each write's reply, and then in the writer's next reservation (prototype) | Rejected. The values are as old as a region, and a disk without shards reports nothing. |
| | In the block server's lease renewal | Chosen. It adds no message, and a new leader has all values at once. |
| Saturated disks and links | Weights that equalize the latencies (prototype) | It starved idle machines. |
| | The disk's busy time; the interface's speed | Not built. An SSD is always busy long before it saturates, and a virtual interface has no speed. |
| | The excess over the median latency, converted to a utilization | Chosen. It counts only where it exceeds the CPU load. Tested only in the simulator, with slow disks. |
| Capacity | Weight times free space (prototype) | Rejected. The last free space is on a few slow disks, too few for a stripe. |
| | A limit relative to the free space, at which the preference reverses | Chosen. A preference that only fades would not suffice, because the other disks keep weights above 1. |
| Rebalancer | A fixed wider tolerance | Rejected. At 20% use, an added disk would be within it. |
| | A tolerance from the stored mean weights | Chosen. An added disk has the weight 1, and a leader change loses nothing. |

The controller's gains are the prototype's. The price of the full capacity is that a slow machine gets more than its share once it is at the limit.

## Measurements

96 one-core virtual machines wrote 250 MiB each in 16 + 3 stripes. Their speeds differ by up to a factor of 2, and their network is a user-space tunnel on the
same core. Temporary switches alternated the variants in one running cluster, so each run began with regions of the previous variant. These runs did not read the
data back. Rates are MB/s for each machine.

| Variant | `--no-log --write-only` | Default, with the log and the monitor |
|---|---|---|
| Equal weights | 31.3, 31.0, 30.5 | 21.7, 22.2 |
| Weights | 35.2, 33.7, 35.8 (**1.13**) | |
| Weights, a local shard, loaded disks first, early connections | 34.9, 36.8, 33.5 (1.13) | 25.8, 26.6 (**1.19**) |

The first checkpoint of a new cluster had 31.0 in the last variant: it opens all connections, and the weights are still 1.

| Part | Finding |
|---|---|
| While all ranks write | About 41 MB/s without the log, with or without weights. The median core is 78% busy. |
| Tail | Weights halve it: the ranks ended within 1.5 s instead of 3 s. The busiest machine used 5.0 to 5.4 CPU seconds instead of 5.8 to 6.3, at a mean of 4.5. |
| `fsync`; `close` | Up to 16 ms; 1 ms at the median |
| `open` | 60 to 350 ms at the median, for each of two files. This is most of the ramp, and is not fixed. |
| Reservations | About 0.1 s for each rank of a new cluster, nearly all in its first second |
| Shards of a write | The first takes 25 ms, the median 35, the second last 71 and the last 90. The first takes as long when most machines are idle, so that is probably the writer's own queue. No variant changed these values without the log. |
| Appends | With `--write-only`, twelve runs with a median append of 38 to 72 ms had 25 to 29 MB/s. A warm run with the log's metanode on a fast machine had 17 ms and 33.0. |

## Wrong guesses

- We suspected that saturated machines are marked as slow, which retires their regions. That happened in none of the first 15 runs, and up to 10 times in later ones.
- A local shard, and sending to the loaded disks first, each seemed to cut the last shard from 73 to 67 ms, in two runs. But those runs also had slower
  appends, so fewer writes overlapped. Without the log, `e8ee996`, which adds both, gains nothing measurable. The prototype had found the same for the local shard. The early connections
  of that commit aim at hundreds of machines, where they were not measured.
- Equal CPU loads hide which machine is fast, so the metanode role went to slow machines until it also considered the speed of the core.
- One run each showed no clear effect of regions for 1 s with twice the proportional gain (26.4), or of block servers at nice -10 (28.7) and 10 (25.6), against 26.0 to 28.4.
- In the prototype, a choice among several open regions, pacing the shards and acknowledging 18 of 19 gave no clear gain either.

## The leader's work

700 writers with one region of 19 shards in 3 s would cost 4,400 allocation calls a second. The prototype delayed each call by 300 ms, which would stall a fast single writer.
The calls are now paced to 1,000 a second, so they wait only if there are many, and never while a write waits for the reservation. The delay is at most 0.5 s, which bounds the rate at two calls
a second for each disk. These figures are computed. On 96 machines the leader's process used 0.5 to 1.0 CPU seconds for a checkpoint and its removal.

## The probes of the repair throttle

[The throttle](rebuild-on-many-machines.md) measured a server's peak by lifting its limit for 3 s, on all servers at once.

| Option | Verdict |
|---|---|
| Each server at another time | Known to fail: a step is as slow as its slowest server. |
| No probe | Rejected. A light load that never pauses would hold a rebuild at 4 MiB/s. |
| Double the rate each second, and halve it when the clients lose 1/16 | Chosen. In the simulator, saturating clients keep over 3/4 of their rate in every second. Not measured on machines. |

The peak was the lower of two consecutive seconds. A probe that backs off has only one second at the top, so a rebuild under a light load reached 67% of the
capacity, where the test requires 70%. The peak is now the mean of two seconds.

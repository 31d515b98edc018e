# The slowest machines of a job

## Problem

On 253 virtual machines, the last 1% of a checkpoint took a third of its time, and the slowest rank read the terrain at a fifth of the median.
The benchmark reported only percentiles over all ranks, so nobody knew which machines were slow, or what they waited for.

## Method

`gyrefs bench --timeline` records each call. `scale_out.py series` stores those records with the counters of each daemon, the machine's CPU times and
its TCP round trips, and `scale_report.py` lists the slowest machines. The leader exports how long all writers waited for each disk, compared with the
median disk of the same stripes.

`shaped_network.py` runs the same series in network namespaces. The test kernel has no netem, so `delay_line` delays packets through a TUN device, which
keeps segmentation offload. NFQUEUE would save two copies, but needs iptables and another library.

## Diagnosis

64 two-core virtual machines and 3 managers, `f65ffabd` with the new counters, 1,000 MiB each, one run. Traffic passes through a user-space tunnel on the same cores.
The checkpoint with one rank on each mount, in ms for each step:

| Machine | Stolen CPU time | Payload | Log | Size | Append | Token; region | Its block server's mean write | Smoothed round trip |
|---|---|---|---|---|---|---|---|---|
| The slowest | 62% | 105 | 14 | 0 | 29 | 0; 0 | 44 | 20 |
| The third slowest | 39% | 88 | 12 | 2 | 22 | 0; 0 | 22 | 16 |
| The median | 8% | 59 | 7 | 24 | 18 | 0; 0 | 6 | 8 |
| One without steal | 0% | 53 | 8 | 34 | 15 | 0; 0 | 2 | |

**The slow machines are those whose hypervisor steals their CPU time**, about one in nine. They look idle: the slowest was 18% busy. A thread that wakes up there waits
milliseconds for its virtual core, so each handoff between threads and each serial round trip costs more. The same machines are the slowest in every phase, and in the probe
the slowest machine has 0.55 of the median too. They delay the others in two ways: each write waits for its slowest shard, and each new size for the slowest watcher.

Wrong guesses:

- **Tokens and regions.** We had planned to request both ahead and in batches. Their waits are 0.3 and 0.03 ms for the mean write.
- **The load misses these machines.** It does not, because stolen time counts as used: all of them had the minimum weight of 0.05. They still stored a quarter of the median,
  because the limit of the imbalance raised their effective weight to 0.5 when the file system was 30% full.
- **Distance.** The minimum round trip of the slow machines is 2 to 3.5 ms, against 1.5.

The shaped network showed a further cause. The load was the larger of the CPU utilization and the latency term, so on busy machines a link with a third of the rate kept the weight 1.

## Changes

| Change | Shaped network, one run of each | Before | After |
|---|---|---|---|
| The load is the sum of both terms | 36 machines at 20 MB/s; 3 with a tenth of a core, 2 with 20 ms more: checkpoint; read-back, MB/s | 7.8; 11.2 | 8.7; 12.4 |
| | A barrier, and 4 links at a third of the rate: share of the bound; the median machine's time in `write` | 0.89; 26 s | 0.94; 15 s |
| The attenuation of a weight has the exponent 8, not 3 | Computed: the effective weight for 0.05 at 70% of the limit | 0.55 | 0.13 |
| Read-ahead of the writer's next extent | 24 machines at 60 MB/s, 4 ms, 3 with 30 ms more: read-back, MB/s. This includes the first two changes. | 29.1 | 36.4, 37.0 |

With 8 ranks on each mount, the same barrier and slow links gave 0.60 of the bound at `a8c91ce3`, because half of the payloads that were stored ahead went unused.
With `write_prefetch_size = 0` it was 0.87.

The sum also takes shards from a machine that is only distant. That is right while the others have capacity, and their CPU load or latency rises otherwise.

### The read-back

A rank reads the unequal records of one writer. The terrain, which is read ahead, reached 0.98 of the probe on the 64 machines, and the read-back 0.80: each read waited
for its mapping, in the first 5 s for its token too, and then for the slowest of 16 shards.

| Option | Verdict |
|---|---|
| Read the next rows of the region without a mapping | [Lost earlier](streaming-reads.md#the-read-back): its loads did not match the writes, and included unwritten rows. |
| Scan the block map from the current read on | One entry for each rank and read |
| Look up the mappings around the mean distance, and take the one that continues in the region | Chosen. The range grows with the square root of the ranks, about 80 mappings for 700. The next read uses the same reply, so the metanode gets no more requests. |

With several ranks on a mount, their writes alternate in its regions, and the pattern does not occur. Those ranks have several reads in flight anyway, and reached 0.97 of the probe.

A sequential window of 200 ms of the reader's rate, instead of 60 ms, gained nothing in the shaped network (39.2 against 39.6 MB/s).

## 253 machines

`076a0bed`, which has these changes and those to the network, the sizes and the appends. One run, with every byte verified. MB/s for each machine until the slowest has
finished, and in parentheses from 20% to 80% of the bytes; for the probe, its median machine.

| | 1 rank | Probe | Share | 4 ranks | Probe | Share | Target |
|---|---|---|---|---|---|---|---|
| Checkpoint | 18.9 (23) | At most 40.4 (93) | At least 0.47 | 30.8 (53) | 72.4 (133) | 0.43 | 0.8, **missed** |
| Cold terrain | 32.5 (89) | 47.7 (104) | 0.68 | 48.1 (110) | 62.4 (151) | 0.77 | 0.9, **missed** |
| Read-back | 39.2 (58) | 47.7 (104) | 0.82 | 46.9 (101) | 62.4 (151) | 0.75 | 0.9, **missed** |

The slowest machine of the first probe did not finish within its time slot. The stolen time of a machine changes within a minute, so each figure has another slowest machine.

- The slowest machines lost 55 to 65% of their CPU time. They stored 14% of the median, against 25% on the 64 machines. Their own payloads took 2.5 times the median, and in the probe they take at least 2.3 times.
- **With one rank, the metanode was one of them.** It had won the race to create the file, lost 26 to 56% of its CPU time, and kept the role, because 0.5 idle cores do not count as saturated.
  Its requests took 90 to 200 ms, and the median rank waited 19 of its 47 s for sizes. With four ranks, the metanode lost 6%, and that wait was 0.9 s.
- With four ranks, the median rank spent half of its time in appends, which the kernel runs one at a time for each mount.
- The read-ahead of the next write found 55,182 of 56,428 reads, and doubled the mappings that the metanode returns. While the slow machine had that role, the mean rank read about
  50 MB/s, and after the role had moved 85. `d6fd493` had 74 with a faster metanode, so this read-ahead makes the reads depend more on the metanode's machine.

`d6fd493` ran afterwards on the same machines, once:

| | 1 rank | Ratio of `076a0bed` | 4 ranks | Ratio |
|---|---|---|---|---|
| Checkpoint | 16.1 (24) | 1.17 | 18.7 (29) | 1.65 |
| Cold terrain | 39.6 (85) | **0.82** | 37.0 (101) | 1.30 |
| Read-back | 27.8 (74) | 1.41 | 30.8 (103) | 1.52 |

The terrain's path has no change of its own, and its rates from 20% to 80% differ by under 10%. So its ratios probably show only which machine was slowest at the time.

| Further checkpoints of `076a0bed` | MB/s |
|---|---|
| 1 rank with `use_size_marker`, without the terrain before it | 24.4 (47) |
| 4 ranks with a barrier after each step | 23.3 (26) |
| 4 ranks, the node bound to one core and the block server to the other, to save handoffs between cores | 29.9 (60): no clear gain |

## What is left

The last three rows led to [later changes](writers-on-700-machines.md) of the placement.

| Finding | Idea |
|---|---|
| A slow machine pays for the payload, the log record and the append in turn. If its payload took only as long as the probe's, the other two would still limit it to about 0.6 of the probe. | [One durable phase](not-merged/one-durable-phase.md) removes one of the three round trips. |
| The metanode role does not see stolen time as such. Since this run it leaves a machine with under 0.75 idle cores, which is unmeasured there. | Add stolen time to `CpuLoad`, and move a busy inode from a machine that loses more than a fifth. |
| 93% of the terrain's reads reconstruct. Among 253 disks, a reader's estimates are mostly noise, and the parity shards that it then prefers are those on the slow machines. | Give the readers the leader's weights as the initial estimate. |
| The first terrain read opens up to 150 connections on each machine. | Connect when the layouts are fetched ahead, or keep a writer's regions on fewer disks. |
| The rebalancer started in the checkpoint's tail, when the writes were no longer heavy, and moved 112 shards. Its targets are the emptiest disks, which include the slow ones. | Let it wait for some seconds without heavy writes. |
| Weights act only on new regions. In the first 64 MiB of each writer, a slow link still got 0.8 of a share. | Let the reply to a progress report retire the regions on such disks. |

# 128 ranks on each of 253 machines

## The question

0.5.0 failed the main job on 253 machines with 128 ranks each: 976 and 2,990 calls gave EIO in two runs without a fault, calls took up to 86 s, and two healthy nodes lapsed.
The causes were fixed on one machine, where 32 cores limit the job to about 4,000 ranks and a round trip takes microseconds. Do the fixes hold for 32,384 ranks and real round trips,
also when the machines of the leader and of the metanode are lost? Only separate machines can answer that, and 256 are the smallest cluster on which the failure was seen.

## Method

`3aeb5b30`, with default settings. 253 virtual machines of two cores had a node, 128 ranks and a block server with 7,500 MiB; three more had a manager and an idle mount. All traffic passed through a
user-space tunnel on the same cores, the idle round trip was 2 ms, and some machines lost 40 to 66% of their time to the hypervisor. For 64 s, each rank wrote an unaligned region of 3 MB on average and appended 64 bytes,
without a barrier. A monitor polled both files. Every call was recorded outside the file system, and another machine verified each record. The checkpoint was deleted between the runs. The cluster cost 102 core-hours.

## Results

| Run | Fault | Written and verified | Final fill | GB/s from 8 to 56 s | Failed calls | Lapses of healthy nodes | Longest call | Longest `stat` |
|---|---|---|---|---|---|---|---|---|
| 1 | None | 1,146 GB | 82% | 13.7 to 19.6 | 0 | 0 | 12.3 s | 1.5 s |
| 2 | None | 1,244 GB | 89% | 18.3 to 21.0 | 0 | 0 | **44.5 s** | **3.7 s** |
| 3 | The leader's and the metanode's machines are cut off for good at 27 s | 1,014 GB | 72% | 17.5 to 21.8 before, 16.9 to 18.2 from 40 s on | 0 | 0 | 18.6 s | 8.5 s |

So the errors and lapses are gone. Run 2 misses the bounds of 20 s for a call and 2 s for `stat`: its rate fell to 2 GB/s once the file system was about 85% full, because
[only slow machines had space left](bugs/slow-disks-take-the-last-writes.md). Until 56 s, its longest call took 15 s. A second run within both bounds is still missing.

| Run 1 | p50 | p99 | Longest |
|---|---|---|---|
| `open`, s | 1.36 | 6.8 | 10.7 |
| Write, s | 0.07 | 4.0 | 8.0 |
| Append, s | 5.1 | 7.4 | 12.3 |
| `stat` of the monitor, s | 0.18 | 1.4 | 1.5 |

Half of the machines ended 1.7 s after the deadline, 90% after 3.0 s, and the last after 5.4 s. An append waits about 5 s because the kernel runs a mount's 128 appends one at a time, and each took 37 ms.
In run 2, the median machine was 75 to 79% busy during the steady part, stolen time included.

In run 3, a new leader had its role 2 s after the cut. It fenced the old one 4.1 s later, and ended both replays after 3.0 s more. No call ended for about 9 s.

The checkpoint's role still moved four times in run 1, 7 to 33 s apart, mostly among the three spare nodes and for stolen time or saturation. The lowest rate, 13.7 GB/s, coincides with a move of the log's role. The first metanode of
each new file was the same machine with ranks, which gave the role away within 2 s of the start. After run 3's fault, one of the two roles stayed on a machine with ranks for the rest of the job, and the rate was 0.87 of that before.

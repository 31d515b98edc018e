# Slow machines receive the last writes of a large cluster (open)

**Found by** the [run with 128 ranks on 253 machines](../dense-nodes-on-256-machines.md), model-labelled.

## How it showed

Without a fault, the checkpoint ran at 20 GB/s until the file system was about 85% full, and then at 1.4 to 5.6 GB/s. Calls took up to 44 s, and none failed. The median machine fell from 77% to 27% busy,
while a few stayed at 92 to 95%, of which 41 to 66 points were stolen time. The nodes cancelled and rewrote 22,066 stalled shard writes, against 3,170 in the run before, and wrote about 65 GB more to the disks than that run's ratio predicts.

## Cause

[Placement by load](../placement-by-load.md) lets the disk of a slow machine keep `1 + c` times the mean free space, and `c` is 6.2 with 253 failure groups. After the first run, at a fill of 82%, the median disk was 88% full,
and the emptiest ones 21, 31 and 32%. The three busiest machines at the end of the second run had the emptiest, the 17th and the 11th disk of that list. All disks must become full together, so from its limit on
such a disk receives up to seven times the mean share, and every stripe with it waits for it. The disks' usage was not sampled during the collapse, so this is inferred from those two observations.

0.5.0 probably showed the same on such a cluster: its rate fell from 9 GB/s to 0 while it filled, and writes waited for up to 52 s before their ENOSPC.

## A lower limit, which failed in the model

The [fluid model](../late-collapse.md#the-controller) of 700 machines ran with a cap on `c`, the present gains, and appends of 50 ms. The figures are the seconds until 90% of the machines, and all of them, have finished.

| Final fill | `c` = 18, as now | 6 | 3 | 1 | 0.5 |
|---|---|---|---|---|---|
| 53% | 52, 62 | 52, 62 | 52, 62 | 60, 69 | 70, 84 |
| 77%, as with 3 TB | 75, 89 | 78, 91 | 89, 112 | 103, 119 | 111, 128 |
| 89% | 99, 121 | 112, 128 | 118, 147 | 130, 146 | 135, 156 |
| 96% | 122, 145 | 128, 149 | 132, 160 | 141, 160 | 146, 173 |

No cap gains at any fill: the slow machines must store their bytes in the end, and a cap only makes every stripe wait for them earlier. So the limit stays. The model does not reproduce the fall to a tenth of the rate,
probably because it has no cancelled shards, so it says nothing about the longest call.

## Options that were not built

| Option | Expected effect |
|---|---|
| Let the rebalancer remove the imbalance while the cluster is idle | Right for real disks, of which one checkpoint fills a small part. It does not help a burst that fills the whole file system. |
| Do not cancel a stalled shard if every disk with space is slow | Saves the repeated writes, about a third of the traffic in that phase. |

Each needs machines of unequal speed to measure.

# Writing around a slow block server

## Problem

With one of six block servers limited to a tenth of its write rate, a checkpoint ran at 29% of its healthy rate.
The target is 70%.

## Profile

Case `slow_server`, 16 nodes, 2 GiB. The nodes classified the disk as slow 22 times, so detection worked, and it
rarely repeated. But they wrote 1.625 bytes per byte, between 1.506 for 4 + 2 and 1.673 for 3 + 2: over a quarter
of the checkpoint still used the slow disk, and single writes took 1.3 s. The code has three causes, whose shares
were not measured separately:

- A node needed eight slow pieces, which is two or more writes, and waited for each of them.
- The manager refuses a narrower stripe once a quarter of the capacity is in use, and it counted the unused rows of
  reservations as in use.
- A reservation that was in flight during the detection still used the disk.

## Change

A piece whose last shard takes four times as long as the others, plus 100 ms, marks the disk as slow. The node
cancels that shard write, which quarantines its sectors like those of any cancelled write, and writes the piece to
another region. A write still returns only when every shard of its extents is durable. The manager now uses the
free space that `df` shows, and the node retires a region that was requested before its disk became slow.

MB/s in three alternating runs on a loaded machine, where the healthy rate is that of a new cluster:

| | Healthy | One server slow | Longest write, ms |
|---|---|---|---|
| Before | 605, 616, 447 | 144, 131, 103 | 1,311, 2,111, 1,686 |
| After | 577, 586, 571 | 566, 576, 673 | 529, 599, 544 |

About 70 pieces of 2,000 are written twice, and none in the healthy runs whose counters were read.
On a quiet machine, three runs gave 1,091, 1,257 and 1,174 MB/s, against healthy rates of 1,156, 1,300 and 1,307.

## Limit

If every stripe needs all disks and more than a quarter of the capacity is in use, writes still run at the rate of
the slow disk. A narrower stripe costs capacity, and nothing widens it later.

## Reverted

The change is commit `f2e75e3`. In the whole test suite, where many clusters share one disk, healthy disks stalled for
100 ms often enough that three capacity tests failed: a file system held 95.8% of what `df` had promised, and cycles at 93%
got ENOSPC. The likely cause is the narrower stripes that followed each false alarm. A false ENOSPC is worse than a slow
checkpoint, so the change was reverted, and the figure is 29% again. It can return once repair widens narrow stripes, or for
clusters with more disks than a stripe, where avoiding one costs nothing.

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

## Faster detection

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

## Reverted: false alarms cost capacity

That change, `f2e75e3`, was reverted by `402cc63`. In the whole test suite, where many clusters share one disk, three
capacity tests failed: a file system held 95.8% of what `df` had promised, and cycles at 93% got ENOSPC.

Two copies of the capacity tests beside six `fio` writers did not reproduce that: 22 of 22 passed, with at most four
cancelled shards in a test. A direct stall did. While a thread stopped a random block server for 100 to 400 ms, again and
again, 6 of 8 tests of `test_space_reuse.py` failed, and the file system held 82% of the promise. The code without the
faster detection passed all 8.

The cost is larger than the ratio of the codes suggests. On six equal disks, 3 + 2 strands the sectors of the sixth, so a
byte takes the capacity of 1.33. A node remembers each false alarm for 10 s, so it soon avoids three disks, and writes
three copies.

## Options

| Option | Result |
|---|---|
| Stricter detection | Not built. It makes the loss rarer, but a disk that is really slow still breaks the promise of `df`. |
| A budget that `df` holds back | Not built. The 2 GiB of the benchmark alone would need over 4% of its capacity, for ever, and a larger checkpoint would be slow again. |
| 4 + 2 without the slow shard, repaired later | Not built. Acknowledged data would survive only one failure. |
| Widen narrow regions later | Chosen. It also restores the capacity after a dead server returns. |

Widening alone guarantees nothing, because writers are faster than the copy and can take the space that it needs. So
the manager pins the sectors of the wide copy when it grants a narrow region, and a writer without space waits while
any are pinned. The copy waits 30 s unless space is short, so that it does not compete with the checkpoint.

## What went wrong on the way

- The first version still failed 3 of the 8 tests under stalls. Widening a region of three copies frees space on three
  disks only. Writers took it at once, as three copies again, and those regions counted as narrow by necessity: at ENOSPC,
  130 MiB were such copies. Now no stripe is narrowed by a full disk while a copy is pending.
- A wide row can include the payloads of a narrow row that is freed and reused. Zeros there would have valid checksums,
  and a reader with an outdated block map would return them. They are filler instead, which makes a reader confirm its
  extent with the manager. A list of the holes in the layout was the alternative, but it has no bound.
- 4 of 1,500 seeds of the random fault test reported invalid sectors, because the checker had loaded the table before a
  widening. fsck had the same race, and now repeats such a check.
- One run of the whole suite gave ENOSPC directly after the recovery of a node that had kept an unlinked file open. It did
  not recur in 48 runs of either version, so its cause is inferred: reclamation treated a member that exceeded its 2 s,
  or whose recovery ended during a round, as having nothing to free. A simulated node that reclaims for 7 s got the same
  false ENOSPC. Both cases now defer it.
- One of 20,000 simulation seeds stalled a write for 60 s on a full file system, behind a broken link to one disk. The write
  waited for widening, while its earlier pieces kept the regions open. Each round ended after 20 s, and the next pinned new
  targets. Such regions now give their targets up after 1 s. Dropping the pieces instead would repeat for ever if the write
  fits only without targets.

## Result

Case `slow_server`, MB/s, in three alternating runs on a loaded machine:

| | Healthy | One server slow | Ratio |
|---|---|---|---|
| Before | 696, 580, 697 | 145, 97, 160 | 0.21, 0.17, 0.23 |
| After | 693, 670, 715 | 587, 554, 655 | 0.85, 0.83, 0.92 |

An earlier series, before the changes to fsck and reclamation, gave 0.92, 0.80 and 0.91. The gain is that of the faster
detection. Widening adds no speed, and the timed checkpoint ends before its delay does. Under the stalls, the 8 capacity
tests passed in five runs of five.

## Limits

- Until its copy is done, a byte in 3 + 2 holds the capacity of 2.33, and narrowing stops when less than a quarter of the
  capacity is available. So about a third of an empty file system can be written around a slow disk in one burst.
  Beyond that, and on a file system over three quarters full, writes run at the rate of the slow disk.
- Every byte must reach the slow disk in the end, through the leader. The rate of that copy was not measured.
- With more failure groups than one stripe, avoiding a disk narrows nothing, and none of this applies.

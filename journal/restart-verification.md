# Restarts without verification

## Problem

Each start of a block server had a new boot id, and every shard with another one was read and verified. That is what finds a disk that was rolled back, but it
takes as long as reading the disk: hours for each server of a rolling restart.

## A counter alone is not enough

The plan was a durable write counter in each lease renewal, and a verification if a start reports a lower one. It has two gaps.

**A rollback to a state after the last report.** The disk acknowledges writes between two reports. A snapshot from that time has the reported counter and lacks
those writes. To the leader it looks exactly like a crash, so no single value can be both exact and unchanged by a crash.

| Option | Result |
|---|---|
| Acknowledge a write only after its report | Adds a commit of the cluster record to each write. |
| Put the counter in each write's reply, and let the nodes report the highest | Direct writes have no log record, so each sync would need a further, ordered write of the counter. If a node dies with the disk, as on one machine, everything is verified. |
| Store those counters with the log records that name the extents | Exact, but it adds six records to each small write's commit, and does not survive a log record that is concurrent with its shards. |
| Store on the disk the lowest open region id, and verify from there | No commits at all, but it misses shards that repair has moved into old regions. |
| Verify the recent shards after every restart, and confirm the others | Chosen. |

The chosen design leaves the boot id as it was, and adds a second id that a shard gets only after the counter that covers it is committed. So a missing
confirmation costs a verification and never a loss, and the write path is unchanged. It costs one anchor write a second on a disk with closing regions, one more
update of each region record for each shard, and one view change a second.

**A rolled-back disk that passes the old value again.** The comparison is made at the first report of a boot, and only the leader raises the counter, so the disk
cannot catch up unseen. But with steps of 1, a disk at 6 that is rolled back to 0, repaired and confirmed up to 2 could then be replaced by its snapshot with 6. The
leader therefore passes its epoch, which each boot raises, and the counter jumps to a multiple of it.

## Result

Seconds from `gyrefs cluster start` until `gyrefs status` is healthy, which includes a fixed wait of 0.2 s. Three disks in memory hold a 3 GiB file, 1.5 GiB each. Three
alternating runs on a loaded machine:

| | After SIGTERM | After SIGKILL |
|---|---|---|
| Before | 3.10, 2.74, 2.96 | 2.84, 2.56, 2.76 |
| After | 0.34, 0.36, 0.35 | 0.34, 0.34, 0.31 |

The tests check that such a restart reads no byte of the data area. A larger disk was not measured.

`DiskRestartTest` rolls a disk back to the state after each of its writes in a workload with a restart and a wipe, at four later times each, and then checks every
sector. It has one test for each of four guards: the comparison, the wait for the commit, the epoch, and the reset by a corrupt log.

## What went wrong

- fsck assumed that the region table does not change once repair is done. In 1 of 400 seeds a confirmation caused a checkpoint, which deleted pages that fsck was about
  to read. It now repeats such a check.
- Each committed counter sends the states of all disks to every member. With 2,000 of each that would be 160 MB/s, so the interval grows with their product.

# A write to a slow disk waits for a minute for write-backs

Found by simulator seed 14500527 `--lasting-slow-disk` on 2e09b61.

## Symptom

One disk took 1 to 4 s for each operation, which keeps it in service. A write to a region with a shard on it took over 60 s.

## Cause

The shard reused sectors whose previous contents were logged, but not yet written back. A direct write waits for that write-back, so that neither it nor a replay overwrites the new data.
A write-back consists of consecutive writes and syncs of the data area and of both anchors, and queues behind the other users of the anchors. The write waited 21 s for the
one in progress, and over 30 s for the next.

## Fix

If the disk's latency is at least 1 s and the log has space, the write also appends the overlapping sectors to the log, and does not wait. It returns once both the log and the data area are durable.
Reads, write-backs and the replay all take the later record, as they do for two logged writes.

Other disks keep the wait, which costs them a few operations. Without space in the log, a slow disk keeps it too.

## Tests and cost

`SectorLogTest.DirectWriteToASlowDiskDoesNotWaitForAWriteBack` fails without the fix, and cuts the power at 20 different times. The longest call of the seed now takes 15 s. With the latency
condition removed, 150 seeds of `SectorLogFaultTest` and 300 of the simulator passed. The overlapping sectors are written three times.

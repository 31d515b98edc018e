# A scrub failed during overwrites

Found by an independent storage test, model-labelled. On a healthy cluster with random overwrites, `gyrefs scrub` exited with 1 in 3 of 4 runs.

## Cause

The tester's guess was right. A busy block server throttles the reads of a step, so the trim of a freed row reaches some shards before their read, and others after it. The executor
rebuilt that row, and the write was refused with ENXIO. Three such attempts failed the region. The same race could starve the verification of a wiped disk, where one freed
row refuses the write of all its neighbors. A region that was moved and then deleted during its scrub also counted as failed.

## Fix

The executor reports the refused rows. The leader ignores those that are freed, and repeats the step for the others. An attempt in which a refused row was freed does not count,
which ends because the live rows decrease. Refused rows do not count as repaired.

Repeating every step in which any row was freed needs no new field. It was not built, because under overwrites that holds for each attempt.

## Cost

Two fields in `SpaceCopyReply`.

## Test

`ConcurrentFreeTest`. Its first version used slow disks, and had no refused write: a trim takes effect in memory, so only the throttle delays a read past it. With two steps in
the region, the old code passed in its third attempt. With four it fails.

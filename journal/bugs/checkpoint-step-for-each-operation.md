# A deferred change took one checkpoint step for each operation

**Found by** the simulator: seed 1259 of `--fill-and-delete --delays` had a call of over 60 s.

## Cause

A step of a [large change](../../docs/internals/metadata-space.md#large-changes) ended once its dirty pages exceeded one unit. On the smallest disks a unit has 44 KB, and one path of 16 KiB pages can take more in memory.
So each operation wrote its path and the root block. The run had 3,071 steps for 3,247 versions of one overwrite, and relocated 1.4 GB in the disk logs.

## A wrong guess

The counters first pointed to the 300 transactions of that overwrite. Under a snapshot, each mapping counted as 4 KiB of inline data, so a step had 10 of them, and 128 without congestion.
Counting the real bytes left 12 transactions, but 4,714 checkpoint steps, and the seed still failed. That change is kept, because it divides the transactions of a large truncation under a snapshot by 16.

## Fix

A step ends a quarter of a unit after its first path, if that is later.

**Tests:** `ObjectSalvageTest.StepsOfAReplayShareThePathsThatExceedTheirSize`, with the guard `step_beyond_first_path`, and `FullFileSystemTest.StepOfAHolePunchUnderASnapshotHasManyExtents`.

## The cost of that simulation

A profile of four seeds is flat: the log compactor of the block servers takes 14%, and no function more than 8%. No cheap gain was found.

# Neither of two dead disks could be removed

An independent storage test, model-labelled, inferred this from the code. The simulator reproduced it with seven disks and stripes of 4 + 2.

## Cause

A drain narrows a stripe only if the other active disks are too few for it. The second dead disk counted as one of them, so each disk waited for the other as its target.

## Fix

A disk that is down and needs a rebuild does not count. The regions are copied to 3 + 2, which restores their redundancy.

## Cost

If that disk returns, those regions are copied again to be widened.

## Test

`DeadDiskDrainTest.DrainsBothOfTwoDeadDisks`.

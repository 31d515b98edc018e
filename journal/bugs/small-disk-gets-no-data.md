# A smaller added disk got no data

Found by two independent storage tests, model-labelled: first by reading, then on a cluster. After a disk of 96 MiB was added to three of 256 MiB, they stayed 45, 45, 45 and 0% full.

## Cause

The rebalancer required that a target has more free sectors than the source. Placement prefers those disks, and the condition was meant to keep the two from working against each other.

## Fix

The condition is gone. The two cannot undo each other's work, because placement moves nothing, and each move lowers the difference of the used fractions. Equal fractions leave free space in
proportion to the sizes, so they strand no capacity that the empty disks had.

## Cost

On disks of different sizes, part of the data is first written to the large ones, and then moved once.

## Test

`RebalanceTest.EvensOutADiskWithFewerFreeSectorsThanTheOthers`, which also checks that the moves end.

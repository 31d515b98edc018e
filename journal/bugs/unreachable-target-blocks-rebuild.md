# An unreachable disk blocked the rebuild of another

Found by an independent storage test, model-labelled. A firewall rejected connections to one block server, which still renewed its lease. After 200 s, shards of a second, dead disk were
still not rebuilt, although eight disks had space.

## Cause

Writers avoided the unreachable disk, so it was the emptiest one, and placement chose it for each attempt. The data mover remembered no failure. Widening, compaction, drains and
rebalancing chose their targets in the same way.

## Fix

`RegionMover` records the disks on which the allocation or the copy of a move has failed. For 5 minutes, or until its restart, such a disk is a target only if the others do not suffice.
They return in the order of their failures, so a fault of the source that fails every target does not leave the unreachable one as the first choice.

## Cost

A disk with a transient failure receives fewer moved shards for 5 minutes. A new leader learns the failures again.

## Test

`RebuildTest.UsesOtherTargetsWhileTheEmptiestDiskIsUnreachable`.

# A write got ENOSPC just after the return of a disk

`RandomSpaceTest.EnospcMeansFull` found it with seeds 0 and 1, in no released version. A write within the free space of `df` failed directly after a block server had returned from an outage of 27 s.

## Cause

A node keeps a disk as failed for at least 1 s after its return. The leader counted the disk again, and took the old failure for a [lasting fault of the link](open-simulator-stalls.md), for which it no longer waits.

## Fix

The duration of a node's failure counts only while its view has the disk as up. Cost: a node that has one failed disk which is down, and another which is unreachable, can again wait 32 s for its ENOSPC.

Both seeds fail without the fix, and pass with it.

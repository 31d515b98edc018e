# Overwrites get ENOSPC beside a block server that is cut off from the others (open)

An independent storage test, model-labelled, found it. Six disks are 82% or 88% full, and one reaches everything but the other block servers. Random overwrites then wait for 32 s
and get ENOSPC. The contents stay correct. It passes at 75%, and caab361 gave ENOSPC at once.

## Probable cause, from reading

Block servers copy the shards of a compaction, so it [omits the partitioned disk](writes-wait-for-failing-moves.md). 3 + 2 on five disks holds only 75% of what 4 + 2 on six holds.

## Why it is open

No block server can both read the sources and write that disk. A fix needs a copy path through a node or the leader, which was not attempted for lack of time.

Test: `OverwritesUseTheCapacityOfAPartitionedBlockServer`, an expected failure.

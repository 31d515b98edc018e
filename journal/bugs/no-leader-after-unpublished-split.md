# No leader is elected after a term ends during a split

Found by simulator seeds 14301161 `--change-disks` and 14001816 on 2e09b61.

## Symptom

After a disk was added, the leader lost its lease just after it had committed a split of the placement groups. The cluster stayed down without any fault.

## Cause

A split can move the cluster record to a new replica set. A block server creates that set when it gets the table, which only a serving leader or another block server
gave it. Here only managers had the table. Each campaign sent its reserve to a set that did not exist, and timed out. The stacks of both seeds show every manager
in that wait. The earlier guess that the votes were the obstacle was wrong: in 14001816 all three managers got them in turn.

## Fix

A manager that finds no leader already asks the replicas of the record for a newer table. The request now carries its own committed table, which they adopt if it is newer.

Rejected without a trial: block servers could fetch from the managers, but they fetch only after their lease has ended. A reserve with the previous table fails
as soon as some replicas have split.

## Tests and cost

`UnpublishedSplitTest`: both cases fail without the fix on 8 of 8 seeds, and pass with it on 24 of 24. The cost is one optional field, and one table to `2f + 1`
block servers every 0.4 s from each manager, while there is no leader.

# A manager from before a format writes its disk table into the new cluster

An independent test, model-labelled, found this regression of cf65ca8 in 3 of 3 runs. A standby was paused while a cluster with added disks was formatted again without them.
After the next restart of the leader, no leader was ever elected again.

## Cause

A block server stored any table with a higher epoch that a candidate [sent to it](no-leader-after-unpublished-split.md).

## Fix

Only an unpublished split needs that message. So a block server adopts the table only if it has more groups, and each has the slots of the stored group that it was split from.
A slot with a move in progress may have either disk of the move, because the table that ended the move may be unpublished too.

The finder suggested a comparison of the cluster id. That cannot work: the id is derived from the cluster name, so a format keeps it.

Test: `TableOfAManagerFromBeforeTheFormatIsIgnored`, which fails without the fix. There is no cost.

Limit, from reading: the table of a manager that was paused between a split and the switch of the first move still passes the check. It moves no replica, but has the previous disk entries and epoch.

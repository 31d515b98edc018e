# A leader that no node could reach expelled every node

**Found by** an independent history test, model-labelled. A standby manager reached the block servers and managers, but no node. After a restart of the leader it won the election,
expelled all nodes and kept the role. Writes failed after 55 s, and `status` said `healthy`.

## Cause

`LeaseTable::is_isolated` counts only members that have renewed in the term, so that a real outage costs one failover. No node ever renewed in this one.

## Fix

A node that gets no answer calls all managers. A standby manager now reports those that have done so for 3.2 s, and the leader gives up its role if more of them have never reached it than are renewing.
That comes 1 s before their expulsion, so no call fails. It also covers nodes that cannot join.

| Option | Why not |
|---|---|
| Count every silent member | After a crash of the whole cluster all old members are silent, and each manager would give up the role in turn. |
| Let another manager probe the silent nodes | It misses joins. Nodes that can be called, but reach no manager, would move the role for ever. |
| Report at once | In a simultaneous start a standby manager can hear hundreds of nodes before a busy leader does. |

A single node that cannot reach the leader is still expelled. The report expects the same of block servers: a new leader that reaches a majority of the cluster record, but not over `f` failure groups, keeps its role. That was not run or changed.

**Tests:** `PartialPartitionTest.NewLeaderThatNoNodeReachesGivesUpItsRoleAndExpelsNoNode` and `NodesJoinAlthoughNoneReachesTheLeader`. All 20 seeds fail without the fix.

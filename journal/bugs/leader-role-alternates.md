# The leader's role alternated between two managers without end

**Found by** an independent test of [the fix for an unreachable leader](unreachable-new-leader.md), model-labelled. Three of five nodes could not reach two of three managers. The role moved between
those two every 5.5 s, no term lasted long enough to expel anybody, and the nodes with working links created no file in 60 s. `caab361` had expelled the three nodes and carried on, so this was a regression.

The same tester showed that a leader whose port drops large packets kept its role for ever, also on `caab361`: it reported itself, was expelled, rejoined as the leader's member, and got the same recovery again.

## Cause

The first fix assumed that the next leader is the manager that hears the nodes. But candidates go in the order of the configuration, and a deposed one sat out only one election. Nothing bounded the repetitions.

## Fix

For 80 s after it has given up the role, a manager campaigns 1 s late, so every other manager gets a term first. If it wins anyway, reports do not end its term, and it expels the nodes as before.
A leader whose own member is expelled after a report hands over in the same way.

Giving priority to the manager that hears the nodes would loop if that one reaches no disks. A lasting fault of that kind now costs a failover every 80 s.

**Tests:** `PartialPartitionTest.RolePassesTwoManagersThatNoNodeReaches`, `NodesThatReachOnlyAManagerWithoutDisksAreExpelled` and `LeaderThatReportsItselfHandsItsRoleOver`.

# A leader that reaches neither enough disks nor another manager keeps its role

Found by simulator seed 14004942 on 2e09b61.

## Symptom

The leader was cut off from three of five block servers and from the other manager. It lost its lease, regained the role, and kept it. Calls stalled for as long as the partition lasted.

## Cause

`LeaseTable::is_isolated` counts only block servers that have renewed in the term, and these never had. Standby managers report such servers, but none reached the leader.

## Fix

While no other manager renews, a block server also counts as silent if it was up at the start of the term and has not requested a lease since. The term commits it as down
after 3 s, and ends after 3.2 s, so a real outage causes one handover.

Counting every silent disk was rejected: the last manager beside more than `f` dead disks would give up its role again and again. So was counting a server that has
requested a lease but not yet applied the fence table, which a slow disk can cause in every term.

## Tests and cost

`DiskPartitionTest.NewLeaderWithoutTwoFailureGroupsAndStandbyManagersGivesUpItsRole` fails without the fix. If more than `f` failure groups die together with all other managers,
or start late together with them, the remaining manager stops serving once for about 4 s. `LastManagerOffersItsRoleOnceIfDisksHaveDiedWithTheOthers` checks that count.

# A start with zeroed disks in place of the region table's replicas frees all data

Found by an independent operations test of 2e09b61, model-labelled. `caab361` has it too. Partly fixed.

## Symptom

With six disks and `fault_tolerance = 1`, three block servers ran on zeroed disks for 10 s, without a mount. After the original disks were put back, 9 of 10 files gave EIO.

## Cause

The leader found no region table, and created an empty one. Its reconciliation trimmed every shard on the other disks.

## Fix

If the table is absent and its replica set has a loss count, the leader logs an error, and waits until a node joins. Meanwhile `status` shows no usage, and commands that need the table wait.
Test: `SwappedDiskTest.FileDataSurvivesAStartWithoutTheReplicasOfTheRegionTable`, which fails without the fix.

[A later fix](lost-region-table-trims-intact-shards.md) covers a mount during the swap, and the disks of the cluster record.

## A node that was not yet recovered

With that fix, the files were still lost if the cluster had crashed with a mounted node. The wait had two faults. It came after the recovery, which replayed and retired
the logs while they or their objects were absent. And the dead node counted as joined, because it stays active until its lease ends.

| Attempt | Result with a killed node and no mount, for the six replica sets of six disks |
|---|---|
| Wait before the recovery, if the region table is lost, until a node answers a probe | Only two sets passed. The logs and inodes are in every set. |
| Also wait if the view has a node, and any set has lost every complete replica | No file was lost. But two runs waited after the disks were back: their young table was only in the manager's log, and the set kept its loss count. |
| Consider only losses without any complete replica, which the original disks do not report | All six pass. Chosen. |

A node that answers ends the wait at once, so an ordinary failover does not depend on the reads. Cost: one probe at the start of a leader, or one read for each
replica set if no node runs. After such a loss, dead nodes are recovered only at the first mount or `fsck`, until the loss is acknowledged.

Tests: the case `node_log` of `test_files_survive_a_start_with_swapped_disks`, which fails without the fix, and `SwapWithDeadNodeTest`.

## The wait outlasted the acknowledgement

An independent test, model-labelled, found a regression of that wait in 3 of 3 runs. A loss was repaired, and the leader and the last node died before
`acknowledge-metadata-loss`. The new leader tested for a loss once, and then waited for a node, also after the acknowledgement. The wait precedes the opening of the region table,
so no disk was rebuilt, and `scrub` and `disk replace` stalled. Three further disk losses, 25 s apart with `f` = 1, made 9 of 12 new files unreadable.

The leader now repeats the test once per `lease_duration`, and its log names what waits and what ends the wait. It continues only when no set reports a total loss.
Repeating the test of the root block was rejected by reading: one returned disk could supply that block before the pages. Cost: at most one read per replica set and lease period during the wait.

Test: `CrashAfterRepairTest.AcknowledgementStartsTheRecoveryAndTheRebuilds`, which fails without the fix.

### Left

Between the repair and the acknowledgement, a leader without a running node still waits, and `status` is unhealthy but does not name the wait. Nothing stored says that the loss was repaired:
the damage report is empty both before the first recovery and after a repair, and a log stamp exists only if that log is in a lost set. No fix was tried, for lack of time.
Left to try: let the repair store the loss count in the cluster record. The wait was kept, because without it one mistaken start loses files that have no other fault.

Test: `CrashAfterRepairTest.RecoveryStartsWithoutAnAcknowledgement`, an expected failure.

An independent test of this fix, model-labelled, found its converse: an acknowledgement during a mistaken swap, before any repair, now starts the recovery, and 8 of 8 files were lost. That is a regression.
The same stored loss count would fix it. We kept the change, because this loss needs an operator who accepts it against the documented order, and the old one needed only a crash.
The command's help, the log and the manual now say that it is final. `FilesOfADeadNodeSurviveAnAcknowledgementDuringTheSwap` is the expected failure.

## A restored record skipped the wait

The same test started five of six disks zeroed, without a mount, and lost all 8 recent files in 5 of 5 runs with two of the possible survivors. The survivor had an old checkpoint of
the region table, but no log. So the restored record had no expelled member, and the leader took itself for the first one, skipped the wait, and salvaged the old table.

A leader whose record needs a repair now always tests for a loss. Cost: that test, which every later leader already makes.

Test: `SwapWithOneSurvivorTest`. Without the fix, its case 0 exceeds the simulator's time limit, which is another symptom than the EIO. The original script keeps every file with the fix, in its one run.

## The loss in 2 of 54 runs

With only the first fix, 2 of 54 runs of the case `no_logs` had rows that could not be recovered. It did not recur in 72 runs each of `no_logs`, `mounted` and `other_disks`
with the deferred reconciliation, on an overloaded machine. So those cases are ordinary tests now, but the cause is not proven.

The guess was that the replay of the manager's log created a root block, and so bypassed the wait. The order of the joins varies, and with it the set of that log.
Six runs with the log in another set did not confirm it: the table was reported lost in each. The wait now precedes that replay in any case.

## Open

A mount or `fsck` during the swap still starts the recovery of a dead node, which loses its last changes. That was so for five of the six sets.
The leader cannot tell this from a real loss, after which the cluster must mount, and a log cannot be replayed after later changes of its objects.
A fix would have to refuse mounts until `fsck --repair`. That was tried with the first fix, and failed `RandomDamageTest`, which uses the file system before the repair.

Test: `FilesOfADeadNodeSurviveAMountDuringTheSwap`, an expected failure.

## Outdated images

An independent test, model-labelled, started five of six disks on older images for 20 s after a crash, with a manager and without a mount. After the current disks were put back,
the newer files gave EIO or were absent: 3 of 3 runs, and 6 of 19 with random layouts. With `f` = 0, `status` was healthy in one of them. It is no regression.

The likely cause, from logs: an outdated majority reports no loss, so nothing waits. Its leader writes newer epochs and fences to the remaining disk. Afterwards the current record
counts as outdated, and the last logs are not replayed in full. [Disk stamps](../disk-stamps.md) fix that whenever one current disk answers.

Test: `test_files_survive_a_start_on_outdated_disk_images`.

## A return under a running leader

Open. An independent test of the fixes, model-labelled, started three of six disks zeroed after a crash, with `f` = 1 and without a mount. Their block servers then restarted on the original disks, within the leader's lease.
All 16 files gave EIO in 2 of 16 runs, and in one of them the 8 latest stayed unreadable after a repair. With one disk returning each second, 3 of 3 runs gave EIO, and the two that were repaired lost nothing.
With the manager stopped first, as documented, none of 6 did. No regression was measured: before the acknowledgement ended the wait, 3 of 16 runs gave EIO, and 2 lost files.

The likely cause, from logs: the leader keeps its term and its restored record, which lacks the real members, so their logs are not replayed. Runs with a new election lost nothing. No fix was tried.

Test: `test_files_survive_the_return_of_swapped_disks_under_a_running_leader`, an expected failure. It shows the EIO, and runs no repair.

## Metadata moves during the wait

Open. The same test stopped one of the zeroed block servers for over 60 s, and then put the original disks back as documented. Every file gave EIO in 7 of 7 runs, until `fsck --repair`, which lost no bytes.
That did not happen in 2 runs each without a stopped server and with a stopped intact one. It is no regression of the acknowledgement's fix: 4 of 4 runs before it had the EIO.

The cause, from logs: moves of placement groups do not wait. They copy the empty replicas and their loss report to intact disks, where both outlast the swap. `disk add` starts such moves too.
In one run with `disk add`, the added servers afterwards exited with "the cluster has no disk", and no leader was elected for 60 s. That was not repeated. No fix was tried.

Test: `test_files_are_readable_after_a_move_of_metadata_during_a_swap`, an expected failure. It uses `disk add`, which needs no delay of 60 s.

## A lost region table outlasts the acknowledgement

Open. The same test started all disks zeroed, and acknowledged the loss without a mount or `fsck`. The leader logged the loss of the region table again and waited, and `scrub` failed after 39 s with "the peer does not serve the method": 2 of 2 runs.
`SpaceManager::open` has a second wait, which tests the loss count and ends only when a node joins. The stall is no regression. Only the log line that names the acknowledgement as its end is new.

No fix was tried. That wait protects the shards during a mistaken swap, so the message may be the part to correct.

Test: `test_scrub_runs_after_the_acknowledgement_of_a_lost_region_table`, an expected failure.

## The admission of disks replaces these waits

`61b0a29e` deleted the waits above and `acknowledge-metadata-loss`. A blank disk now [counts as down](../disk-admission.md), which closes the cases of this entry that use zeroed disks.

# Without a leader, a repair merges replicas while a node is mounted

Found by an independent test of the operator's tools, model-labelled. The same metadata pages were corrupt on all three disks, the manager had restarted and could not lead,
and a node stayed mounted, against step 2 of the repair procedure. `gyrefs fsck --repair` merged the damaged replicas, and only then exited because of the mount
(5 of 5 runs; caab361 merges too). The node kept its incarnation, caches and logs. It wrote 10 files and was killed, after which they gave EIO (3 of 3).
A second repair restored them. No run lost data permanently, and the case passes if the node is unmounted first.

## Cause

The repair assumed that no node is mounted if no leader answered, and the next leader keeps the members from before the loss. The repair cannot wait for a leader, because the election may need the merge.

## Fix

A running member keeps sending its renewals to every manager. Without a leader, the repair asks each manager for the incarnations that renew within 3.2 s, and subtracts its own and those of the managers.
If one remains, it refuses as it does with a leader. If no manager answers, it merges nothing.

We rejected the expulsion of all nodes by a leader that finds a new loss count, because it still permits the merge. The fence tables of the block servers do not help, because they also list dead nodes.

We checked it with three managers and no leader: a killed node, a terminated node and a paused manager permit the repair, and a mounted node or the absence of all managers prevents the merge.

## Cost and remainder

One new request. The observation runs during the wait for a leader, so it adds no time unless a manager is paused. A renewal has no name, so the message gives the incarnation.
A node that is paused or cut off from every manager during the observation is not seen. It keeps its incarnation if it returns within the first lease of the next leader.
We reproduced that with a pause in 8 of 8 runs: files that the node wrote after its return were unreadable after its crash. With a killed node in place of the paused one, they were readable in the one run. No fix was tried.
The expected failure is `test_files_of_a_node_that_was_paused_during_a_merge_survive_its_crash`.

Test: `test_repair_without_a_leader_merges_no_replicas_while_a_node_is_mounted`, which fails without the fix.

`61b0a29e` replaced the observation of renewals: the repair, or the leader that restores the record, now [expels the nodes](../disk-admission.md).

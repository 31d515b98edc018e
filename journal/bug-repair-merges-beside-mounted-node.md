# Without a leader, a repair merges replicas while a node is mounted (open)

Found by an independent test of the operator's tools, model-labelled. The same metadata pages were corrupt on all three disks, the manager had restarted and could not lead,
and a node stayed mounted, against step 2 of the repair procedure. `gyrefs fsck --repair` merged the damaged replicas, and only then exited because of the mount
(5 of 5 runs; caab361 merges too). The node kept its incarnation, caches and logs. It wrote 10 files and was killed, after which they gave EIO (3 of 3).
A second repair restored them. No run lost data permanently, and the case passes if the node is unmounted first.

Cause, by reading: `is_any_node_mounted` returns false if no leader answers, and the next leader keeps the members from before the loss.

No fix was attempted, for lack of time. The repair cannot wait for a leader, because the election may need the merge.
Left to try: a leader that finds a new loss count expels all nodes. That protects later writes but still permits the merge, so the test would then have to check the expulsion.

Test: `test_repair_without_a_leader_merges_no_replicas_while_a_node_is_mounted`, an expected failure. It covers the merge, not the later EIO.

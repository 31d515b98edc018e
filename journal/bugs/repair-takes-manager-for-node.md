# Without a leader, a repair takes a manager for a mounted node

Found by an independent test of the operator's tools, model-labelled. It was a regression of [the check for mounted nodes](repair-merges-beside-mounted-node.md).
If its configuration file lacked a running manager, `fsck --repair` exited with "node with incarnation 4 is mounted" (2 of 2 runs).

Cause: a renewal had no role, so the repair subtracted only the managers that answered it.

Fix: a manager marks its renewals with `is_manager`, and the observation omits them. The subtraction stays, for managers that do not set the field. Cost: 2 bytes in each renewal of a manager.
If the unlisted manager wins the election after the merge, the repair finds no leader, as any command with that file does.

Test: `test_repair_without_a_leader_takes_no_unlisted_manager_for_a_node`.

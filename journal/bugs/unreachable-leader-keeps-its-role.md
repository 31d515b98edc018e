# A leader to which nobody could connect kept its role

Found by an independent test of the operator's tools, model-labelled. caab361 has it too. A firewall dropped the connections to one standby manager. It won the next election over its outgoing connections, and every call gave EIO without an end.
The documented change of a manager's address had the same result if the old process still ran.

`LeaseTable::is_isolated` counts only processes that have reached the term. The standby managers report the others, but over a connection to the leader.

The leader now fetches that report from each configured manager that does not renew, ten times in each isolation timeout, and applies the same rule to it.
A resignation whenever no block server has called was rejected: it misses a firewall that admits only the block servers, and it would also end a term that no other manager can take over.

The procedure now stops the old process first. Without that step the cluster recovers, but the handover took 4.8 s in the tester's script, so its node was expelled and one write gave EIO.

Cost: a leader keeps connecting to a dead manager. `status` still does not report a standby that cannot be reached, as long as that one renews its lease.

Test: `test_leader_that_no_process_reaches_gives_up_its_role`. Without the fix, the node had not mounted after 120 s.

# A suspended repair expelled the nodes of a repaired cluster

An independent operator test, model-labelled, found it. A repair was stopped with SIGSTOP, a second one finished, and a node mounted. After SIGCONT, the first repair expelled that node.

A repair that has once found a loss expels every node until it ends, because an expelled daemon joins again. It now forgets that loss when one of its timers is late by half a lease, since only then can
another repair have run. A loss that remains is found again by the next poll.

Cost: a resumed repair can refuse a node that has joined again, and must then be repeated after the unmount.

Test: `SuspendedRepairExpelsNoNodeOfTheRepairedCluster`, which fails without the guard `suspended_repair`. `test_resumed_repair_expels_no_node_of_a_repaired_cluster` was the expected failure.

# A repair waited for a node that had exited

Found by an independent test of the operator's tools, model-labelled. After `fsck` had discovered that every replica of a set was damaged, `fsck --repair` never ended.

The repair merges such replicas only while no node is active in the view. If the set has the cluster record, the leader keeps its lease but cannot commit an expulsion,
so the first `fsck`, or a stopped mount, stayed active. The repair now ignores a node whose expulsion is pending and whose lease has ended, which cannot renew it.

The first version of the test caused the damage directly after the start. The leader then lost its lease, so no view prevented the merge.

Test: `test_repair_merges_replicas_once_the_leases_of_all_nodes_have_ended`.

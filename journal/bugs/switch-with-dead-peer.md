# A replica that dies during a move stalls its group for 3 s

Open. Found by an independent test of the operator's tools, model-labelled. If another replica of the cluster record's group dies just after a move has
started, writes stall for 3 s instead of about 1 s, and the leader loses its lease. No call fails, and nothing is lost.

The leader switches the slot without asking the other replicas. The target counts toward no majority until its catch-up has timed out on the dead peer.

No fix was built. A probe of the peers before an optional switch would narrow the window to the time between the probe and the catch-up, but not close it,
and `SwitchCompletesWhileAnotherReplicaIsDown` requires such a move to finish. Ending the catch-up at once when the source and `f` peers are caught up would close
it, but changes a rule that `spec/group_moves.pml` would have to check first.

Test, expected to fail: `test_death_of_a_replica_during_a_move_does_not_depose_the_leader`.

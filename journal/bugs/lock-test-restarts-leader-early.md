# The test of locks during a failover failed in two runs of three

Found by an independent repetition of the system tests, model-labelled. `test_locks_and_lock_calls_outlast_a_manager_failover` stopped the leader, restarted it at once, and then waited for another leader.
The restarted process could win the election, 110 ms later, which is correct behaviour. The test now waits for the successor before the restart. Its faults and assertions are unchanged.

The other tests that stop a leader either wait in that order, pause the standby, or accept any winner.

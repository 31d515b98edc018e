# A standby manager executes a finished disk command again

An independent test of the operator's tools, model-labelled, ran `disk add X --no-wait` and `disk remove X`, and sent SIGTERM to the leader within 0.8 s.
X was in the disk table again, and down, in 4 of 4 runs.

Cause: a command sends its request to all managers. A standby held it for `base_period / 10` in case it won an election, also after the leader had answered.

Fix: a manager without a term refuses `ChangeDiskRequest` and `UpdateDamageRequest` at once, and their senders repeat them. It still polls the votes. The other
held requests are reads, or name an incarnation, a join id or a boot id. No replay of a damage update was shown; it has the same path and no precondition.

Cost: during a failover, a disk command can take up to 0.8 s longer.

Test: `test_next_leader_does_not_repeat_a_finished_addition`, which fails without the fix.

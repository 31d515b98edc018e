# An untraceable job with the inherited descriptor kept writing

Found by an independent test of locks, model-labelled.

## Symptom and cause

Beside a daemon without `CAP_SYS_PTRACE`, the job of `(exec 9>lock; flock 9; job &)` overwrote the update of the next holder, after an expulsion and after a restart.
Without a view of the descriptors, `is_lock_holder` accepted only the opener and the locker, which had exited. A restarted daemon dropped the holder for the same reason.

## Fix and cost

If the descriptors are unknown, each process that descends from the opener or a locker through a recorded fork since the open counts as a holder. A compaction keeps the opener's record.
The cost is a false EIO: after a restart, such a descendant is refused until it exits, even without the descriptor.

## Left

A daemon that has neither tracing nor fork records cannot link the job to the lock. The only remaining rule would refuse unrelated orphans for the rest of their lives, and was not tried.

## Tests

`test_untraceable_job_with_the_descriptor_of_an_exited_opener_changes_nothing` in `tests/system/test_hidden_lock_holders.py`.
Expected failures: `test_untraceable_job_of_an_exited_opener_changes_nothing_without_a_fork_record` and `test_untraceable_job_without_the_descriptor_is_not_refused_after_the_exit_of_the_holder` in `tests/system/test_known_issues_locks.py`.

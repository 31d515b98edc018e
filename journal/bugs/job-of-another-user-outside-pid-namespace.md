# A job of another user kept writing beside a daemon in a container

Found by an independent test of locks, model-labelled.

## Symptom and cause

Root ran `flock lock setpriv --reuid=1001 job` outside the daemon's PID namespace. After an expulsion, the job overwrote the update of the next holder.
Such callers have the process id 0, so `verify_caller` compares the user ids, and knew only that of the locker.

## Fix and cost

A FLUSH shows that its user has had the description, so that user is refused too, with all its programs outside the namespace. Each subprocess of the job sends one at its exit or `execve`.

## Left

A job that has closed no descriptor of the description since its change of user is not refused. Its requests equal those of an unrelated program of that user.
Refusing all users for a lost lock of root would cover it. That was rejected without a trial, because one idle holder would stop every container of the node.

## Tests

`test_job_of_another_user_outside_the_pid_namespace_changes_nothing_after_a_subprocess` in `tests/system/test_hidden_lock_holders.py`.
Expected failure: `test_job_of_another_user_outside_the_pid_namespace_changes_nothing` in `tests/system/test_known_issues_locks.py`.

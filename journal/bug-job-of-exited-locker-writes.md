# The job of an exited locker writes under a lost lock

Open. Found by an independent test of locks, model-labelled.

## Symptom

In `exec 9>lock; (flock 9; job 9>&- &)`, the subshell exits and the shell keeps the lock. After an expulsion or a restart, a second node took the lock and wrote a file, and the job overwrote it.
It failed in each completed run, also with fork records of both the job and the subshell. If the subshell waits, the job gets EIO. The released commits were not run.

In a variant, the subshell starts the job after a restart of the daemon (2 of 2 runs). The test attributes that to 1ac7a24: a build shortly before it gave EIO, although an earlier one wrote too.
That job is refused if it inherits the descriptor.

## Cause, by reading

The subshell was forked before the grant, so `list_lineage` either does not reach the shell, or gives it a `max_grant_time` that precedes the grant. Nothing records that the exited subshell was a holder:
the locker's id is that of `flock(1)`. In the variant, `get_origin_start_time` exempts the orphans of each process that is older than the grant, which a locker always is.

## Fixes left to try

None was attempted, for lack of time to test one.

- For a `flock` or OFD lock, compare the fork with the open of the description instead of the grant. That also refuses jobs from between the two, and needs a rule for a subshell without a record.
- For the variant, do not exempt a process that has a lost lock at the scan of the start times.

`test_job_of_an_exited_locker_changes_nothing` in `tests/system/test_known_issues_locks.py` is the expected failure of both cases.

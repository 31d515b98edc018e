# A setuid command under a lost lock extends the refusal to root

Found by an independent test of locks, model-labelled. It is open, and a regression of [the fix for jobs of another user](job-of-another-user-outside-pid-namespace.md).

## Symptom and cause

Outside the daemon's PID namespace, user 1001 ran `exec 9>lock; flock 9; su --version`. After an expulsion, an unrelated `touch` by root gave EIO.
The exit of the setuid program sends a FLUSH with the user id 0, and `record_closing_user` keeps that user for the life of the lock.

## Rejected without a trial

- Ignoring a FLUSH of root ends the false error. But a job that has become root, as in `flock lock sudo job`, would write without the lock again, and lost data is worse.
- Forgetting the user at the exit of the closing process is impossible, because its requests have no process id.

## Test

Expected failure: `test_root_outside_the_pid_namespace_is_not_refused_after_a_subprocess_of_a_holder` in `tests/system/test_known_issues_hidden_lock_holders.py`.

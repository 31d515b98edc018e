# An untraceable child from before an OFD lock kept writing

Found by an independent test of locks, model-labelled.

## Symptom and cause

Beside a daemon without `CAP_SYS_PTRACE`, a process opened a file, forked, took the mount's first lock with `F_OFD_SETLK`, and exited. After an expulsion, its child overwrote the update of the next holder.
The scope of that lock is `kUnknown`. `record_forks_since_open` took it for a POSIX lock if the opener was the locker, and skipped the search, so the child had no fork record.

## Fix and cost

The search runs once for each such owner and recording. Running it for each request was rejected without a trial, because a database would pay for it in each transaction.
The children from between the open and an untraceable POSIX lock now get records too, as they already did during a recording. From reading, a restarted daemon refuses them until they exit.

## Left

The same test saw unrefused holders in three random process trees, in which the opener exits before the grant and the holder is in another branch than the locker.
The search misses such an orphan, and the daemon cannot see its descriptor. No fix was tried.

## Tests

`test_untraceable_child_from_before_the_ofd_lock_of_an_exited_opener_changes_nothing` in `tests/system/test_hidden_lock_holders.py`.
Expected failure: `test_untraceable_orphan_from_before_the_grant_changes_nothing` in `tests/system/test_known_issues_hidden_lock_holders.py`.

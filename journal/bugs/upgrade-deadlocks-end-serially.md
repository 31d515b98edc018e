# Processes that upgrade a shared lock get EDEADLK one at a time (open)

Found by an independent core test, model-labelled, on release 0.5.0 with default settings. No fault is needed.

32 processes on 4 mounts took a shared POSIX lock, and all then requested the exclusive one. As on tmpfs, 31 got EDEADLK, but the last after 87.5 s instead of 0.1 s. The manual promises about 0.5 s.

## Cause, from the code

A probe follows only the oldest conflicting holder, so one cycle exists at a time. When its victim releases, Linux wakes the waiters, and each checks its new blocker at once.
Here the next cycle is found at the next timer of `DeadlockDetector::wait_for_deadlock`, whose interval has grown to 4 s.

## Suggested fix

Let the server tell a waiter when its oldest conflicting holder changes, so that it probes at once. Or follow every conflicting holder that itself waits.

Test: `test_deadlock_of_many_upgrades_ends_within_seconds` in `tests/system/known_issues/test_known_issues_core.py`.

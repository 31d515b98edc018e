# Processes that upgrade a shared lock get EDEADLK one at a time

Found by an independent core test, model-labelled, on release 0.5.0 with default settings. No fault is needed.

32 processes on 4 mounts took a shared POSIX lock, and all then requested the exclusive one. As on tmpfs, 31 got EDEADLK, but the last after 87.5 s instead of 0.1 s. The manual promises about 0.5 s.

## Cause, from the code

A probe follows only the oldest conflicting holder, so one cycle exists at a time. When its victim releases, Linux wakes the waiters, and each checks its new blocker at once.
Here the next cycle is found at the next timer of `DeadlockDetector::wait_for_deadlock`, whose interval has grown to 4 s.

## Fix

The server marks each request that the second probe of a cycle passes. When such a request gets another oldest holder, the server sends a probe with a new trigger id to that holder.
A later request that gets it starts its own probe, once for each id, so the latest request of the next cycle finds it within a few round trips.

| Rejected option | Reason |
|---|---|
| Tell every waiter when its oldest holder changes | Each handover of a contended lock would send one message for each waiter. |
| Follow every conflicting holder | It fails requests that Linux lets wait. |
| Search for cycles within one file on the server | It misses a series through two files, which `DeadlocksOfManyReadersWithOneWriterEndWithoutFurtherTimers` has. |

Each probe also listed all conflicting holders to find the oldest, so the probes of N upgrades took quadratic time. `find_lowest_conflicting_holder` now alternates between a search by age and one by offset.

Cost: two fields in a probe, and one in a waiter.

## Tests

The two `LockTest.DeadlocksOfMany*` tests fail without the guard `triggered_deadlock_probe`. `test_deadlock_of_many_upgrades_ends_within_seconds` was the expected failure.
`FindsTheLowestOfManySharedAndManyDisjointHolders` has 200,000 holders.

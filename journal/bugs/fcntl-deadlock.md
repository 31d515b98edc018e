# A deadlock of fcntl locks never ended

A documented limit, reproduced by an independent history test, model-labelled.

## Symptom

Two processes locked two bytes in opposite orders. Both still waited after 66 s. On ext4, the second gets EDEADLK.

## Cause

The kernel leaves the locks of a FUSE file to the daemon, and no lock server sees all waits.

## Fix

Edge chasing: [deadlocks](../../docs/internals/tokens.md#deadlocks).

| Option | Verdict |
|---|---|
| Search for cycles within one lock server | Misses those across files of different shards. |
| Each waiter fetches the waits of all servers | Quadratic in the number of waiters, also without a deadlock. |
| Probes from a waiter whose process holds a lock | Chosen. 700 ranks that wait for one lock, and hold none, send nothing. |
| Fail at the first return of a probe | A lock can be released between two of its steps, so the cycle may never have existed. A second probe confirms it. |

The latest request fails, as on a local disk. The order is that of the nodes' wall clocks, so a skew changes only which request fails.

## Cost

EDEADLK comes after 0.5 s, not at once. Each waiter that holds a lock sends one probe every 4 s. The lock protocol has a new message type, which earlier versions reject.

## Tests

`test_exactly_one_request_of_a_deadlock_fails` in `tests/system/test_lock_owners.py`; `LockTest.OnlyTheLatestRequestOfACycleFails`, `LockTest.CycleOfUpgradesIsFoundAfterAFailover`

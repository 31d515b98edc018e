# An interrupted wait downgraded a write lock

Found by an independent test of 12d7b34, model-labelled.

## Symptom

A process had closed a duplicate descriptor, and two of its threads changed one POSIX lock concurrently.

| Call beside a lock request | Result |
|---|---|
| A write lock | A later EINTR downgraded it, and another node got a read lock (143 to 167 of 300 iterations). |
| An unlock | A later EINTR acquired the read lock again (71 to 75 of 300). |
| A close | A process without a lock was refused after an expulsion, or two requests gave EBADF and left a lock. |

## Cause

`LockOwner::locks` was updated at the end of a request, and `withdraw_grant` restores that record. 12d7b34 put an inspection between the grant and the end, so requests often ended in another order than their grants.

## Fix

`LockClient` calls `FileLock::handle_change` when a change takes effect. A grant waits in `LockOwner::pending_grants`, where later unlocks, downgrades and closes lower it. A successful request records what is left.
The cost is a few allocations for each request.

The first version stored the grant when `FileSystem::set_lock` returned. The test of closes still failed, because that call refreshes the size after the grant, so a shorter interval had existed before 12d7b34.

## Tests

`test_interrupted_wait_leaves_the_result_of_concurrent_requests` and `test_process_whose_grants_were_released_by_concurrent_closes_is_not_refused` in `tests/system/test_lock_owners.py`. Both failed without the fix.

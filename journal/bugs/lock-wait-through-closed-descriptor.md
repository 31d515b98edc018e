# A lock wait through a closed descriptor released other locks, or leaked its own

Found by an independent test of the clients, model-labelled.

## Symptom and cause

One thread waited in `F_SETLKW` through descriptor A. Another closed A, and locked byte 100 through B.

1. A signal ended the wait, and another node then got byte 100 too. Even a failed request made A the file of the lock owner, so the RELEASE of A removed all locks of the process. caab361 does not have this.
2. The wait was granted while a parent still had A. The kernel returned EBADF, but the lock outlived the process. `locks_remove_posix` sends no request for an inode without a local lock.

## Fix

1. A failed request leaves the owner's file unchanged, unless that file has been released.
2. If the process has closed any descriptor of the file during a request, the daemon checks the descriptor in the blocked call. If that names another description or none, it withdraws the grant and replies EBADF.
   The cost is one inspection, only after such a close.

Failing each request whose description was closed during the wait would need no inspection. But the close of a duplicate sends the same FLUSH, and that wait must succeed.

## The second fix

An independent test of the first fix, model-labelled, found that the lock stayed if another thread of the process waited for a lock on the file, even beyond the description's last close. That leak was older than the fix.

| Case | Cause | Fix |
|---|---|---|
| A second wait | `withdraw_grant` did nothing beside another request of the owner, whose grant it could remove, and nothing repeated it. | It omits only the ranges of those requests. At their end, it releases the parts that the application has not been granted. |
| The close precedes the registration of the request | The FLUSH found no owner whose closes it could count. | Each inode remembers the last 256 pairs of process and description with a FLUSH and no RELEASE. A POSIX lock of such a pair checks its descriptor. |

The cost is an inspection for each POSIX lock of a process that has closed a duplicate of that descriptor. Before Linux 6.9, `pidfd_getfd` uses the main thread, which may have exited, so `/proc` now confirms its EBADF. No such kernel was run.
A wrong guess was that a FLUSH after the reply leaks the lock too. That FLUSH releases all locks of the process.

## Left

Neither leak gives a second holder.

- The lock of an untraceable caller stays until the process closes another descriptor of the file, or the description is released. Its requests equal those after the close of a duplicate, so no fix is possible.
  `test_untraceable_wait_through_a_closed_descriptor_leaves_no_lock` is the expected failure.
- The part that overlaps a second wait stays until that wait ends. Releasing it at once and repeating the second request was rejected without a build: that request may have downgraded other bytes already,
  and a failed repetition would tell its caller that it still has the write lock. `test_wait_through_a_closed_descriptor_leaves_no_lock_during_an_overlapping_wait` is the expected failure.

## Tests

`test_interrupted_wait_through_a_closed_descriptor_leaves_other_locks`, `test_granted_wait_through_a_closed_descriptor_leaves_no_lock`,
`test_wait_through_a_closed_descriptor_leaves_only_the_lock_of_a_second_wait` and `test_close_that_overtakes_a_lock_request_fails_only_its_own_descriptor` in `tests/system/test_lock_owners.py`

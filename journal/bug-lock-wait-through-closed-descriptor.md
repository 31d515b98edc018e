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

## Left

The lock still leaks, until the process closes another descriptor of the file or the description is released, if the caller is untraceable. So it does if the close precedes the registration of the request,
or its FLUSH follows the reply. No inspection can exclude the last case, because the kernel checks the descriptor after the reply. The leak gives no second holder.
`test_untraceable_wait_through_a_closed_descriptor_leaves_no_lock` is the expected failure.

An independent test of the fix, model-labelled, found that the lock also stays while another thread of the process waits for a lock on the file, even beyond the description's last close. That leak is older than the fix.
`withdraw_grant` does nothing beside another request of the owner, whose grant it could remove, and nothing repeats it. A deferred withdrawal was not attempted for lack of time to test it: an error there would give two holders.
`test_wait_through_a_closed_descriptor_leaves_no_lock_beside_a_second_wait` is the expected failure.

## Tests

`test_interrupted_wait_through_a_closed_descriptor_leaves_other_locks` and `test_granted_wait_through_a_closed_descriptor_leaves_no_lock` in `tests/system/test_lock_owners.py`

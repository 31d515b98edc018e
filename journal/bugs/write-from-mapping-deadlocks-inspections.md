# Large writes from a mapping deadlocked the inspection threads

Found by an independent client test, model-labelled.

## Symptom

Three processes of one user each wrote a private mapping of a file of 160 MiB with one call. A fourth called `lseek(SEEK_END)` on that file every 50 ms. There was no fault.
In 2 of 2 runs, all writers got EIO after 56 s. With `fstat` in place of `lseek`, nine copies took 7 s.

The mount did not recover after these processes had exited. Eight threads of the daemon stayed in `process_vm_readv`. That user's `writev` and large writes of other files gave EIO after 56 s,
and another user's page fault in the mapped file blocked until the daemon was killed. In one run of the test, a writer stayed blocked in the kernel for over 4 minutes.

## Cause

The stacks were observed, and the rest follows from the code. Each user has 8 threads in `BlockingThreadPool`.

1. `CallTracker::copy_call_data` takes four of them for each split write. They fault on the mapping, and wait for page READs.
2. `KernelCache::read_checked_pages` waits until the reply to the `lseek` is applied.
3. `LinuxKernel::wait_until_reply_is_applied` polls that thread on the same user's queue, without a timeout.

The deadline of a write cancels its coroutine, but not a thread in a page fault. The replies to CREATE, LINK and UNLINK of the mapped file cause the same wait.

## Fix

The inspections on which a page READ depends have a queue of their own for each user, `kFirstThreadStateQueue`: `wait_until_reply_is_applied`, `is_blocked_in_truncation`, `may_wait_for_page` and `is_in_page_fault`.
They read only `/proc`. Two of them also read the caller's last instruction to recognize a 32-bit program, which needs its `mmap_lock`. They now compare the untranslated number of the system call.

The copies of split writes have a third queue, `kFirstCopyQueue`. They fill a queue in plain use, and a page READ can also wait for a request that needs an ordinary inspection, such as a SETATTR.

Moving only the copies would leave the cycle to eight inspections that wait for one `mmap_lock`. A deadline for the READ would turn the deadlock into EIO.

## Cost

A user can occupy 24 threads of the daemon instead of 8. They start on demand.

## Test

`test_large_writes_from_a_mapping_succeed_beside_a_seek` times out with the program before the fix. It uses requests of 1 MiB and files of 24 MiB, so that it passes on a slow machine, and it compares the contents.

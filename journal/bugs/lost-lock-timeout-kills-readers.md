# The timeout of a lost lock terminated processes that only had the file open

A known issue of release 0.5.0.

`/proc` does not show which open file description has a `flock` or OFD lock, so the search counted every process with the file as a holder. `lost_lock_timeout` then terminated any user's `tail -f`.

| Case | Fix |
|---|---|
| An expulsion | The mount still answers, so `DescriptorCopies` gives the description of each descriptor. That is exact. |
| A restart of the daemon | The dead mount answers nothing. `kcmp` compares each descriptor with those of the process that has requested the lock. A process that differs is remembered, because the requester is terminated first. Descendants and later orphans are never excluded: the requester may have passed the lock on, and opened the file again. |
| A mapping, or a process that the daemon may not trace | It is terminated only if no certain holder is left, and one search after the last has exited. An exiting process has no descriptors while its FLUSH is still in progress. |

To spare every process that does not descend from the requester was rejected. In `exec 9>lock; flock 9`, the holder is the requester's parent.

## A requester that has exited

After a restart, nothing identified the description in that example, so all processes with the file were terminated. A record of the processes that share the description at the grant would need a search of `/proc` for each lock.
But the daemon knows which thread has opened it, and that is the shell. So the record also has the opener, which takes the role of a requester that is gone. It uses bytes that earlier releases left zero, so their records stay valid.
The case `exited_locker_and_restart` of the test below fails with the binary of `3aeb5b30`.

Our first version spared every process whose description differed from the opener's. An independent test, model-labelled, ran `exec 9>>lock; flock 9; setsid -f worker; exec 9>>lock` below a subreaper: the worker was spared, and wrote without its lock in 3 of 3 runs.
So only the processes that have started before the open are spared. `test_orphan_with_the_lock_of_an_opener_that_has_reopened_the_file_is_terminated` fails without that rule.

If the opener is gone too, or was not a main thread, all processes with the file are still terminated. Sparing them could let the true holder write without its lock.

## Tests

All four cases of `test_reader_of_the_locked_file_is_not_terminated` fail with release 0.5.0. A stopped mount now copies the descriptors of the locked file once a second.

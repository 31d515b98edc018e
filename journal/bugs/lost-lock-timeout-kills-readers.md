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

After a restart, nothing identifies the description in that example, so all processes with the file are terminated (`test_timeout_of_an_inherited_lock_terminates_no_reader_after_a_restart`, an expected failure).
A record of the processes that share the description at the grant would need a search of `/proc` for each lock. Two attempts let the opener of the description, which is the shell, stand for the requester. Independent tests, model-labelled, broke both below a subreaper:

| Attempt | The true holder that was spared, and wrote without its lock |
|---|---|
| `85d97eda`: spare each process whose description differs from the opener's | `exec 9>>lock; flock 9; setsid -f worker; exec 9>>lock`, 3 of 3 runs |
| `96aa4a63`: spare only those that are older than the open | An older worker that has received the descriptor through a socket, 2 of 2 runs |

A write without the lock is worse than a terminated reader, so both are undone.

The second test also found that gap with a live requester, as in 0.5.0: if it calls `flock` itself, detaches a worker below a subreaper and opens the file again, that worker is spared. Counting every younger process would terminate the readers again.

## Tests

All four cases of `test_reader_of_the_locked_file_is_not_terminated` fail with release 0.5.0. A stopped mount now copies the descriptors of the locked file once a second.

# The timeout of a lost lock terminated processes that only had the file open

A known issue of release 0.5.0.

`/proc` does not show which open file description has a `flock` or OFD lock, so the search counted every process with the file as a holder. `lost_lock_timeout` then terminated any user's `tail -f`.

| Case | Fix |
|---|---|
| An expulsion | The mount still answers, so `DescriptorCopies` gives the description of each descriptor. That is exact. |
| A restart of the daemon | The dead mount answers nothing. `kcmp` compares each descriptor with those of the process that has requested the lock. A process that differs is remembered, because the requester is terminated first. Descendants and later orphans are never excluded: the requester may have passed the lock on, and opened the file again. |
| A mapping, or a process that the daemon may not trace | It is terminated only if no certain holder is left, and one search after the last has exited. An exiting process has no descriptors while its FLUSH is still in progress. |

To spare every process that does not descend from the requester was rejected. In `exec 9>lock; flock 9`, the holder is the requester's parent.

## What remains

After a restart, if the requester has exited, as in that example, nothing identifies the description, and all processes with the file are terminated
(`test_timeout_of_an_inherited_lock_terminates_no_reader_after_a_restart`, an expected failure). A record of the processes that share the description at the grant would need a search of `/proc` for each lock.

## Tests

All four cases of `test_reader_of_the_locked_file_is_not_terminated` fail with release 0.5.0. A stopped mount now copies the descriptors of the locked file once a second.

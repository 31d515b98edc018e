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

The second test also found that gap with a live requester, as in 0.5.0: if it calls `flock` itself, detaches a worker below a subreaper and opens the file again, that worker was spared. Counting every younger process would terminate the readers again.

## A requester with another description

The search assumed that the requester's descriptors still have the locked description. The running daemon sees when that becomes doubtful, because each open and each close sends a request with its thread.
It now sets a bit in the holder's record if the requester's process opens the file a second time, before or after the grant, or closes one of its descriptors after the grant. With that bit, no process is excluded.
Unlike the two attempts, this rule only adds holders, so it cannot cause a write without the lock.

The bit is the highest of `open_age_milliseconds`, which release 0.5.0 leaves 0. **Cost:** one system call for each open and close of an open file while the mount has locks, and one for each holder of that file if the caller is not a main thread.
After a restart, the readers of a file whose requester had it open twice are terminated again.

The first version never cleared the bit. An independent test of lost locks, model-labelled, showed that a holder that had only read its file by path then got an unrelated reader terminated.
So the daemon now keeps the numbers of the requester's other opens, ignores their closes, and clears the bit at the RELEASE of the last one (`test_reader_is_spared_after_the_holder_has_read_its_file_by_path`).
The reader is still terminated if the holder has closed a duplicate of its descriptor, as Python's `mmap` does: that FLUSH looks like the close of the last one. We keep that, because the write without the lock is worse.
The same test found that an earlier open by another thread of the requester is not recorded, which leaves the gap of the next section open for it too.

All four cases of `test_orphan_with_the_lock_of_a_requester_that_has_another_description_is_terminated` fail with the binary of `0cf21e9c`.

## What no record can decide

A dead mount reports no close. So if a process has two descriptions when the daemon dies, and one at the first search, no record shows which is left. The bit covers that if the requester has opened both.
If it has inherited the second one, the orphan is still spared: `test_orphan_is_terminated_after_its_requester_has_closed_the_lock_on_the_dead_mount` is an expected failure.

The same argument applies to each rule that would spare the reader of `exec 9>lock; flock 9`: it would open this gap for shells, which now have none. So that reader is still terminated.

An exact rule needs a reference to the description that survives the daemon, and does not delay its RELEASE. An epoll instance is one, and `kcmp` with `KCMP_EPOLL_TFD` compares a descriptor with it.
That needs a copy of the caller's descriptor for each lock, and a process that keeps the instance after the daemon and its supervisor have exited. It was not built.

## Tests

All four cases of `test_reader_of_the_locked_file_is_not_terminated` fail with release 0.5.0. A stopped mount now copies the descriptors of the locked file once a second.

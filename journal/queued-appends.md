# Appends that wait for the kernel's inode lock

## Problem

The kernel holds a file's inode lock exclusively during each append, so a mount has one append in flight. On 24 two-core machines with four ranks each, a mount made 17 appends a second, and
each took about 45 ms in the daemon. The lock was held 76% of the time, and the median `write` call of an append took 95 ms.

## Options

All were judged from the kernel's source, which is cited from memory. None was built.

| Option | Verdict |
|---|---|
| A flag that makes the lock shared | `fuse_dio_wr_exclusive_lock` returns true for `IOCB_APPEND`, which comes from the open file's flags. No reply changes those, and passthrough takes the lock too. |
| Reply before the commit, and block the thread after it has released the lock | The call sends no further request. Only `O_SYNC` could add one, and `fuse_fsync` takes the same lock. |
| Refuse the WRITE so that the kernel repeats it, and commit its bytes meanwhile | A reply cannot carry `ERESTARTSYS`, and a short count reaches the application. |
| A node id for each writer | It [gained 10 times](not-merged/node-speed.md) with 16 ranks on a mount. It changes what `/proc` and inotify show, so it could only be an option. |
| Find the blocked threads, and commit their records together with the request's | See below. |
| Shorten the time for which each append holds the lock | Chosen: [the metanodes of a large job](hot-metanodes.md). |

## A commit ahead of the request

This looked exact at first. A thread that waits for the inode lock cannot be interrupted, its bytes are the arguments of a call in which it is blocked, and one `append` of the concatenated records needs no change of the protocol.
The supervisor holds the first thread's request after a crash, so the others cannot fail before the outcome is decided. But three results change:

| Case | Result |
|---|---|
| The order of the lock's queue is unknown, and the kernel sets each position to its cached size plus the count. | Two ranks of one mount get each other's position. Today those are exact while no other node appends. |
| `/proc/TID/fd` shows the descriptor's present file, not the one that the call has. A log rotation with `dup2` replaces it while a thread waits. | The record goes to both files. Watching for FLUSH narrows that race, but a close replaces the descriptor before it sends that request. |
| The kernel checks `RLIMIT_FSIZE`, and reads the buffer, only after the wait. | A call fails with EFBIG or EFAULT although its record is in the file. |

[The prefetch of large writes](queued-writes.md) has the same doubts, but there a wrong guess changes nothing. An append has no part that can be prepared without an effect: its cost is the round trips that order it.

## How much is at stake

A mount's append rate follows from its bandwidth, not from its ranks: 57 MB/s in regions of 4.5 MB are 13 appends a second, with 4 ranks or with 128. The lock is a queue with the utilization 13 x latency. At 45 ms, a combination
would cut the mean from about 100 ms to 70, because a record still waits for the batch in flight. At 25 ms, the queue adds only about 6 ms. So for the main job, a shorter append gains more than a parallel one.
A program that appends many small records from many threads of one mount stays limited to one record for each round trip and commit.

# Waits for application threads have no timeout

## Problem

The [splice barrier](page-reads.md#a-thread-that-holds-a-short-page) had known gaps that we believed too rare to occur. They occur. On Linux 6.12.100 with `preempt=full`
in QEMU, 16 processes polled the end of a log with `splice`, on one processor with 8 busy loops.

| Condition | Reads with zeros, `8f8e13f` | Now |
|---|---|---|
| The readers have `SCHED_IDLE`, so the barrier gives up after 4 s | 5 in 12 appends | 0 |
| The daemon is paused until the supervisor sets its size marker | 2 in 8 pauses | 0 |
| The readers received the descriptor through a socket | 0 in 10 appends; a system test shows that the barrier missed them | 0 |

## A thread that gets no processor

The thread that holds the page sends no request, so its own call cannot be failed. Only the call that wants to raise the size can.

| Option | Verdict |
|---|---|
| Raise the thread's priority | The daemon changes no application. |
| Fail the barrier after 4 s | A revocation or an announcement cannot fail, so each would need a retry loop. Local calls would fail long before their timeout. |
| Answer every overdue request with EIO in `RequestServer`, and let its handler finish | Each handler would have to undo its lookup, handle or lock afterwards. |
| **No timeout. A request cancels its correction at its deadline, fails, and restarts the correction in the background.** | Chosen. A node that waits for its kernel was already exempt from expulsion, so a remote writer fails at its own deadline. |

The first draft released `update_mutex` inside the cancellable task. The next correction could then start between that task's end and the reply to a SETATTR.
`run_correction` therefore owns the lock.

Without a timeout, any starved busy loop that has the file open would stop its writers. `/proc/TID/stack` shows where a preempted thread is, so such a thread passes
unless it is in `splice_read` or `lseek`. That file and `stat` block while the thread is in `execve`, which can wait for a FLUSH of a paused daemon. So progress comes
from `status` and `schedstat`, and the stack is read only after 50 ms. `wait_for_unapplied_replies` had the same limit of 4 s, and now uses the same wait.

## The end of a lease

The supervisor cannot delay the expulsion. If its barrier outlasts the margin, either the holder returns zeros, or other readers of that file stop at the old size.
We chose the second: the bytes that a reader gets are right, and a reader that polls gets the rest later. Only node ids that have had a short page wait, each for its own holders.

## Descriptors that were passed

The machine had 32 cores, about 1,400 threads and a load of 37 to 85. The test makes 600 appends under two `splice` readers; each figure is one run.

| Option | Result |
|---|---|
| Search the descendants of known users (`8f8e13f`) | 5.8 s, and misses the receiver |
| Always search the whole machine | 53 s. One search read 1,400 `status` files in 37 ms and 3,200 `fdinfo` files in 53 ms. |
| The same without the threads of the kernel and of GyreFS | Still 10 barriers a second, because `fdinfo` dominates |
| **That search at most once a second for each file, and the descendants in between** | Chosen. It is not exact for a receiver that has never filled a page, while the file changes more than once a second. |

## SIGBUS after a late renewal

With 28 readers on 7 mounts and 4 pauses of the managers, 3 mappings got SIGBUS and 2 `sendfile` calls EIO, all on the file that was growing. We first suspected
the supervisor, which fails READs after half of its margin, and the 4 s limit of a truncated READ. The counters excluded the second, and showed that the daemon itself sent the errors.

Removing the marker is a truncation for the kernel. The agent lowers the size, waits for the locked last page, and zeroes it from that size on. An append that was announced
meanwhile put newer bytes in the READ, which then had to fail. The readers can take the page's lock again before the agent does, so their repetitions fail too.

| Option | Verdict |
|---|---|
| Lower the size to a page boundary, and raise it again | Readers see a size that is too low. |
| Let the short READ lower the size | The kernel ignores that after any concurrent change of the attributes, and then shows zeros. |
| **Keep the size until the agent has finished, and end READs at that size** | Chosen. Such a READ normally waits for no announcement. After 2 s the size may rise, and the READ fails as before. |

The same run then had no failure. A real truncation does not use this, because its READ waits for the token of the truncation, which waits for this correction.

The first version held `update_mutex` during the wait, and used the ordinary read. It passed twice, and then had 8 failures in one run, once a read also raised its own
node's cached size to the largest size that it had fetched. Now only a raise beyond the corrected size waits, and the READ uses `read_below_size`, which ignores later sizes.

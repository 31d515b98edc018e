# One timeout for each system call

## Problem

`operation_timeout` applied to each `Node::run`. With the metanodes of a path's components killed 7.5 s apart, one `stat` took
78 s. A process that was killed in a lock wait without a manager took 110 s to exit. A caller also waits, without any request,
for the kernel's inode locks and rename mutex; the old remedy failed every request on an inode for 500 ms after a timeout.
That failed the application's own retry, and missed both the rename mutex and a holder that stalls and then succeeds.

FUSE does not say which requests form a call. The error must be on the side of the bound for a stalled thread, and must never
touch a healthy one.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A shorter timeout for each request | The number of requests has no bound, and a recovery needs up to 15 s. |
| Requests without a pause are one call | Fails a healthy `find` after 55 s. |
| Compare `/proc/TID/syscall` | A loop makes the same call with the same arguments, and the file says nothing about time in a lock queue. |
| A stall budget for each thread | Fails a rank whose writes each take 2 s on a saturated cluster. |
| **Consecutive stalls are one call, unless the opcodes exclude it** | A thread without waits of 1 s is never affected, and neither is a loop of slow writes, reads, `mkdir` or `stat` of a file. |

A request that arrives within 1 s after another thread's stall may have waited for that thread's lock. It cannot have waited since
before its own thread's last reply, which keeps busy threads and retries out. The first request of a path resolution precedes
every lock, which keeps new processes out. The rule ignores which lock it was: waits are transitive, and the first request under
the rename mutex is a LOOKUP in any directory.

My first version gave each request after the timeout half of the time that remained until 59 s. Any queue then drained in time,
but 40 queued appends left nothing for the `close` that followed, on a cluster that had recovered. Now a request gets 2 s, unless one under
the same lock has just timed out, and no call gets more than 59 s.

A deadline is fixed when its request arrives. So a call that stalled for 40 s, and then queued for a kernel lock whose holder had begun to
stall later, waited for that holder's whole timeout, with no request that the daemon could fail. Shortening the holder's deadline would
fail a call that has time left, and its request lease is already granted. Failing the first call at once would be needless whenever
one recovery ends both stalls. Now a stalled LOOKUP or GETATTR is held back, within its own timeout, until the possible lock holders with a
later deadline have ended.

## Results

Default settings, one run each, on a busy machine.

| Case | Before, s | After, s |
|---|---|---|
| `stat` of ten components whose metanodes die in turn | 78 | 56.5, EIO |
| 16 renames in 32 directories, started 0.2 s apart, with all block servers paused | Not measured | 55.0 to 59.0 |
| 16 appends to one file, likewise | Not measured | 52.0 to 55.0 |
| Exit of a killed lock waiter without a manager | 110, with one descriptor | 59.0, with 21 descriptors |

The exit first took 61.0 s, because its timeout began after the 2 s of the interrupted wait. It now begins at the interrupt.

## Calls with several steps

Stalls still counted separately if over 1 s of prompt requests lay between them, or a request that normally ends a call.

| Option | Verdict |
|---|---|
| Stop the thread at its exit from the call, with `ptrace` | Exact, but the pending stop interrupts the call, and a debugger cannot attach. |
| Extend the 1 s | A loop of `stat` calls would inherit the stall of an earlier recovery. |
| Count the requests that can begin a call | Chosen for paths. Within one path, each request concerns the result of the previous one. After a stall, eight exceptions are allowed, for `..`, second paths and retries. A loop uses them up at once. |
| The flag `__FMODE_EXEC` of an OPEN | Chosen for `execve` |
| A permission check of a file directly after a failed lookup | Chosen for `link` |
| The registers and the count of finished calls in `/proc` | Chosen at first for `sendfile`, whose WRITEs equal those of a loop. The breakpoint below replaced it for a time. |

With eight exceptions throughout, a loop of 0.9 s lookups failed after a stall of 54 s. After the timeout only two are therefore allowed.

`test_stalled_call_does_not_queue_behind_a_later_stall` failed in 2 of 2 runs of the old code. My first guess was that the kernel repeats a LOOKUP
that has timed out, and that its answer is cached by then. Holding that back too left 6 failures in 15 runs. A trace showed the cause: when the root's random
metanode was the paused node, both calls stalled there, and the second took the lock only after the first had been answered. Every later path request of
a stalled call is now held back in the same way. Which call gets the lock first is then a race, so the test fixes the metanodes.

## The exact end of a call

`stat("a/../a/../a")` sends the same requests as three calls of `stat("a")`, so no limit on the count is right for both. With over 1 s and 20 `..` between its stalls,
one `stat` got a new timeout for each. My first test lacked that second, and passed on the old code.

| Option | Verdict |
|---|---|
| Raise the count to the kernel's limit, 2,048 components for each of 41 paths | A healthy loop of slow lookups would fail once a minute. |
| Read the path from the caller, and count its `..` | Needs the arguments of every call that takes a path, and misses the symbolic links of other file systems. |
| The tracepoint `sys_exit` | Needs tracefs, and slows the system calls of the whole machine while it is enabled. |
| **A hardware breakpoint at the return address** | `perf_event_open` sets it without a stop, beside a debugger. It is exact for every call, so it also replaced the special case for `sendfile`. |

- The inspection threads have private descriptor tables, so the event is kept by its mapping. The event loop only reads `data_head` there.
- The release of an event takes a mutex that the traced process can hold during a page fault, so it runs on a thread of that user.
- A signal handler or a new program runs without passing the return address, so each request of a watched call also compares the registers.
- A path whose lookups each take 0.4 s has no stall. The watch therefore also starts when the requests that can form one call have taken 0.5 s together.
  That request waits for the inspection, because a prompt reply would cancel it every time.

## Without the breakpoint

The breakpoint outlived its call, and took one of the four debug registers from the program. It was removed; `8f8e13f` has the code. `sendfile` again uses the
registers and the count of finished calls. For paths, these options were judged by reasoning:

| Option | Verdict |
|---|---|
| Compare the registers only | A loop has equal registers, so a healthy one would fail after 55 s. |
| Keep the stalled call's deadline, with a grace period for each request | A poller that is idle most of the time would get only 2 s for a stall 55 s later. |
| Count the time in requests within a sliding minute | A busy loop would have a deadline of 2 s for ever. |
| **Count the time in requests for one minute from the start of each stalled call** | A prompt request never fails, and a second stall gets what the first has left. |

One `io_submit` took 62 s: after its write failed at 7.5 s, the kernel sent a SETATTR to undo the extension, which got a timeout of its own. A SETATTR
now continues the call of a failed WRITE, and the same call takes 55.0 s.

## What remains

- A lock holder whose stall begins between such a reply and the kernel's attempt to take the lock is not seen. Giving it the deadline of every stalled call
  that has just been answered would pass old deadlines from call to call for as long as the cluster is slow, and fail healthy calls.
- A path with `..` components has no limit while each request takes under 1 s. Its stalls count separately if it is still making prompt requests a minute after the first.
- The stalls of a `sendfile` count separately if its thread cannot be inspected.
- A thread whose `stat` calls on directories take over 1 s at least every eighth time, without a pause, can get one EIO per minute. So can a thread whose page faults do.

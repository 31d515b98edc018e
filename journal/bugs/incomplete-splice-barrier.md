# The splice barrier missed threads, and CREATE bypassed it

Both were documented limits, which a model-labelled reading of the documents listed as bugs. `sendfile` or `splice` could return zeros in place of appended bytes.

## A descriptor that was passed through a socket

For one second after a search of the whole machine, the barrier searched only the descendants of known users. It missed the receiver of a descriptor while the sender kept its own.
The complete search had been [rejected for its cost](../waits-without-timeout.md#descriptors-that-were-passed). Each barrier now makes it, and the records of known users are gone.

At a load of 50 on 32 cores, 600 appends under two `splice` readers took 18.5 s in place of 8.5 s, in one run each. An earlier measurement had given 53 s against 5.8 s. Only a file whose last page is in the page cache pays.
`test_repeated_appends_wait_for_a_holder_that_is_no_descendant_of_the_opener` fails without the change.

An independent test, model-labelled, later measured the worst case: a log whose every append of 100 bytes is followed by `sendfile`. The machine had 5,600 threads and a load of 80, and a barrier took about 150 ms.

| Reader | Before the change | After it |
|---|---|---|
| `sendfile` on the writer's node | 585 appends per second | 6 |
| `sendfile` on another node | 2,288 appends in 6 s | 51 |
| `pread` on the writer's node | Not measured | 1,397 appends per second |

No byte was wrong. We kept the change, because the cheaper search returns zeros for data.

## The reply to CREATE

A CREATE can find a file that another node has linked since the kernel's lookup. Its reply carried the newest known size, which the kernel applies without the invalidation of the last page or the barrier.
It now takes its size from `prepare_size_reply`, like SETATTR and LINK. That costs a new file nothing.

This bug comes from reading, and has no test that fails without the change. Three attempts to reproduce it failed:

| Attempt | Result |
|---|---|
| Loops of remote `link`, local `open` and `splice` under 300 appends | No zeros |
| Stop the daemon before its negative LOOKUP reply, and link meanwhile | The link needs a token of that daemon, so the CREATE won. |
| Queue the link and then the CREATE at a paused metanode | The CREATE won 5 of 5 times. |

## Left

The search cannot see a thread outside the daemon's PID namespace, or one whose descriptor another thread has closed during the call. The first gave zeros once in 583 appends on
[Linux 6.12 with full preemption](../not-merged/additions-to-other-entries.md#after-the-rewrite-of-the-adapter). A daemon in the initial PID namespace sees all threads. For the second, the kernel stack of each runnable thread could be read, but that
file blocks during an `execve`, which the supervisor must not wait for. `test_append_waits_for_a_holder_outside_the_pid_namespace` of `test_known_issues_cache.py` shows the first.
The daemon's barrier [now covers the second](splice-with-closed-descriptor.md).

## Options for threads outside the PID namespace

The thread sends no request between its two steps, and no notification changes a page that it holds. So the daemon has to observe that the thread has run, which the namespace hides. None of these was built.

| Option | Why not |
|---|---|
| Wait until `/proc/loadavg`, which counts all namespaces, shows no other runnable thread | Exact, but the lowest of 20,000 samples on a busy machine was 21. Every append would time out. |
| Wait for a fixed time if an opener has the thread id 0 | Would pass the test, but proves nothing about a preempted thread. |
| `membarrier` with `MEMBARRIER_CMD_GLOBAL` | Waits for each processor, not for a preempted thread. |
| A grace period of Tasks RCU | Is the right barrier, but we know no way to wait for one except a change of the tracing of the whole machine. |
| Fail each short page READ of the thread id 0 | Breaks `exec` and mappings of every file whose size is no multiple of a page. |

## An attempt with the page's reference count

The thread holds a reference to the page, and `POSIX_FADV_DONTNEED` evicts only a page without one. So "evict the last page until `cachestat` shows none" would be a barrier for every namespace.
We tried that probe on a mount, with a pipe as the holder:

| State | Pages cached | Consequence |
|---|---|---|
| No reference, after the eviction | 0 | Right |
| Unread in a pipe, after the eviction | 1 | An append would wait for every unread pipe or socket. |
| Referenced, after another `open` | 0 | The holder is missed. |
| Referenced, while a local write waits for its reply | 0 | The holder is missed, and the daemon cannot prevent that drop. |

So it is wrong in both directions. To fill the page before the size rises fails too, by our knowledge of `fuse_notify_store`, which raises the size first.
On Linux 7.3, six hidden `splice` readers on one processor returned no zeros in 1,254 appends.

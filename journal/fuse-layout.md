# The layout of the FUSE adapter

## Problem

A model-labelled review of `8f8e13f` found about 60 modules in one directory. Seven decided whether two requests belong to one
call, each with its own table or its own access to `/proc`. Every handler got nine references, and eight handler modules
changed or read the bounds of the kernel's cached size directly. `KernelCache` had no unit test, because it owned the agent
processes and inspected threads itself.

## Calls

| Option | Assessment |
|---|---|
| One rule for "the same call" | Rejected. The rules use different evidence, and a wrong guess has a different cost. A timeout may follow from opcodes alone. The data of a split write needs equal bytes or an inspection. One rule would either inspect every request or guess about data. |
| One owner, `CallTracker` | Chosen. It replaces `ThreadTable`, `CallWatcher`, `SplitCallTable`, `TransferContext` and `CallerInspector`. `CallTimer`, `CallRetry` and `ContinuationTracker` remain as its state machines without I/O, and keep their unit tests. |

A request now holds the state of its thread. Before, each use looked it up again, because the reference was invalid after a
suspension. This also removed the dependency of `KernelCache` on the thread table. A thread that waits for a lock for more than
two minutes no longer loses its state.

## Threads

There were two pools of inspection threads and one of notifier threads, in two implementations. One shared queue would
deadlock: an inspection can wait for a page whose READ waits for a token, whose revocation waits for a notification.
`BlockingThreadPool` therefore has separate threads for each queue. The notification queue keeps the three properties that
the notifier needed:

- It has no thread limit, because a notification can stay blocked until a later one has finished.
- It grows only when no notification has started for 1 ms, so a burst does not start a thread for each.
- One thread exists from the mount on, because a user can exhaust the thread ids.

Two details differ. Spare threads end after 10 idle seconds, where four used to stay. A thread that cannot clone the device
uses the original descriptor, as the supervisor's threads always did, where the mount used to fail.

## Page invalidation

The daemon and the supervisor now share `Notification`, `write_notification` and `isolate_thread`. Their policies were not
merged. `PageCacheTracker` runs on the event loop, knows the cached ranges, and restarts the READ that blocks it.
`CacheInvalidator` must work while that event loop is stopped, knows only shared memory, and can only omit or fail a READ. Using
the second for revocations would fail READs that succeed today. Using the first in the supervisor would need an event loop there,
and the cached ranges in lock-free shared memory. Neither was built.

## Size

| Version | Modules | Lines | Without comments, includes and blank lines |
|---|---|---|---|
| `8f8e13f` | 64 | 10,999 | 7,381 |
| `a6be2bc`, after the removal of ptrace and the fixes of kernel races | 64 | 11,675 | 7,929 |
| This layout | 48 | 11,011 | 7,668 |

A wrong guess: the removals of ptrace, the breakpoint and the use of ring data were expected to have left much dead code. A search
for unused names found none. Only 261 of the 664 saved lines are code. The rest of the adapter models behaviour of
the kernel, and shrinks only if a correction is dropped.

The goal of ending clearly below `8f8e13f` was missed. Merging one more header and inlining a function gave 10,994 lines, but
simplified nothing, and was dropped.

# A loop over paths got EIO early, and a path with `..` had no timeout

**Found by** the project's own limits; see [the earlier attempts](../system-call-deadline.md#the-exact-end-of-a-call).

## Cause

`stat("a/../b")` sends the requests of `stat("a")` and `stat("b")`. `CallTimer` took stalls of 1 s for one call, and shorter ones for several, and each guess was wrong for one of the two programs.

## Fix

We had rejected the registers because a loop has equal ones, and the path because each system call passes it differently. But a difference proves that a call has ended, and each call has its path in
its first argument, or in the second after a descriptor. So a path step that has taken 100 ms records the registers and that string, and each further step compares them.
If they are equal, each `.` and `..` of the path explains one request that would otherwise begin a call. The registers alone would miss a loop that reuses its buffer.

**Cost:** a timer for each path step, and an inspection for each step after a slow one, until the next call.

## What remains

| Case | Why |
|---|---|
| A loop of *equal* calls, each of which stalls, can get EIO early. | `/proc` counts only the reading and writing calls of a thread. The tracepoint `sys_exit` or a BPF program would show the end of the others. |
| The `..` components are in a symbolic link or a second path, or each step takes under 100 ms. | Not built. |
| Writes of other threads get EIO early in a chain of stalls: `StalledWritesOfNewThreadsDoNotShareATimeout`. | `/proc` does not show how long a thread has waited for the inode lock before its request. A scan of the waiters at the end of each stall was not tried. |
| A call waits over 60 s for a kernel lock. | It has no request that could fail. |

## Tests

In `test_call_boundaries.py`, `test_each_stalled_call_of_a_loop_has_its_own_timeout` and `test_short_stalls_of_a_path_with_parent_components_share_its_timeout` fail with the binary of `3aeb5b30`.
Both were expected failures with margins of under 1 s, and are rewritten to hold on a loaded machine. The second asserted under 4 s, but a timeout of 2 s and its two grace periods take exactly 4 s.
It now asserts the EIO, and `CallTimerTest.KnownPathWithParentComponentsHasOneTimeoutWithoutAStall` asserts the limit of 60 s.
An independent check, model-labelled, ran the earlier versions with the fix. That of the path failed 3 of 3 runs, at 4.3 s, and that of the loop 1 of 3, in its first call on a busy machine.

# An `open` behind a stalled rename took 64.5 s

An audit run of the refused speed work saw it once (seed 9605), while all block servers were killed every 2 s. The `open` with `O_EXCL` ended 55.8 s after a rename that it had overlapped for 8.7 s.

A request that arrives within 1 s after another thread's stall inherits that call's start, because it may have waited for its kernel lock. But the holder keeps the lock until its last request.
If those after the stall each took under 1 s, and more together, the stall was forgotten before the lock was free, and the waiter got a whole timeout.

Real mounts reproduced it with `operation_timeout = 10s`. The rename's first LOOKUP waited 7 s for a paused node, and the `open` needed a node that stayed paused:

| The rename's second LOOKUP and its RENAME | `open` before the fix | After |
|---|---|---|
| No delay | 10.0 s | 10.0 s |
| 0.75 s each | 18.4 s | 10.4 s |

That fits the audit's history, which cannot prove it. Now each later request of a stalled call that can hold a lock extends its stall by its own duration. A call that has only inherited a start does not, because prompt
calls would then pass old deadlines on. The first attempt extended the stall to each reply. A polling loop then took its own sleeps for lock waits, and failed. The cost is that unrelated calls inherit that start for slightly longer.

A wait behind lock holders of which no request takes 1 s is still not counted. Counting every gap before a LOOKUP would cover it, but also the time for which the caller had no processor.

Test: `CallTimerTest.QueuedOpenCountsThePromptRequestsThatFollowTheStallOfARename`.

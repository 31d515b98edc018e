# An attribute change deadlocked with a page fault and a remote append

**Found by** an independent test of the fixes, model-labelled. Outside the daemon's PID namespace, one process called `futimens` or `ftruncate`, and another read a mapping or called `sendfile`.
Within 3 to 39 rounds of 0.3 s, the appends of all nodes stalled, and got EIO after 55 s. At caab361 only the two local calls stall.

## Cause

The notification raised the cached size, and blocked on the page of a READ that waited for the same announcement. The kernel then applied the SETATTR reply, which lowered the size
before the agent had confirmed it. `raise_size` expected a lower size only in a new generation, so it polled forever.

## Fix

A blocked raise that the agent has not confirmed after 100 ms is repeated (`repeated_size_raise_count`). The condition does not name SETATTR, because the reply to a LINK of such a thread also replaces the size.

| Option | Why not |
|---|---|
| Repeat at once | The first notification may not have started, and each takes a thread. |
| Fail the READ | A page fault would get SIGBUS. |

These were judged by reading. **Cost:** 100 ms for the append that meets this race.

**Test:** `KernelCacheTest.RepeatsBlockedRaiseThatALateReplyHasUndone` fails without the fix.
The tester's script stalled in rounds 6 and 50 without it. With it, 164 rounds had 11 repeated raises and no stall.

## Open

The thread of the SETATTR zeroes the rest of the last page once it gets that page. One `sendfile` from outside the PID namespace returned zeros in 85 rounds. That is a
known issue of such readers, and we did not separate the two causes. No mapping showed zeros. Failing the READ would prevent it, at the price of SIGBUS for a mere `futimens`.

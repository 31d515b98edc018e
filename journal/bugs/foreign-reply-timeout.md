# The wait for a SETATTR reply was both too long and too short

Both need a caller outside the daemon's PID namespace, and follow from [3239f73](foreign-reply-undoes-announcement.md).

| Finder | Symptom |
|---|---|
| An independent test of the fixes, model-labelled | `futimens` and then `fsetxattr` stalled remote appends for 4 s, and `link` for 1 s. `caab361` has no stall of 4 s. |
| Suspected by the author of that fix, model-labelled | A thread that got no processor for 4 s lowered the cached size after a remote append had returned. |

Our first attempt at the second saw no stale size in 251 appends, because the repair follows within milliseconds. We then raised the priority of the starved thread after each such append, and polled
the cached size: 2,878 stale results after 6 appends.

## Cause

The daemon inferred from the inode lock that the reply was applied. A later call can hold that lock and wait for the announcement, so the wait needed a timeout.

## Fix

The reply carries a tag in the low 9 bits of its access time, and the agent reads the cached attributes. The daemon checks the tag before each other reply that would replace it. So a missing tag
means a thread that has not run, and the announcement waits for it without a timeout.

A longer list of the requests that hold the lock would not suffice, by reading: `fsetxattr` first sends a GETATTR under it, which equals that of `stat`. We extended the list anyway, because it also ends the pin of a
hole punch. The stall of `link` was another wait, for the locked size, which now counts a LINK as a request of its source.

The tester's script then made 8,544 appends in place of about 30, and the starved thread caused no stale size.

## Cost and remainder

Until the next `stat`, `statx` with `AT_STATX_DONT_SYNC` shows an access time that is wrong by less than 512 ns. We rejected the true change time as the tag, because other replies carry it too.
A starved thread now delays remote appends, as one with an id does. The old timeout remains if the agent corrects the same file meanwhile. A check of the tag
before the reply to its GETATTR would end that, and was not built.

A daemon without an agent did not wait at all, and the existing system test missed its 113th append there. It can observe neither the tag nor the lock. It now repeats the raise after 750 ms, and
the announcement waits for that, or for a later request. The test then passed 5 of 5 runs. A longer delay remains, so it is an expected failure in `test_known_issues_cache.py`.
An independent test, model-labelled, measured the cost: a remote append just after such a call takes 758 ms in place of 10 ms. We keep it, because a shorter wait gives stale sizes more often.
The delay is the expected failure `KernelCacheTest.AppliedSetattrReplyOfTheThreadId0DelaysNoAnnouncementWithoutTheAgent`.

**Tests:** `test_inode_lock_after_an_attribute_change_does_not_deadlock_with_a_remote_append` and `KernelCacheTest.AnnouncementWaitsExactlyUntilTheThreadId0HasAppliedItsSetattrReply`.
The second fails without the tag, and `KernelCacheTest.RepeatsRaiseAfterSetattrReplyOfTheThreadId0WithoutTheAgent` without 1ec688b.

Since `822319f6`, the daemon [refuses this set-up](../unsupported-callers.md).

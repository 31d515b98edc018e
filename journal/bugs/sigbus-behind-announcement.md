# A page fault waited for the announcement that waited for it

A part of the known remainder of [an earlier fix](page-read-after-truncation.md#left). A build that logged each failed READ showed one state in all 18 cases:
the size was raised while the agent that had lowered it still waited for the page.

**Cause:** the raise waits for the agent, the agent for the page of a fault, and that READ for the publication of the truncated size. That announcement can carry the extension, and so waits for the raise.

**Fix:** if every watcher has been told a size that covers such a READ, it waits for the publication for only 200 ms.

| Five runs of 70 s on six cores | Timeouts of the raise | Failed READs | Runs with SIGBUS |
|---|---|---|---|
| Before | 12 | 18 | 2 |
| No wait under that condition | 0 | 0 | 0, in 3,464 truncations |

The earlier attempt had no condition, so it could show bytes beyond another watcher's size. With the condition, that needs a further truncation below the READ whose
announcement has reached only some watchers, and a write that has not returned. We kept a short wait so that this also needs a stalled announcement.

**Remainder:** we did not see the other death of that attempt, at a lower load, so the system test stays an expected failure. If the daemon cannot trace the reader, it cannot tell a page fault from `sendfile`,
which must not get a part of a write. A reply to the READ either is short or is zeroed afterwards, so one of the two has to fail.

**Test:** `SizePublicationTest.ReadBelowATruncatedSizeEndsWhileTheAnnouncementWaitsForIt`.

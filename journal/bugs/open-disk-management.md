# Late finds in disk management (fixed)

Found by an independent storage test, model-labelled.

| How it showed | Cause, by reading | Left to try |
|---|---|---|
| With a dead, rebuilt disk and one broken link for each manager, leaders handed over every 80 s, with stalls of 12 to 19 s. | `find_failed_groups` counts the rebuilt disk. f0c24a0 introduced the handover, and stays, because the outage without it had no end. | Ignore rebuilt disks. The view cannot tell which those are: `needs_rebuild` is set when a rebuild starts, and also if it has no target. Ignoring such a disk would bring the endless outage back, so the space server would have to publish which disks are empty. |

**Fix.** Nothing is published. The leader's own process runs the space manager, which already tells disk admission whether a disk has shards, and the handover now asks it too.
It starts only after the recovery of the previous leader, which can be later than the first report. Until then a disk counts as rebuilt if it has `needs_rebuild` and no replica. The reports
continue, so a disk that still has shards causes the handover a few seconds later.

**Test:** `DiskPartitionTest.RebuiltDiskCountsTowardTheHandoverOnlyWhileItHasShards`. It sets the predicate itself, so
`DiskHealthTest.LeaderWithARebuiltDiskAndOneBrokenLinkKeepsItsRole` runs the real roles in the simulator. It has the steps of the former system test, which waited 60 s for the rebuild, and watches the leader for 3 min in place of 30 s.

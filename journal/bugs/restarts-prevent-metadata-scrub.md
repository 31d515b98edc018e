# Restarts prevented the scrub of metadata pages

Found by an independent storage test, model-labelled. With a `scrub_interval` of 40 s and rolling restarts every 33 s, one page was corrupted on each of
three replicas, 66 s apart. None was repaired, and the file then gave EIO.

A block server slept for a whole interval from its own start, and the start reads no page.

The anchor now has the wall-clock time at which the last completed scrub began, and the next one is due an interval later. Slots of the wall clock, as
for file data, would need no field, but would skip a cycle whenever the server is down at its slot. A scrub at each start would read every page in a
crash loop. A scrub that is interrupted starts again at the next boot. A time in the future makes the scrub due at once.

Cost: one write of the anchors for each scrub. A disk of an earlier release has 0 in that field, so it is scrubbed once directly after the upgrade.

Test: `PagedReplicaTest.RestartsNeitherPostponeNorRepeatTheBackgroundScrub`.

# Outdated anchors aborted a block server

Found by a developer, model-labelled, when a change of timing made `DetectsInjectedBugs` abort with syncs disabled. A power loss had dropped the writes of both
anchors, and kept a whole lap of the log. Recovery followed the batches for 1,105 sectors in a log of 1,020, and the first commit failed its check of the capacity.
By reading, a drive that ignores syncs, or a slow copy of a running disk, can leave the same state.

Recovery now refuses such a disk with an error, before it writes the anchors. Continuing from the first valid batch was rejected: the log would be full, and its
compaction needs space.

A log that was just full still reached the check if it also had invalid batches: the record of that damage, and the copies of the oldest records, need space before the tail
may advance. A server that starts with its log above the metadata capacity now treats such an overflow as a failure of its disk. Refusing every such log was rejected, because an intact one recovers.

Tests: `ServerRefusesAnchorsWhoseTailTheLogHasOverwritten` and `OutdatedAnchorTest`.

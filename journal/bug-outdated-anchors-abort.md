# Outdated anchors aborted a block server

Found by a developer, model-labelled, when a change of timing made `DetectsInjectedBugs` abort with syncs disabled. A power loss had dropped the writes of both
anchors, and kept a whole lap of the log. Recovery followed the batches for 1,105 sectors in a log of 1,020, and the first commit failed its check of the capacity.
By reading, a drive that ignores syncs, or a slow copy of a running disk, can leave the same state.

Recovery now refuses such a disk with an error, before it writes the anchors. Continuing from the first valid batch was rejected: the log would be full, and its
compaction needs space. Outdated anchors that leave the log only nearly full can still reach the check, which also takes that one disk out of service.

Test: `ServerRefusesAnchorsWhoseTailTheLogHasOverwritten`.

# Two catch-ups that made no progress

Both were inferred by model-labelled reviews, and then reproduced in the simulator.

## A replacement began again after each failed call

An empty replica has purge round 0 until its first complete merge, so each retry took it for a rollback and discarded the partial copy. On a link that
breaks more often than one copy takes, redundancy would never return.

Raising the stored purge round at the discard would also survive a restart, but a third replica could then adopt that round from a partial copy, without
the tombstones that it implies. So the synchronizer keeps in memory the lowest purge round from which it has copied since the discard, and judges a rollback by that.

Test: `VersionedBlocksTest.ReplacementKeepsItsCopyAfterAFailedCall`.

## A peer whose reads hang never counted as absent

Only a failed comparison marked a peer as absent, and a comparison reads nothing. If that peer had an entry which the others lacked, each fetch timed out
and the restarted majority never served. A merge that times out now marks the peer as absent too.

The wait of 20 s for a hung peer stays. A slow peer may have the only copy of a write after a rollback, and 20 s is the latency at which the cluster itself
gives up a disk that it needs.

Test: `VersionedBlocksTest.PeerWhoseReadsHangCountsAsAbsent`. Neither fix has a cost.

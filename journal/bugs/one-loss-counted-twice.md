# One total loss of metadata counted twice

Found by CI: `test_metadata_without_a_complete_replica_waits_for_the_repair` failed once under TSan. After a successful repair and a restart, the manager restored
the cluster record again, and reported the log of a member that had joined after the loss as damaged.

Each replica derived its loss count from the current second. Two finished at 55.99 s, and the third at 56.01 s. The first leader read the lower count, and the next
one the higher count, which means a new loss. Hosts whose clocks differ by a second can always do that.

The replicas now derive the count of a total loss from the latest of their boot times, which they exchange before it. A replica that has already learned that count
does not raise it. A later total loss needs a new boot of every replica, so it gets a higher count. Rounding the time was rejected, since it only makes the bug rarer.
The cost is one field in the replica's state, which is rewritten at each boot.

A loss that leaves a complete replica still uses the current time. A second count then costs a restoration of the cluster record, and damages no log.

Test: `PagedReplicaTest.TotalLossCountsOnceAlthoughTheClocksDiffer`.

Its first two versions passed without the fix, because the first read already saw the highest count. It now cuts the reader off from the replica with the faster clock.

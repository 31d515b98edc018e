# An incomplete replacement makes the current disk count as rolled back (open)

Found by an independent storage test, model-labelled, as a regression against caab361. Of three disks, one stayed down after a clean stop. A second block server ran for 3 s
on a zeroed disk, and restarted on its unchanged one. It logged a rollback, and nothing mounted within 70 s, although both running disks had every write.
With the absent disk zeroed too, the cluster mounted and falsely reported lost metadata. No data was lost.

Cause, by reading: `store_peer_record` stores the boot of an incomplete replica, and `lacks_boot_record` takes it as proof of a later state, although that boot never served.
The record is deliberate: the replacement can [finish and serve](rebuilt-predecessor-undetected.md) before the peer gets another one. Without it, old files were served.

## A failed attempt

We made the record provisional: peers ignored the boot of an incomplete replica. At the end of its catch-up, the replica marked its record as final, and compared with its peers again before it served.
In the simulator, the current disk then served, and the 15 earlier cases of `RollbackTest` passed.

But a new case, `SnapshotAfterAnIncompleteReplacementPreventsAMajority`, read an old value. There a disk dies, its zeroed replacement waits for the absent current disk, and the operator then restores a snapshot
that was taken while the running peer was down. The boot of the zeroed disk is that peer's only evidence.

The two running disks are the same in both cases: one is a consistent earlier state of its server, and the other has seen the zeroed disk and no later state. Only the absent disk differs.
So any rule that serves in the first case serves old files in the second, and widens the known issue of an undetected rollback. We removed the change, because a stall is better than a wrong answer, and kept the new test.

Test: `test_current_disk_serves_after_an_incomplete_catch_up_of_a_zeroed_disk`, an expected failure. It passes without the zeroed disk.

# A disk that is restored after its replicas have moved causes a false loss report

**Found by** an independent test of the fixes, model-labelled, in 3 of 3 runs. It is a regression of 79205bef, which [reports a rollback after a move](rollback-unreported-after-move.md#moves-of-the-restored-disk).

With `fault_tolerance = 2` and five disks:

1. Disk 1 stops, and a snapshot of disk 0 is taken.
2. The cluster starts without disks 1 and 2, so the catch-up of disk 0 ends by the timeout. Disk 2 returns.
3. Disks are added, and replicas of disk 0 move to them.
4. The cluster stops, and disk 0 is restored from its snapshot. Disks 0 and 1 start 2 s before the others, and serve nothing.

`status` then reports that metadata may be lost, and asks for `fsck --repair` and an acknowledgement. No file differs, and `fsck` is clean.

**Cause,** from the code and the log: the restored disk still has the role of a member, so disk 1 stores its new boot record, whose `last_timeout_time` is 0. The successor's `predecessor_history` lacks that record, and
`proves_predecessor_loss` holds. We had assumed that a record from after the copy has at least the `last_timeout_time` of the copy. A restore after the move breaks that.

**Open:** the record would have to show whether its boot preceded the copy. The two boots are on different branches from one snapshot, so no counter orders them:
`RestoreBeforeTheCopyLeavesTheSameStatesAsOneAfterIt` gets the same stored states from this sequence and from a real loss. A wall-clock time in the record would order them, but the restore of a machine can set its clock back,
which would hide a real loss. That was not built, and the commit stays.

By the code, the [stamps](../disk-stamps.md) have narrowed the trigger: the restored disk starts its replicas only with `f` other groups, and before any current disk has reported.

**Test:** `PredecessorHistoryTest.SourceThatIsRestoredAfterTheCopyProvesNothing` is expected to fail. It has only the boot records of this sequence, because the sequence takes 85 s on real processes.

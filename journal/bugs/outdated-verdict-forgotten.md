# The verdict "outdated" was forgotten at a restart

A known issue of release 0.5.0, found by reading.

More than `f` failure groups start on old images, and a current disk proves that. If all processes were then restarted without that disk, the images served their old files.

Such disks now store the verdict with their fence table. A stored verdict cannot be final: an administrator who restores all disks, and forgets one at first, must be able to continue.
So it only delays the start until every block server has reported a disk that is not blank. `spec/disk_stamps.pml` has the rule, and `NO_STORED_VERDICT` the earlier trace.

The first version stored each verdict. `ReplacedBlockServerDoesNotReachAPeerThatHasMissedItsReplacement` then failed, because the disk of a replaced server must stay unchanged. Up to `f` groups form no majority, so they store nothing.

Cost: one field of `StoredFenceTable`, whose absence keeps its meaning, and one log write on each such image.

Tests: `VerdictOutlastsARestartWithoutTheCurrentDisk`, which fails without the guard `stored_verdict`, and `RestoreOfTheLastDiskEndsTheStoredVerdicts`.

## The other gaps of the stamps

| Gap | Result |
|---|---|
| A stamp that is older than all 32 terms counts as a predecessor | `patches/unknown-term-is-diverged.patch`, on 3aeb5b30, treats it as diverged. `IntactDisksNeverNeedAnAdmission` then fails: an intact disk that was absent for 40 terms stops the whole cluster. |
| A candidate commits after a swap within 2 s | Not tried. To send the history of the record that it has read does not suffice, because that of an image precedes the current one. It would have to send its uncommitted term. |
| A disk of an earlier cluster with the instance id 0 is present at the first start of format 5 | Not tried. To refuse the first stamp until fsck is clean comes too late: the catch-up merges that disk before any leader exists. |
| Every current disk is absent, or the rollback is short | A local file with the last stamp [is no proof](start-waits-for-a-missing-disk.md#no-rule-is-safe). A file that refuses older disks would also refuse the restore of all images, which presents the same bytes. |

## A wait that the fix has added

An independent test, model-labelled, restored the third disk too, with the entry of a removed disk still in the configuration. The two disks with the verdict stayed `unconfirmed` (2 of 2 runs), because the verdict ends only once every entry has reported.
Neither a zeroed disk nor `disk confirm` ended that wait, although the log advises both. `fsck --repair` did, and the files were intact.

`disk confirm` now ends it if the disk table lists every silent entry as removed. To end it without the command was rejected: that table comes from the images, and a removed name can have been added again since.
Its disk could be the only current one. A zeroed disk still ends no stored verdict, because the proving disk is then lost, which needs a repair.

Test: `ConfirmationEndsTheStoredVerdictsIfOnlyARemovedDiskIsSilent`, which fails without the guard `removed_disk_verdict`.

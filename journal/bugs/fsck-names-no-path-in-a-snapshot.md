# fsck gives no path for a damaged file that only a snapshot contains

Found in release 0.5.0 by an independent test of the operator's procedures, model-labelled.

A file was removed after a snapshot, and its sectors were destroyed on two of three disks. The repair printed only `#INODE: data in a snapshot is lost`. A snapshot shows other inode numbers, so `find -inum` does not help.

## Cause

`NamespaceChecker` visits only live entries, so `Findings::get_path` has no name for a retained inode. By reading, fsck prints nothing if such an inode is lost altogether.

## Fix

fsck walks each snapshot's tree from the entries and versions that it has read anyway. It prints the path in the first snapshot that cannot read the file, also if the inode is missing.
That takes one pass over all entries in memory for each snapshot.

## Test

`test_fsck_names_a_damaged_file_that_only_a_snapshot_contains`, and `SnapshotDamageTest.RepairNamesALostInodeThatOnlyASnapshotContains`

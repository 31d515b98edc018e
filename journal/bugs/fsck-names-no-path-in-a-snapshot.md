# fsck gives no path for a damaged file that only a snapshot contains (open)

Found in release 0.5.0 by an independent test of the operator's procedures, model-labelled.

A file was removed after a snapshot, and its sectors were destroyed on two of three disks. The repair printed only `#INODE: data in a snapshot is lost`. A snapshot shows other inode numbers, so `find -inum` does not help.

## Cause

This is from reading the code. `NamespaceChecker` visits only live entries, so `Findings::get_path` has no name for a retained inode. By reading, fsck prints nothing if such an inode is lost altogether.

## Suggested fix

No fix was tried. Visit the directory versions too, and print the snapshot and the path.

## Test

`test_fsck_names_a_damaged_file_that_only_a_snapshot_contains` is an expected failure.

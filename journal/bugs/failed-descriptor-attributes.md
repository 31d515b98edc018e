# fchmod worked through a descriptor that an expulsion had failed

Inferred by an independent client test, model-labelled, and reproduced by the test below.

## Symptom and cause

`write` gave EIO, but `fchmod`, `fchown`, `futimens`, `fsetxattr` and `fremovexattr` succeeded. Their requests carry no file handle, and equal those of the calls that take a path.

## Fix

If all open files of the inode have failed, `FileReopener` inspects the caller, and refuses a call that takes a descriptor. If the node also has a working descriptor, `/proc` does not show
which one the call uses. It is then allowed, as the same change by path would be. A program that has lost a lock is [refused in either case](lost-lock-holder-writes.md).

## Cost

One inspection for an attribute change of such a file.

## Test

`test_failed_descriptor_changes_no_attribute` in `tests/system/test_lost_locks.py`

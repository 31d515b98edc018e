# A descriptor of a directory keeps an old default ACL after a lapse (open)

Found by an independent test of the fixes, model-labelled.

## Symptom

A node had a directory open, and was paused until its lapse. Another node changed the default ACL. After the resumption, `fgetxattr` returned the old one until a `stat`,
on 6 of 6 directories. The access ACL was refreshed, and so was the default ACL after an expulsion.

Between the end of the pause and the refresh, the kernel also returns the old access ACL of each descriptor.

## Cause

This follows from the code. `handle_opendir` sets no `node_id`, so `FileReopener::record_refresh` records no attributes, and `correct_attributes` passes no default ACL.

## Suggested fix

Call `EntryTracker::record_acls` in `correct_attributes`.

## Test

`test_descriptor_shows_a_default_acl_that_has_changed_during_a_lapse` is an expected failure.

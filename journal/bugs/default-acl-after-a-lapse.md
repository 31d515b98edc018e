# A descriptor of a directory kept an old default ACL after a lapse

Found by an independent test of the fixes, model-labelled.

## Symptom

A node had a directory open, and was paused until its lapse. Another node changed the default ACL. After the resumption, `fgetxattr` returned the old one until a `stat`,
on 6 of 6 directories. The access ACL was refreshed, and so was the default ACL after an expulsion.

Between the end of the pause and the refresh, the kernel also returns the old access ACL of each descriptor.

## Cause

This follows from the code. `handle_opendir` sets no `node_id`, so `FileReopener::record_refresh` records no attributes, and `correct_attributes` passes no default ACL.

## Fix

The refresh of an open inode records both ACLs for all its ids, before the waiting requests continue. A mount point, an `O_PATH` descriptor and the root had the same bug without being open.
The [check of the cached directories](getcwd-stale-after-resumption.md) fetches their attributes anyway, and now records the permissions too. It costs one more query, for the root.

## Left

Until the refresh, the kernel answers `getxattr` on a descriptor from its cached ACL, without a request. `test_descriptor_shows_no_old_acl_during_a_lapse` is the expected failure.

## Test

`test_directories_show_acls_that_have_changed_during_a_lapse` fails with `3aeb5b30`.

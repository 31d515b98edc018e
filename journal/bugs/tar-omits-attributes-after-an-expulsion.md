# The documented tar backup omits extended attributes after an expulsion

Found by an independent operations test, model-labelled, in 3 of 7 expulsions. `caab361` has it too.

## Symptom

`tar --xattrs` exited with 0, but the archive lacked the extended attributes of one file.

## Cause

A `listxattr` or `getxattr` that is in progress during an expulsion fails with EIO, which the guarantees allow. GNU tar treats that as a warning.

## Fix

At first only the manual changed: it says that any message of `tar` makes the backup invalid. That was no fix, because a script sees only the exit code.

`FileReopener` repeated a request only if its inode had a read-only descriptor, and `tar` reads attributes by path. It now repeats each
[query](../refresh-after-a-lapse.md) that names no descriptor, until its timeout. That includes the permission checks of the path.

Cost: such a call waits for the next incarnation, where it used to fail at the expulsion. An outage beyond `operation_timeout` still gives EIO, and `tar` still only warns.

Test: `test_queries_of_closed_files_outlast_expulsions`, which gets EIO from 5e99bc4a.

# The documented tar backup omits extended attributes after an expulsion

Found by an independent operations test, model-labelled, in 3 of 7 expulsions. `caab361` has it too.

## Symptom

`tar --xattrs` exited with 0, but the archive lacked the extended attributes of one file.

## Cause

A `listxattr` or `getxattr` that is in progress during an expulsion fails with EIO, which the guarantees allow. GNU tar treats that as a warning.

## Fix

The backup procedure was wrong to rely on the exit code. docs/operations.md now says that any message of `tar` makes the backup invalid.
The code is unchanged, so there is no new test. A repetition of read-only calls after the rejoin was not tried.

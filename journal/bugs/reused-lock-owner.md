# A late release removed the lock of the next owner

Found by an independent protocol test, model-labelled.

## Symptom

A descriptor with a `flock` and an OFD lock was closed, and the file was opened and locked again, while the lock server answered 5 ms late. Another node then got the same
exclusive lock (40 of 40).

## Cause

The kernel's owner id is a hash of the address of the `struct file`, which the next open reuses. RELEASE sent its two unlocks one after the other. In between, the new
description found the old lock under its own id, and the second unlock then removed it. With one lock, a RELEASE that read-ahead had delayed could do the same (inferred),
and so could the background unlock after a failed FLUSH.

## Fix

`LockOwnerTable` gives each owner an id that is never reused, before its first request is sent. Sending both unlocks together would have closed only the first of the three
windows. They are sent together too, so that the next request of the program does not meet the old lock.

The file handle alone cannot be the id, because a POSIX lock spans descriptors, and a request does not say whether it is one. The first `fcntl` request of an owner is therefore
inspected. If that fails, a reused id continues the old owner, whose RELEASE then removes nothing.

## Cost

One inspection of the caller for the first `fcntl` lock of an owner on a file.

## Test

`test_late_release_leaves_the_lock_of_the_next_description` in `tests/system/test_lock_owners.py`

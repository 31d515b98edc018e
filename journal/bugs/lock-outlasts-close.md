# A lock of a closed file caused a conflict

A documented limit, listed by a review of the documents, model-labelled.

## Symptom

An OFD lock was still reported after its `close` had returned. So was a `flock` lock if its RELEASE took more than 200 ms. A true `flock` conflict took 200 ms to report.

## Cause

RELEASE is asynchronous. [The first remedy](../fuse-flock-release.md) was a timer, and only for `flock`.

## Fix

The server asks the holder's node before it reports the conflict: [closed descriptions](../../docs/internals/tokens.md#closed-descriptions). File claims already drain the kernel's
queue in that way. The drain ends when a RELEASE is dispatched, which is before its handler has sent the unlock. So the dispatch sets a flag, and `LockClient` releases the lock itself.

The kernel does not queue the RELEASE while a read-ahead request of that file is unanswered. The lock then still outlasts the close.

`F_GETLK` also gave the id of the process that had requested an OFD lock, which may have exited. It now gives 0, as for a remote holder.

## Cost

A conflict with a `flock` or OFD lock takes one more round trip, instead of 200 ms for `flock`, and 2 s if the holder's node does not answer. The lock protocol has a new message type.

## Tests

`LockTest.LockOfAClosedDescriptionIsNoConflict`, and `test_lock_of_a_closed_description_is_no_conflict` in `tests/system/test_lock_owners.py`

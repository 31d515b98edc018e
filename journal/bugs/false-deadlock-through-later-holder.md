# A threaded program got EDEADLK where Linux gives none

Found by an independent test of the new deadlock detection, model-labelled. No released version has it.

## Symptom

A and then C held read locks, for which B waited. One thread of C waited for a lock of B, and got EDEADLK, although another thread of C was about to release the read lock.

## Cause

A process with one waiting thread counts as blocked, as in Linux. But a probe followed every conflicting holder, where Linux follows only the first.

## Fix

A probe follows only the oldest conflicting holder. If that is the threaded process, EDEADLK remains, as on a local disk. After a failover, the order is that of the claims.

## Cost

A true cycle through a later holder is found up to 4 s after the older holders have released.

## Test

`LockTest.CycleThroughALaterHolderFailsOnlyAfterTheOldestHasReleased`.

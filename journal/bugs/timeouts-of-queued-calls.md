# Queued creations added their timeouts, and unrelated writes shared one

**Found by** independent history and application tests, model-labelled.

## Creations

In one outage, five `open(O_CREAT)` calls in a directory failed after one to five timeouts. Under the directory's lock, the kernel checks the permission, and sends a LOOKUP even if that GETATTR has failed.
`CallTimer` took the LOOKUP for a new call. It now continues the call. **Test:** `CallTimerTest.QueuedCreationsShareOneTimeout`.

## Writes

Under repeated stalls of 2.5 s, new writes to 40 files got EIO at once after about 55 s. A request inherits the start of every stall that has just ended, because it may have waited for a kernel lock,
and passes that start on if it stalls too. A write or `fsync` no longer inherits from one of another file. **Test:** `CallTimerTest.StalledWritesOfDifferentFilesDoNotShareATimeout`.

Passing on only a call's own start was rejected: the third thread in the queue of an inode lock would then exceed the timeout. For one file, or with other calls between the writes,
the requests of new threads equal those of such a queue, so the chain remains: `CallTimerTest.StalledWritesOfNewThreadsDoNotShareATimeout`.

# A deferred flush also deferred the retirement of an intent

Eight nodes wrote 512-byte records to one buffered file, and each also overwrote its own header, which is a durable write. Six were killed. Each lost acknowledged writes older than 0.3 s, and the oldest by 1.9 s.
The manual bounds that age by `flush_interval` (100 ms).

The flusher retired an intent only when the file's records were due. A node that keeps making durable writes to a shared file defers them for up to 2 s. That is safe for records, which are in the log already,
but buffered writes are not. The rule for streams of large writes had the same effect.

The first fix deferred no flush of a file with an intent, which covers both rules. The flusher's loop also waits for the metanode to commit each batch, however, so a slow metanode would still have extended the time.
The retirement now has its own task for each inode, on the same timer. The records stay deferred. In one run of the same test, the oldest lost writes were 37 to 66 ms old.

By reading, one dependency remains: a retirement waits for the inode's buffer mutex, which a write holds while it requests the block map. It can therefore wait for the recovery of the metanode. The manual says so.

Test: `BufferedWriteTest.TimerMakesTheWritesDurableWhileTheFlushOfASharedFileIsDeferred`, with the guard `timed_retirement`.

# An open without a recall omitted the write mode

A node learns from the reply to its watch request whether a file is buffered. The metanode's [path without a recall](../open-storm.md) returned before it had set that field.
A node that opened a buffered file beside other watchers therefore treated it as durable. Its `fsync` synchronized no other writer, and reported no loss.

Seed 73 of `simulate --buffered` found it, once [the check of `fsync`](remote-fsync-ignored-lost-writes.md) covered the writes of ended incarnations. The field is now set before the two paths diverge.

Test: `BufferedWriteTest.FsyncAfterAnOpenWithoutARecallMakesTheWritesDurable`.

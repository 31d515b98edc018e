# The splice barrier missed a call whose descriptor was closed

A known limit of [the barrier](incomplete-splice-barrier.md), listed by a model-labelled reading of the documents. An append returned while a thread was preempted in
`filemap_splice_read` of that file. We have shown that order, but not the zeros that it allows.

**Cause:** the barrier chose threads by their descriptors, and a call keeps its file open without one.

**Fix:** it also waits for each runnable thread whose kernel stack has that function, or cannot be read.

| Option, rejected by reasoning | Why not |
|---|---|
| Record the sender of each FLUSH | The descriptor is gone before that request arrives. |
| Wait for the threads of multithreaded processes | The closing thread may have ended. |
| Wait for every runnable thread | Adds 20 ms to each barrier on a busy node. |

**Cost:** two reads of the stack of each runnable thread. The stack names no file, so a starved `sendfile` of any file delays the append.

**Remainder:** the supervisor still chooses by descriptors. An unrelated thread would otherwise delay its markers beyond the lease, and copies would then end at a stale size.

**Test:** `test_append_waits_for_a_splice_whose_descriptor_is_closed`.

# An io_uring overwrite got EINTR after another node had rewritten the file

**Superseded.** The size watch of this fix is deleted, and such a write is refused once: see [ambiguous io_uring writes](../ambiguous-io-uring-writes.md).

**Found by** an independent test of the fixes, model-labelled: 20 of 20 files. For a write-only descriptor it is a regression of c275a8f.

## Cause

The truncation notice lowered the cached size, and the node never learned of the growth that followed. A write at the truncated size whose entry was replaced may have `RWF_APPEND`, so it was refused.

## Fix

Before it answers the notice, the node inspects the opener and the last writer of each writable file. If one has an io_uring queue, and neither has an `RLIMIT_FSIZE`, the node watches the size as for an untraceable writer.

| Option | Why not |
|---|---|
| Lower the size only for `O_APPEND` or a limit | An ambiguous `RWF_APPEND` lands beyond the end again. |
| Refuse that write instead | It equals the next write of a sequential writer, so the EINTR only moves. |
| Every writer watches after a truncation | Ranks that open one file with `O_TRUNC` would each run an agent command for every later extension. |
| A writer with a limit watches too | [The size marker kills it](limited-appender-killed-by-marker.md). |

These were judged by reading. **Cost:** one inspection for each such file and truncation, and announcements to that node until the file is closed.

## Two regressions of a0b182c

An independent test of that fix, model-labelled, found both. Each test fails without its fix.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A sequential overwrite far below the size got EINTR during a truncation, in 11 of 12 files | The lowest possible append offset was set to 0. | It is lowered only to the lower bound of the cached size. | `test_overwrites_below_the_size_succeed_during_a_remote_truncation` |
| A job with a limit got SIGXFSZ at a late lease | Its launcher had exited, and an ended opener counted as a user of io_uring. | Only a queue that was seen counts. The last writer is inspected too, since the opener may be a finished thread of a pool. | `test_append_under_a_file_size_limit_survives_a_late_lease[after_fork]` |

## Open

An appender whose limit the node did not see at the truncation gets the marker, if it shares its descriptor with a user of io_uring. That is the known issue of a watched size.

The EINTR remains if the opener or last writer had an `RLIMIT_FSIZE`, or neither was alive with a queue at the truncation: `test_overwrite_through_a_later_ring_succeeds_after_a_remote_rewrite`. The third option would cover the second case.

**Test:** `test_overwrite_with_a_reused_entry_succeeds_after_a_remote_rewrite`. Three of its four cases fail without the fix, one of them with `O_RDWR`.

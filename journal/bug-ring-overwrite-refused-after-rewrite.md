# An io_uring overwrite got EINTR after another node had rewritten the file

**Found by** an independent test of the fixes, model-labelled: 20 of 20 files. For a write-only descriptor it is a regression of c275a8f.

## Cause

The truncation notice lowered the cached size, and the node never learned of the growth that followed. A write at the truncated size whose entry was replaced may have `RWF_APPEND`, so it was refused.

## Fix

Before it answers the notice, the node inspects the opener of each writable file. If that process has an io_uring queue, or cannot be inspected, the node watches the size as for an untraceable writer.

| Option | Why not |
|---|---|
| Lower the size only for `O_APPEND` or a limit | An ambiguous `RWF_APPEND` lands beyond the end again. |
| Refuse that write instead | It equals the next write of a sequential writer, so the EINTR only moves. |
| Every writer watches after a truncation | Ranks that open one file with `O_TRUNC` would each run an agent command for every later extension. |
| A writer with a limit watches too | [The size marker kills it](bug-limited-appender-killed-by-marker.md). |

These were judged by reading. **Cost:** one inspection for each such file and truncation, and announcements to that node until the file is closed.

## Open

The EINTR remains if the opener had an `RLIMIT_FSIZE`, or had no queue at the truncation: `test_overwrite_through_a_later_ring_succeeds_after_a_remote_rewrite`. The third option would cover the second case.

**Test:** `test_overwrite_with_a_reused_entry_succeeds_after_a_remote_rewrite`. Three of its four cases fail without the fix, one of them with `O_RDWR`.

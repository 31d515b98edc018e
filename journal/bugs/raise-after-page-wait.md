# `sendfile` returned zeros after a copy had raced with a truncation

## Symptom

An independent test of the client, model-labelled, raced `copy_file_range` with remote truncations beside page-cache readers. In 6 of 7,001 rounds, `sendfile` then returned kilobytes of zeros
for an empty file, and kept doing so.

## Cause

A correction waits until the thread of an earlier reply has run, and takes a blocked thread for one that has. But after the reply to COPY_FILE_RANGE, the thread drops the pages of its range before it raises the
size, and can sleep on the page of a READ. The agent lowered the size, the thread raised it again, and the daemon's bounds no longer covered it. On Linux 7.3, a WRITE has the same order: a
counter showed 971 such waits in 10 s of a race.

## Fix

After that proof, the daemon checks whether the thread sleeps on a page (`/proc/TID/wchan`), unless the agent gets the inode lock first.

| Option | Verdict |
|---|---|
| Wait for the inode lock | A cycle: the READ that holds the page waits for the correction. |
| Keep the pending size within the bounds, and defer the correction | Exact, and chosen for copies. A READ at the end of the file fails meanwhile, with EINTR. For writes it gave 90 SIGBUS in 314 truncations. |
| Serve that READ while the thread still waits, and correct the size as soon as it has continued | Chosen for writes: 1 SIGBUS in 305, from [another cause](page-read-after-truncation.md#left). |

## Cost and remainder

Each lowering of a size that follows a local write takes one more inspection. By reading: if a write that precedes a truncation waits for another page than the last one, that last page can show zeros from its
raise until the correction, about a millisecond later.

## Tests

`LowersSizeThatCopyRaisesAfterItHasWaitedForPage` and `LowersSizeThatWriteRaisesAfterItHasWaitedForPage` of `KernelCacheTest`

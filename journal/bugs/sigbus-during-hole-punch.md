# SIGBUS when a hole punch raced with a remote write

The known remainder of [an earlier fix](fallocate-zeroes-cached-page.md), first shown by an independent test of the client, model-labelled. A process that polled a mapped byte
outside the hole died.

## Cause

The thread of the `fallocate` waits for the page of a READ, and then zeroes the range in it. The pin of the change was released before that, so another node could write the range.
The READ could then neither return the new bytes nor wait for the thread.

## Fix

The pin covers whole pages, and is retained until the thread has released the kernel's inode lock, or for 2 s. No write can come between, and reads within those pages proceed under the same pin.
The earlier check stays for a pin that has timed out.

| Option | Verdict |
|---|---|
| Answer the READ from a copy of the page | Not built. It needs the same pin, and reads two pages for every punch. |
| Return the new bytes, and drop the page afterwards | Not built. The mapping would show zeros for a write that has returned. |
| Retain the pin only after a first page READ of the file | Not built. The first page fault could still fail. |
| **Read under the retained pin** | Chosen |

Deaths by SIGBUS, at a load average of 120 to 180 on 32 cores:

| Call | Before | After |
|---|---|---|
| Punch of 100 bytes | 4 in 44 calls | 0 in 45 |
| `FALLOC_FL_ZERO_RANGE` of 100 bytes | 3 in 11 | 0 in 38 |
| Punch of 9,000 bytes, with read-ahead | 4 in 60 | 0 in 461 |
| `FALLOC_FL_ZERO_RANGE` of 2 MiB | 4 in 35 | 2 in 10 |

## Cost and remainder

An unaligned call on a file that its node has open for reading takes one agent command in the background. Other nodes wait for its pages that much longer.

A `FALLOC_FL_ZERO_RANGE` above 1 MiB, or without free space, needed a second pin, and so could not retain the first, until [a later fix](large-zero-range-not-atomic.md).
The race remains without a working agent, and for a thread that gets no processor for 2 s.

**Test:** `test_mapping_outlasts_hole_punch_that_races_with_a_remote_write`. Its run of 4 s passed without the fix under load, so it now counts 100 calls.
It waits for a read before and after them. One version repeated an attempt after a timeout of the retained pin. An independent review, model-labelled, judged that weaker, so it was undone.

# `sendfile` returned zeros that a rotated log had never contained

## Symptom

An independent test of the client, model-labelled, let two nodes append to a log while one truncated it now and then. On the other node, `sendfile` returned a record and then 1 to 7 kB of zeros, about once in 3,400 appends.
With `allow_read_only_mappings`, `pread` did too.

## Cause

This was the remainder of [an earlier fix](raise-after-page-wait.md). An append takes its offset before the truncation. After its reply, the thread waits for the pages of its range, which a read-ahead has locked.
The daemon answered that READ with the short file, and assumed that the thread would drop those pages before it raised the size. It drops only its own range. The other pages kept their padding, and the raise made it data.
The check also ran before two suspensions, during which a correction could take the write out of the size's bounds.

## Fix

The check is the last step before the reply. A read-ahead fails, which the kernel ignores. A single page outside the write's range waits for the raise and its correction.
One within that range goes only to a page fault, because failing those had [killed readers](raise-after-page-wait.md#fix).

With `pread`, the tester's script then still found zeros once, in a read of exactly one page. Three further runs with 44,000 appends found none. We infer that the reader held the short page while it slept on the next one,
where the splice barrier passes a thread. A short page now also waits for a pending READ of the next page. Four runs with 50,000 appends then found no zeros, which is too few to confirm that cause.

The first version remembered only one write that waits for the READ. An independent test, model-labelled, showed that a page fault then alternated between two writes of one thread until its timeout,
and blocked that appender for 55 s without any fault. The READ now remembers all of them, and a thread's next request finishes its earlier write (`FillsShortPageOfAPageFaultThatBlocksTwoWrites`).
That alone left 5 of 6 logs blocked. A thread also drops pages before its next WRITE, so it can wait for a page outside the recorded range. The READ waited 1 s for it, and each truncation restarted the READ within that time. The wait is now 20 ms.

## Cost

`sendfile`, `splice` and cached reads get EINTR more often while a local append races with a truncation.

## Left

By reading: a `splice` can take the page of such a fault just before the writer drops it, and read the size just after the raise. So can it if the write stays delayed for 20 ms by another page. That needs a mapping, a `splice`, a local append and a truncation of one page at once.

An independent test, model-labelled, added a mapping to this load, before the wait for the next page. `sendfile` returned the padding of an earlier last page in 2 of 12 runs, and in 0 of 11 on the previous version.
One such page was not the mapped one. Neither the cause nor a regression is established: a truncation also zeroes a page that is in the pipe of `sendfile`, as on a local disk.

**The bug is not gone.** With all of the above, another independent test, model-labelled, reran the first finder's script, without a mapping or a fault. Two `sendfile` results, of 12,953 and 15,930 bytes, had zeros
from the offsets 1,322 and 2,897 to the end of their first page. Most runs pass, and no test shows it.

## Tests

`KernelCacheTest.FillsNoShortPageBelowAWriteThatWaitsForAnotherPage` and `FillsNoShortPageWhileTheNextPageIsLocked`. `LowersSizeThatWriteRaisesAfterItHasWaitedForPage` expected the short page for any READ, and now expects it for a page fault only.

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

## The second cause: a reply that truncates unnoticed

With all of the above, another independent test, model-labelled, reran the first finder's script, without a mapping or a fault. In about one run of four, `sendfile` results had zeros
from an earlier end of the file to the end of their first page, such as from 1,322 in 12,953 bytes.

We logged each request, reply, notification and agent command of the daemon, and checked the logs for two sequences.

| Sequence | Found in about 60,000 appends |
|---|---|
| The size rises beyond a short page that has not been invalidated | 0. So the barrier and the wait for the next page, which we had suspected, were not the cause. |
| A READ returns bytes beyond the size of an earlier reply to an agent that has not finished | 2, without visible zeros |

With a truncation after every third append of one writer in place of every eighth, two of four runs with 42,000 appends failed. Both had the second sequence, at the offset of their zeros, 2,182 and 2,750:

1. An append has taken its offset before the truncation. Its thread waits for a page, so the daemon moves its end from the size's bounds to `delayed_writes`.
2. The daemon asks an agent to lower the size. That agent is slow, a second one finds that the kernel already has the right size, and the correction ends.
3. The thread of the append raises the size. The daemon polls for that, and has not noticed it yet.
4. The first agent now sends its GETATTR. The bounds are exact, so the reply is not recorded as a truncation. But it lowers the size, and the agent waits for the locked last page.
5. The file grows, and the READ fills that page with the new bytes. The agent zeroes them, and a reader takes the page before the agent drops it.

The reply to a `stat` or a lookup can do the same in step 4. Every reply with a size now passes `record_attribute_reply`, which records it as a truncation if a delayed write ends beyond that size.
The READ then ends at that size or fails with EINTR, as for any other truncation.

With the fix, six runs of that load with 94,000 appends had no zeros, and their logs had neither sequence. An independent test, model-labelled, had no zeros in 242,000 appends with the fix, but none in eight runs without it either, so it confirms nothing.

## Tests

The three tests of `DelayedWriteReplyTest` fail without `record_attribute_reply`. For the first cause: `KernelCacheTest.FillsNoShortPageBelowAWriteThatWaitsForAnotherPage` and `FillsNoShortPageWhileTheNextPageIsLocked`. `LowersSizeThatWriteRaisesAfterItHasWaitedForPage` expected the short page for any READ, and now expects it for a page fault only.

An independent test of the last fix, model-labelled, had 12 clean runs with 242,101 appends. Its 8 runs without the fix were clean too, so only the traced runs and the unit test support it.

# An unused io_uring queue lets an append be stored in a hole

**Superseded.** The counters of the queues are no longer used, and entries that disagree refuse the write: see [ambiguous io_uring writes](../ambiguous-io-uring-writes.md).

Found by an independent test of the fix, model-labelled.

One queue had a finished overwrite, and then an `RWF_APPEND` write of the same buffer. Another node had extended the file to 100 bytes with `truncate`.
If the process had a second, unused queue, 20 of 20 appends were stored at offset 0. With one queue, none was.

**Cause:** `identify_ring_entry` cleared `has_appending_entry` if the process had several queues, even if both entries were in one.

**Regression:** of `86573bd`, which narrowed [the first fix](ambiguous-append-stored-in-hole.md). The code before that fix also misplaced 20 of 20. No released binary was run.

**Fix:** an appending entry beside an overwriting one counts if both are in one queue, or if its queue is active: the tail of the submissions differs from that of the completions.
The first idea was only the comparison of the queues. By reading, that misses an append beside a finished overwrite of another queue, which a new test then showed on the old code.
Both conditions can only refuse a write, with EINTR.

**Cost:** an overwrite at a stale cached size now also gets that EINTR beside a finished append of the same data, if the queue of that append has any pending entry, such as a poll.

An independent test of that fix, model-labelled, confirmed this cost. `test_overwrite_succeeds_beside_a_finished_append_of_an_active_queue` is its expected failure. It stays, because the old bug misplaced data.

**The second fix:** that test also made the two tails equal with one `IORING_OP_MSG_RING` completion, and 8 of 8 appends went into the hole. Some entry must be pending, so the counters are wrong if both queues seem idle.
An append is now ignored only if its queue seems idle and that of an overwrite does not, which also covers two entries in one queue. Older kernels pad the counters, so every queue seems idle there.
They now give EINTR in place of the misplaced append, and also for the opposite case, whose test is an expected failure on those kernels alone. None was run.

**Tests:** `test_ambiguous_append_beside_an_unused_queue_is_not_stored_in_a_hole` and `test_append_beside_a_finished_overwrite_of_another_queue_is_not_stored_in_a_hole` fail without the fix.
`test_finished_entry_of_an_older_ring_does_not_hide_a_newer_ring` checks the opposite case.

## Open

An independent test of the second fix, model-labelled, found two more cases. In both, the queue of the write has had one `IORING_OP_MSG_RING` completion, so it seems idle. No fix was tried.
The cause is the same: a comparison of the two tails shows neither that a given entry is pending, nor that it has finished.

| The other queue | Effect | Regression | Expected failure |
|---|---|---|---|
| Is idle, and has a finished append of the same buffer | An overwrite at the stale size gets EINTR: 8 of 8 | Yes, of the second fix: 0 of 3 before it | `test_overwrite_after_an_extra_completion_succeeds_beside_a_finished_append` |
| Has a pending poll, and a finished overwrite of the same buffer | An append is stored in the hole: 8 of 8 | No: 3 of 3 before the second fix | `test_append_after_an_extra_completion_is_not_stored_in_a_hole_beside_an_active_queue` |

Without the extra completion, neither occurred in 8 runs.

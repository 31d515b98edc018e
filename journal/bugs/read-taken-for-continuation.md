# A new read was refused as a continuation, and a continuation was not checked

**Found by** an independent client test, model-labelled, in [the fix of torn reads](torn-small-ring-read.md).

## EINTR at an earlier end of the file

After a short read, the file was rewritten and extended. The next read at the old end got EINTR, once for each short read. Most records of short reads are never continued, so they stay.

| Option | Result |
|---|---|
| Records expire, or end at the thread's next READ | Rejected. Other entries come before a continuation, and `IORING_SETUP_DEFER_TASKRUN` delays it without a bound. The read would be torn again. |
| No refusal before the mount's first POLL | Chosen. `io_rw_should_retry` leaves every continuation on a pollable file to the poll handler. The kernel sends only one POLL, so this helps until any program uses io_uring, `poll` or `epoll` on the mount. |
| No refusal while the thread's kernel stack shows `io_submit_sqes`, and an entry starts with the request | Chosen. It costs one inspection, only where the read would have failed. |

The error remains for untraceable callers after a POLL, and for entries that start after their submission: `test_untraceable_io_uring_read_at_the_previous_end_succeeds`.

## Torn reads without a probe

A daemon that may not use io_uring assumes the offset defect, and so looked for continuations only at the original offset. On a kernel without the defect, 199 of 1,056 reads mixed writes.
Such a daemon now makes both checks.

**Tests:** `tests/system/test_short_reads.py`

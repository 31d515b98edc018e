# `fallocate` zeroed a later write in the page cache

## Symptom

An independent test of the client, model-labelled, punched a hole into a part of a page while another node wrote those bytes. In 16 of 60 rounds, a mapping and `splice` on the
first node showed zeros from then on, although `pread` gave the written bytes. The stored file was right.

## Cause

After the reply, `fuse_file_fallocate` calls `truncate_pagecache_range`. That zeroes the range in its first and last page, and leaves both valid. A READ between the change and that step
can have filled them with a later write.

## Fix

The daemon drops the partial pages before its reply. A later READ that has other bytes than zeros in their range waits until the thread has run. If that thread is blocked, it waits
for a page of a READ, and the READ fails with EINTR, as [after a truncation](page-read-after-truncation.md).

| Option | Verdict |
|---|---|
| Drop the pages after the thread has run | Only shortens the time for which the zeros show. |
| Delay the revocation until the thread has run | The thread can wait for a READ, which waits for the revocation. |
| Answer such a READ from a copy of the page, and delay the revocation | Exact only if the copy is read under the pin of the change, on whole pages. A waiting writer otherwise gets the token first. Not built. |
| Fail the READ | Chosen |

## Cost and remainder

`sendfile` and `splice` succeed when they are repeated. A page fault gets SIGBUS, and the tester's program, which polls a mapping during the race, now ends that way. It takes a write to the
zeroed bytes while the `fallocate` is still in progress. A [later fix](sigbus-during-hole-punch.md) built a variant of the third option.

## A regression of the fix

An independent test of the fix, model-labelled, got SIGBUS and EINTR on one node, after the `fallocate` had returned. Only a READ removed the record of the zeroing, and we had wrongly taken any later sleep for the wait for a page.

| Trigger, after a punch and a write of the same bytes | Failures |
|---|---|
| The thread sleeps in `ftruncate` of another file | 24 of 40 page reads |
| The thread is outside the PID namespace, and its next write waits for the page | 35 in about 40 rounds |

A WRITE, SETATTR or FALLOCATE after the reply now removes the record, because its thread holds the inode lock. That does not cover a remote write, so a blocked thread also counts only if the agent
cannot get the inode lock within 1 s. In the real race, the READ fails that much later, and the `fallocate` waits with it: 20 racing rounds took 18 to 44 s in place of 11 s. If the agent is missing or busy, the state of the thread still decides alone.
By reading, an asynchronous WRITE that was queued before the `fallocate` and arrives after its reply would remove the record too early. That was a wrong guess: without `FUSE_ASYNC_DIO`, the
submitter waits for each WRITE under the inode lock. With the daemon paused, the kernel stacks showed `io_submit` in `request_wait_answer`, and `fallocate` waiting in `fuse_file_fallocate` without a request.
19 racing punches beside 114 libaio and 1,668 io_uring writes gave no wrong page.

## Tests

`tests/system/test_zeroed_ranges.py`

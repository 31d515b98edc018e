# A read-ahead of several READs blocked the invalidation at the end of a lease

Found by an independent test of the fixes, model-labelled. It is new with the [invalidation time](../invalidation-time.md).

## Symptom

A daemon was paused for 6 s, and one process faulted on a mapping meanwhile. A mapping of another file then returned old bytes after a remote `fsync`.
After the pause, the node could not join for 49 s and was expelled, and the faulting process died. Release 0.5.0 returned no old bytes and resumed at once, although that process could die there too.

The read-ahead must be larger than one FUSE request. With the default request size and the default `read_ahead_kb`, 15 kinds of access did not show it.

| `fuse_request_size` | Read-ahead |
|---|---|
| 128 KiB | `POSIX_FADV_SEQUENTIAL` |
| 1 MiB, the limit before Linux 6.13 | `read_ahead_kb` of 4096 |
| The default | `read_ahead_kb` of 65536 |

## Cause

This follows from the code. Read-ahead locks all its pages, and [sends one READ at a time](../page-reads.md). `CacheInvalidator::unblock_pass` omits only the range of that READ, so its step waits for the next page.
The deleted failure of READs after half of the margin had unlocked such pages. `Supervisor::end_lease` waits for the invalidation, and the READ for the next lease, until its timeout.

## Fix

A blocked step fails the waiting READs of several pages of its node id. The kernel ignores that error, and reads single pages, which the step omits. It does so at once, because a delay would recur for each step of a large read-ahead.

## Tests

`test_mapping_is_invalidated_behind_a_read_ahead_of_several_requests` was an expected failure. `test_read_ahead_of_several_requests_blocks_no_invalidation` fails without the fix too.

## A false count

After this fix, `test_every_operation_outlasts_two_lapses` failed in 16 of 16 runs, because `io_error_count` was 1 although no call had failed. The daemon still had the read-ahead that the supervisor had failed,
and ended it with EIO when the kernel repeated it. That reply reaches nobody, so it is no longer counted. The test is unchanged.

An independent review, model-labelled, found an older race there, by reading: a failed READ that starts again after its lease check can end the kernel's repeated one. That caller gets EIO, as before, but now uncounted.

# A read-ahead of several READs blocks the invalidation at the end of a lease (open)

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

## Suggested fix

If a step stays blocked for `kReadAheadTimeout`, fail the READs of several pages of its node id, as `PageCacheTracker::invalidate_node` does. The kernel ignores that error.

## Test

`test_mapping_is_invalidated_behind_a_read_ahead_of_several_requests` is an expected failure, and passes with release 0.5.0.

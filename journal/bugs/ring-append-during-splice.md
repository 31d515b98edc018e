# An io_uring append overwrote data during a `splice` or `io_submit` of its thread

**Found by** independent client tests, model-labelled, for `splice`. They suspected `io_submit` from reading, and the new test reproduced it.

## Cause

The entry runs as task work, so the registers show the other call. A `splice` has no buffer to compare, and an iocb of a fitting size was accepted without a look at its descriptor.

## Fix

The kernel stack of the blocked thread shows whether io_uring has sent the WRITE. If it is unreadable, and a queue entry has the data of the request with the opposite flag,
the flags count as unknown: the write gets EINTR where it would overwrite data at the cached size.

| Option | Why not |
|---|---|
| An entry with equal data wins | [Tried before](sendfile-takes-finished-ring-flags.md): a finished entry misplaced a `sendfile`. |
| Unknown flags in every such case | A `sendfile` that works today would get EINTR. |

**Cost:** one read of `/proc/TID/stack` for each WRITE of `sendfile`, `splice` or libaio. Without `CAP_SYS_ADMIN` it also reads `maps`.

**Tests:** `test_ring_task_work.py`, whose two cases fail without the fix. `TransferCallTest` covers the unreadable stack, because a daemon whose bounding set lacks that capability cannot mount.

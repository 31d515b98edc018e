# An io_uring append overwrote another node's record after a truncation

**Found by** an independent test of the fixes, model-labelled. A node has a non-empty file open with `O_RDWR`, and the file is truncated. An `RWF_APPEND` write with a reused queue entry takes
the offset 0 and faults its buffer in, while another node appends. Both calls succeeded, and 126 of 1,975 remote records were lost. caab361 loses them too. 9e2ca25 had reopened two variants.

**Cause:** the lowest possible append offset was the size at the open. A truncation lowered it only if the node watched the size for an untraceable writer or a detected queue. So the write counted as an overwrite.

**Fix:** `may_be_append_offset` always uses `lowest_truncated_size`, which every truncation sets. An open used to reset that value. It now first moves it to the files that are open.
By reading, that alone would give EINTR to an overwrite through such a descriptor after a remote extension. So announcements raise the locked size until the file has its size at the open again.

| Option, judged by reading | Why not |
|---|---|
| Lower the open files in the handlers of SETATTR and of the truncation notice | An announcement or a `stat` can lower the cached size earlier. |
| Never reset `lowest_truncated_size` | Overwrites through later descriptors would get EINTR. |

**Cost:** the racing append gets EINTR, in 313 of 1,695 rounds of the case, which now loses no record. An agent takes the inode lock for each announcement while the file grows back.

**Test:** all four cases of `test_append_with_a_reused_entry_keeps_a_remote_record_after_a_truncation` fail without the fix.

## Open

We expected an overwrite through a new `O_WRONLY` descriptor to succeed, but it got EINTR with and without the fix. Such a node learns of no growth, so a write at its stale size may be an append, also
without a truncation. Watching every write-only file would expose it to the size marker, and so to SIGXFSZ. We did not try that. `test_overwrite_with_a_reused_entry_succeeds_after_a_remote_extension` shows it.

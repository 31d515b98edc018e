# A write after a late lease renewal made its file 8 EiB long

**Found by** an independent client test, model-labelled. With all managers paused, `pwritev2` with the offset -1 and `RWF_APPEND`, and then `write`, left the second record near 2^63.

## Cause

The kernel took the offset of the append from the supervisor's size marker. The daemon stored the data at the true end, but the file position became the marker plus the count.
The descriptor had no `O_APPEND`, so the next write used that position, and the daemon obeyed it because its flags were known.

## Fix

Such an append fails with EINTR, without effect, after the marker has been removed, as it already did on a locked file. Every positional write that starts within 1 TiB above the marker fails with EIO,
which covers a position that an `O_APPEND` write has left, followed by `F_SETFL` or `RWF_NOAPPEND`.

Refusing every append at the marker would also give the exact position, but `echo >> log` would then fail in each failover of the manager.

**Tests:** `test_write_follows_an_append_that_started_without_a_lease` and `test_write_at_a_position_from_the_size_marker_is_refused`.

# A write with `RWF_NOAPPEND` was appended

A known limit for untraceable callers. An independent client test (model-labelled) also showed it for io_uring, where a finished append named the same buffer.

## Cause

A WRITE has the flags of the descriptor. If the daemon could not find those of the call, it appended.

## Fix

The offset of an append is the kernel's cached size. A write gets EOPNOTSUPP, as on a kernel without that flag, if both the daemon's bounds of that size and the agent's reading of it exclude its offset.

Storing the write at its offset was rejected: after one error in the bounds, an ordinary append would overwrite data. The bounds alone were rejected too, because those of a file without readers
are looser, and an ordinary append must not fail.

**Cost:** none for an append, whose offset is within the bounds. A refusal takes one agent command.

## Beyond a truncated end

Such a write was still appended, because an append may have read the size before the truncation. `CachedSize` now keeps the highest offset that an append can have, and lowers it only under
the inode lock: in a local SETATTR, or in the [correction after a remote truncation](append-cut-after-remote-truncation.md#an-append-in-progress).
`replaced_upper_bound` would not do, because the reply to a WRITE of the thread id 0 can raise the size after that bound is taken.
`test_write_with_rwf_noappend_beyond_a_truncated_end_is_not_appended` fails without this.

## An ambiguous io_uring entry

If no append can have the offset, and an entry with `RWF_NOAPPEND` has exactly that offset and the data, the write is stored there. An error in the bounds alone thus still overwrites nothing.
`test_overwrite_with_the_buffer_of_a_finished_append_is_not_appended` had asserted EOPNOTSUPP, and now asserts the result of a local disk.

## Open

The write is still appended if its offset may be the cached size, which for an inherited write-only descriptor is any offset from the node's last write on. Without the agent nothing is refused.
At the cached size itself no fix is possible: the request equals that of `echo >> log` after another node's append. Likewise `RWF_APPEND` at a stale size in a hole equals the `pwrite` of a rank that fills its part of a shared file.
See `test_ambiguous_overwrite_at_the_cached_size_is_not_appended` and `test_append_with_a_reused_entry_is_not_stored_in_a_hole`. An append whose entry is intact is [now refused](ambiguous-append-stored-in-hole.md) there.

## Test

`test_write_with_rwf_noappend_is_not_appended` replaces `test_write_with_rwf_noappend_is_stored_once`, which accepted the append. `test_overwrite_with_the_buffer_of_a_finished_append_is_not_appended`
covers io_uring, and `test_appends_are_not_refused_during_size_changes` ordinary appends.

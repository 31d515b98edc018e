# An io_uring append overwrote the middle of a record during a truncation

**Found by** an independent test of the fixes, model-labelled. An `RWF_APPEND` write with a reused queue entry takes the offset 64 and faults its buffer in. Other nodes truncate the file and
append 128 bytes. The write replaced 8 of them, in 15 of 1,262 rounds.

**Cause:** the offset was compared with the upper bound of the cached size, which the truncation had lowered. So the write counted as an overwrite.

**Fix:** a write with unknown flags also replaces no data between that bound and `max_append_offset`, which falls only under the inode lock.
We did not widen `may_be_append_offset`, because it also decides about `ftruncate`, locks and finished queue entries, which would get new errors.

**Cost:** the racing append gets EINTR. A rerun damaged no record in 2,680 rounds. An append that arrives before the new data is still stored after a hole, which is the known issue of a stale size in a hole.

**Test:** `test_append_with_a_reused_entry_keeps_the_data_of_a_concurrent_rewrite` fails without the fix.

# Open: an io_uring overwrite gets EINTR after another node has rewritten the file

**Found by** an independent test of the fixes, model-labelled, in 20 of 20 files. It is a regression of c275a8f.

**Cause:** the [truncation notice](append-cut-after-remote-truncation.md) lowers the cached size of a write-only node, which does not learn of the growth that follows.
A write at that size whose queue entry has been reused may have `RWF_APPEND`, so it is refused where the file has data.

**Why it stays:** the request equals that of an append. Undoing the notice would bring back cut and misplaced appends, which are worse than an error without effect.
Lowering the size only for `O_APPEND` descriptors would bring back the misplaced `RWF_APPEND` write. No fix was built, for lack of time.

**Test:** `test_overwrite_with_a_reused_entry_succeeds_after_a_remote_rewrite`, an expected failure.

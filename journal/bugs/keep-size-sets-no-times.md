# `fallocate` with only `FALLOC_FL_KEEP_SIZE` set no times

**Found by** an independent comparison with ext4, model-labelled. ext4 sets `st_mtime` and `st_ctime`, and GyreFS set neither in 6 of 6 calls.

**Cause:** that mode had its own branch in `Preallocator::try_to_complete`, which logged a record without a time, or none if the range had no hole.

**Fix:** the branch is removed, so both modes log a modification.

**Cost:** a call on an allocated range now logs and flushes a record, as it does without the flag.

**Test:** `test_preallocation_that_keeps_the_size_sets_the_times` fails without the fix.

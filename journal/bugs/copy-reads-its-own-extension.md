# `copy_file_range` within a file copied bytes from beyond its old end

**Found by** an independent test of the fixes, model-labelled. A copy of 16 MiB from offset 0 to the end of a 9 MiB file returned 16 MiB and repeated the data. A local file gives 9 MiB.

**Cause:** the kernel limits the length to its cached size. That size is too high under the size marker, and after a remote truncation if the daemon lacks `CAP_DAC_READ_SEARCH`.
The daemon copies chunks of 8 MiB until a read is short. The first chunk extended the source, so the second read was not short.
The [overlap check](overlapping-copy-between-node-ids.md) had the true size, but limited only its own copy of the length.

**Fix:** the limited length applies to the copy, and is computed for every copy of more than one chunk within a file. A single chunk is read before it is written, and needs no limit.

**Cost:** one `get_attributes` for such a copy.

**Test:** `test_copy_of_several_chunks_stops_at_the_old_end_of_the_file` fails without the fix.

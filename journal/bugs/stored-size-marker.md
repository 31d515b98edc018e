# `ftruncate`, `fallocate` and `copy_file_range` stored a position from the size marker

## Symptom

A review of the bug classes, model-labelled, found this by reading. The position after an unlocked append during a late lease is near 2^63. A program that passed it to one of these calls made a file of 8 EiB.

## Cause

Only WRITE refused such an offset, and only at or above the marker, so a seek backwards passed too.

## Fix

`run_size_change`, through which every such request passes, refuses a size or an offset within 1 TiB of the marker with EFBIG. WRITE keeps its own check, now with that range, because an append may start at the marker.

## Cost

No file can get a size in that range of 2 TiB. An existing one can still be read, and truncated to another size.

## Test

`test_no_call_stores_a_position_from_the_size_marker`

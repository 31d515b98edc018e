# The space of unaligned overwrites is never freed (open)

Found in release 0.5.0 by an independent storage test, model-labelled.

On six disks of 4 GiB, a file of 256 MiB got 65,536 overwrites of 4,096 bytes at random byte offsets. It kept 1.88 times its size for the 150 s that were watched, where the manual promises about 1.3. With aligned offsets, it fell to 1.00 after 60 s.

## Cause

This is from reading the code. `pack_live_bytes` gives up if the list of a region's live ranges exceeds `PackedRanges::kMaxEncodedSize`, and falls back to whole rows, none of which is dead. With arbitrary lengths, the limit is near 8,000 ranges. By reading, such a region can also keep a narrowed stripe, and prevent `disk remove`.

## Suggested fix

No fix was tried. Store the list in several table entries, or split the region by offset. Closing the smallest gaps until the list fits would recover most of the bytes.

## Test

`test_region_with_many_unaligned_dead_ranges_is_compacted` is an expected failure. It takes two minutes, and punches 56,000 short holes, because small disks have regions of only 14 to 28 MiB. With a twentieth of the holes, it passes. Regions with 14,700 ranges of up to 900 bytes were still compacted.

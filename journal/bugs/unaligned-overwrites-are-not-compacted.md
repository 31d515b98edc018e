# The space of unaligned overwrites was never freed

Found in release 0.5.0 by an independent storage test, model-labelled.

On six disks of 4 GiB, a file of 256 MiB got 65,536 overwrites of 4,096 bytes at random byte offsets. It kept 1.88 times its size for the 150 s that were watched, where the manual promises about 1.3. With aligned offsets, it fell to 1.00 after 60 s.

## Cause

`pack_live_bytes` gave up if the list of a region's live ranges exceeded `PackedRanges::kMaxEncodedSize`, and fell back to whole rows, none of which is dead. With arbitrary lengths, the limit is near 8,000 ranges. By reading, such a region could also keep a narrowed stripe, and prevent `disk remove`.

## Fix

The packed layout may include dead bytes of live rows. `make_bounded_packing` aligns the bounds to at most 1/32 of the mean distance between ranges, so that a range takes two bytes of the list instead of about seven,
and then closes the shortest gaps until the list fits. It also aligns a list that fits but has many distinct lengths, because the gaps of a packed layout are permanent, and would leave no room for later ones.
A copy that keeps dead bytes must save 1/32 of its region, so it is not repeated for a few rows.

The file of the first test fell to 1.34 times its size, with one region still to compact when the measurement ended.

A list in several table entries would be exact. It was rejected for now, because it changes the stored format and every message with a layout.

## Cost

The format is unchanged. A region with thousands of arbitrary ranges keeps about 3% of dead bytes, also where an exact list would have fitted. The final balance still counts them as recoverable.

## Open

A list has at most 30,720 ranges. A region with 100,000 equal gaps keeps 70% of them: `BoundedPackingTest.OmitsMostBytesOfAHundredThousandGaps` is an expected failure.
Packing still fails if the live rows of a packed region alone exceed the list.

## Test

`BoundedPackingTest.RegionWithManyUnalignedRangesIsCompactedRepeatedly` in `space_test` fails with the earlier `pack_live_bytes`. It replaces the expected failure `test_region_with_many_unaligned_dead_ranges_is_compacted`,
with a bound of 1.2 instead of 1.3. That system test passed with the fix, but took 153 s, and the size of its regions depended on the write rate.

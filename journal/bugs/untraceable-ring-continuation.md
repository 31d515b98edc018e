# An untraceable io_uring read returned bytes beyond the end of the file

**Found by** an independent client test, model-labelled, on a kernel with the offset defect: 135 wrong results in 9,758 reads of at most 16 KiB. Reads of 100 and 95 bytes in one submission made a 5-byte file return 10 bytes.

## Cause

The daemon refuses the continuation of a short read, and keeps its record for as many matches as the queue has equal entries. It cannot read the queue of an untraceable caller, and assumed none.
Another entry then used the record up. By reading, the continuation of a partly failed write would likewise be served, and store its tail at its first offset.

## Fix

For an untraceable caller the record outlasts 32 equal requests, and ends 5 s after its last match. The cost is that a call with exactly the offset and size of the continuation gets EINTR for that long, not once.

The count and the time are assumptions, since nothing in a request bounds them. Without a bound, a program that repeats a call after EINTR would never end.

A read that may have been split is not covered. Its continuation has an unknown size and can equal the read itself, so a program that polls a file with a large buffer would get EINTR for each call.

The tester's random batches of traceable reads, with 1 MiB requests, links, SQPOLL and vectors, gave one wrong result in 49,743 reads. It was a read of over 2 MiB among seven on a queue of four entries, so the entries that would have been counted had presumably been
replaced; that stays open like the untraceable case. Small untraceable reads gave 1 wrong result in 43,772 before the fix, and 0 in 42,346 after it, which is too few to tell them apart.

About one in ten large overlapping reads at the end of a file got EINTR or a short count. These were not reduced: a refused request equals a continuation, and serving one wrongly returns wrong bytes.

**Tests:** `test_equal_entries_of_an_untraceable_caller_do_not_extend_a_short_read`, which fails without the fix on a kernel with the defect, and the two `ContinuationTrackerTest` cases for untraceable callers.

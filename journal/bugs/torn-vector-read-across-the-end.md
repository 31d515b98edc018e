# An io_uring read of many buffers across the end of a file mixed two writes

**Found by** an independent test of 17a69e3, model-labelled, without a fault: 36 of 2,086 reads. `caab361` has the bug too. Another node alternates a write and a truncation.

**Cause:** the buffer count limited the first request, but `ShortReadTracker` assumed one buffer. It expected a continuation of exactly the missing size, so the longer one skipped the checksum comparison.

**Fix:** the tracker uses the buffer count of the queue entry.

**Cost:** after such a short read, a read of the same thread at its end is compared for more sizes.

**Test:** `test_io_uring_read_of_many_buffers_across_the_end_shows_one_write` fails in 20 of 20 runs without the fix.

# A write reused a pin that did not cover it, and was lost

**Superseded.** The pins are deleted: see [ambiguous io_uring writes](../ambiguous-io-uring-writes.md).

**Found by** an independent test of the fixes, model-labelled. It is a regression of 106a03e, which no release has.

An io_uring write ended after one full request, before the end that the daemon had guessed, so [its pin](torn-ring-calls.md) stayed for 2 s. The same thread continued with a
large `pwrite`, `fsync` and `close`. A paused node then flushed an older write over those bytes.

## Cause

`check_pinned_entry` compared only the request with the pinned range. The first request of a system call commits the whole call, and `FileWriter` trusted the pin.
The claim that a wrong guess can only delay other calls was wrong.

## Fix

`FileWriter` releases a pin that ends before its write, and acquires its own. A call of known size also ends the pinned entry of its thread, so that a large read does not wait behind a revoke of that pin.
Neither has a cost.

**Test:** `test_write_after_a_short_entry_gets_a_token_for_its_whole_range` reads the older bytes without the fix.

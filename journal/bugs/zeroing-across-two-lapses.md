# FALLOC_FL_ZERO_RANGE failed after two lapses in a row

Suspected by an independent test of the core from the code, model-labelled, and then reproduced in the simulator.

The call logs a hole and then its reservations. After a lapse that followed the hole, the repetition preallocated the range. Its record counted as a second change of the call,
so the outcome became unknown, and a second lapse gave EIO.

The preallocation can be repeated, so it now runs without the call's `ChangeOutcome` ([changed later](zero-range-repeated-after-lapse.md)). There is no cost.

Test: `LapseTest.ZeroingOfARangeOutlastsTwoLapses`, which gets EIO without the fix.

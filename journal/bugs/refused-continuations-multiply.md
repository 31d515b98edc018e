# After one failed write, the overwrites of an untraceable caller got EINTR thousands of times

**Found by** an independent kernel test, model-labelled, as a regression of [the retained record](untraceable-ring-continuation.md). Eight seconds after ENOSPC, 1,000 of 1,000 small writes failed with EINTR,
and repeated writes needed up to 8,192 attempts.

## Cause

The record of a failed write matches every size, and every offset of the preceding full requests. Each match renewed it. Each refusal is a failure too, so it added another such record.

## Fix

Such a record outlasts its matches only within 5 s of the failure, and not at all if the failure is EINTR. Otherwise its first match removes it.

Recording no failure for a refusal was rejected: the refused request can be a further request of another write, whose continuation would then store its tail at its first offset.

The cost is that overwrites of that range through the same descriptor can still get EINTR for 5 s after the failure. An overlapping write can hide a continuation that is later than that, or that follows EINTR.

**Test:** `ContinuationTrackerTest.OldFailureRefusesOneWriteOfAnUntraceableCaller`.

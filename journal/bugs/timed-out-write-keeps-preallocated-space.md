# A write that has timed out keeps the preallocated space of its repetition

Found by `PreallocatedWriteWaitsForASlowWidening`, when longer messages changed the timing of the simulator. The code before that change failed it for 3 of 12 seeds, but not for the test's own.

## Symptom

On a full file system with a slow disk, a write into a preallocated range timed out twice, and its third call gave ENOSPC.

## Cause

A call that has timed out goes on until it checks its deadline, which was only after the payload was stored. So three writes of one range collected pieces
at once, and together needed more than the preallocation.

## Fix

A write ends its wait for space at the deadline of its call, which returns its pieces. It would have been refused afterwards anyway, so there is no cost.
Of 30 seeds, 15 failed before, and 5 after. The test's seed is one of those that fail without the fix.

A wrong guess was that the pieces of a retried shard write held the space. A second start of such a write changed no result.

## The last write

The 5 seeds gave ENOSPC for the last write of the range. A trace showed that the write had got its region 3 s before its deadline, and was still waiting for the slow disk when its call failed.
It held the whole rest of the preallocation, so the repetition found no space. A write that finds no space now waits for the timed-out writes of its node, and tries once more.
Test: `LastPreallocatedWriteWaitsForASlowWidening`, which was skipped on that error.

## A repetition that is an overwrite

Another change of the timing made the test fail again, and 2 of 240 seeds afterwards. In the trace of one, the last write had logged its record before its call timed out, and its flush ended the preallocation.
The repetition was therefore an [overwrite](overwrite-of-preallocated-range.md), whose ENOSPC is a known issue. The test had assumed that a failed call has no effect, which I14 does not promise.
It now accepts ENOSPC only if an earlier call for the range has failed with EIO, and the range has its bytes. Both seeds pass.

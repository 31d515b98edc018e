# A grace period continues although the usage was below the soft limit

Found in release 0.5.0 by an independent test of the features, model-labelled.

A user removed all files, and exceeded the soft limit again 8 s later. Writes failed with EDQUOT 1.8 s after that, with a grace period of 12 s.

## Cause

Only a poll clears the end of a grace period. An account without outstanding credit is polled every 30 s, and `grant_credit` grants from the old usage meanwhile.

## Fix

While an account is in its grace period and has no outstanding credit, the leader polls before a grant if the last poll is over 1 s old. That poll recalls nothing, and costs the first write after a pause two round trips.

The first fix tested only the age, and recalled the credit. An independent test of it, model-labelled, found that the age exceeds 1 s during each periodic poll, so each recall caused the next one:
with 40 nodes and a round trip of 2 ms, the mean write took 19 to 25 ms instead of 4 to 6.

## Test

`QuotaTest.GracePeriodRestartsAfterTheUsageWasWithinTheSoftLimit` and `WritersInAGracePeriodCauseOnePollEachSecond`
